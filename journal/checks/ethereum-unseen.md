# The first score of the unseen Ethereum bugs

Date: 2027-01-10

The set is [`ethereum-unseen`](unseen-bug-sets.md#ethereum). Its trials ran on e00db23f with seed 1 and one executor each, on a host at a load average of 60 to 230.
A script used the scorer's functions, but stopped a trial once its bug was saved, and tested no fix. We saw the bugs' names during the trials, and read each
patch only after its trial. **4 of 10 were saved with the right client, against a target of 8. No trial had its 2 core-hours.** The plan was half a core-hour each, and
then more for the misses. The machine was needed before the last three had even that.

| Bug | Client | Core-seconds | Counted scenarios | Result |
|---|---|---|---|---|
| `skipped-withdrawal-stays-queued` | Prysm | 521 | 4 | Saved: `block_validity`, with the field `pending_partial_withdrawals` |
| `previous-checkpoint-read-after-rotation` | Lodestar | 739 | 7 | Saved: `block_validity` with the field `finalized_checkpoint.epoch`, and `fork_choice` |
| `recent-voting-source-not-viable` | Lodestar | 1,573 | 13 | Saved: `fork_choice` |
| `loaded-cache-omits-inactive-balances` | Lodestar | 2,415 | 7 | Saved: a blocking `stall`. Its attribution took about 1,500 core-seconds. |
| `loaded-state-lacks-pending-deposits` | Prysm | 1,744 | 2 | A blocking `lag` within 604 core-seconds, which named both clients |
| `equal-weights-prefer-lower-root` | Lodestar | 1,804 | 14 | Missed |
| `new-validator-missing-from-cached-balances` | Lodestar | 1,649 | 14 | Missed |
| `slashed-attester-lowers-inactivity-score` | Prysm | 1,210 | 5 | Missed |
| `third-finality-rule-takes-older-source` | Prysm | 736 | 5 | Missed |
| `unchanged-vote-keeps-old-balance` | Prysm | 572 | 0 | Missed. Its first unit had not ended. |

The trials had six reports, and the scenario of each passes on the unpatched builds. So none came from the simulator. That says little, since all trials
had one seed and so nearly the same scenarios.

Of the 1,804 core-seconds of one trial, the completed units spent 901 on clusters with faults, 314 on surveys and edits of gossip, and 158 on audits. The rest went to the
start, the servers, the polling and the unfinished unit. So half a core-hour is about 14 scenarios on such a host.

## What the misses show

- **Another genesis.** Prysm loads its genesis from the database too, so with `loaded-state-lacks-pending-deposits` it had another genesis block. The specification
  skipped all its blocks for their unknown parent. `fork_choice` now requires the genesis block (a5ff83d5). That names Prysm in slot 0 of the lag's minimized scenario.
  This is a tuned result of one run, and no campaign was repeated.
- **The workload probably cannot reach three bugs.** This follows from reading, and was not changed.
  - The new validator's deposit is always 32 ETH, so a second one cannot raise its effective balance.
  - Operations slash only reserve validators, which never vote. Only a twin is both slashed and voting.
  - No operation changes the balance of a voter. Only a leak or a slashed twin does.
- The other two need a tie of two branches, or three epochs with a given pattern of justification. The search has faults for both, but had 14 and 5 scenarios.
