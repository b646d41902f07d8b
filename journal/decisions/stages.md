# Scripts and lifting

Date: 2027-01-08

## Problem

Cluster runs miss bugs that need several rounds, restarts or a particular value: a quorum hides a wrong vote, and each state
needs every node's help. Feeding one node directly shows most of them in seconds. Turning a wrong vote into a fork within the
fault budget is the hard part.

The [first design](#the-first-design) scripted one node. On six hard bugs of sets A and B it forked in 5 of 18 trials of 120
core-seconds: a fork also needs other nodes' votes from before the deviation, which such a script cannot state. A prototype that
scripted all nodes forked 17 of 18, but none of three unseen bugs, since its operations were compound ones written for the six.

A *lead* here is what the code calls a reproducer. Figures are core-seconds on shared machines. Treat ratios under 2 as noise.

## Decisions

**Scripts run on the event kernel, with timers held.** The first design had a second harness that copied the kernel's timer order
and crash points, on one clock, so waiting for one node timed out the others. The rules `isolate` and `expire` freeze every node
that a script does not address. An idle node can still cast a vote of an earlier round later, which replaced the hints that an
execution passed to the next. Timers of 1 ms are not held, because the CometBFT adapter uses one to continue its work. 473 of 473
exported executions replayed with equal outputs at equal times.

**One interpreter, on primitive steps.** A single-node script differs only in who signs. `cast`, `next_round` and `decide` are
sequences of deliveries and expiries.

**One codec.** `Chain` is gone. `tendermint` needed three lines to get both stages. The vote lists of forgeries (`padding`) and of
scripts (`entries`) remain apart: stored scenarios pin the bytes of the first, and only the second can lead a node to vote.

**A lead ends at its symptom, with the faulty build on the node.** Later operations use up the votes of a second certificate, and
a shadow's votes reach no other node. A new lead must beat the best of its group, unless lifting has tried them all.

**Scripts are pruned by the hill climb, and not by the scenario minimizer.** Only a script can be pruned on builds with known
causes switched off, and only it can drop a transaction or a height: injected blocks form a hash chain. The minimizer took 34
core-seconds to bring an unpruned fork from 518 rules to 302.

**Forks with one violation come first.** With the 10 `tendermint` bugs planted, most forks with several violations needed two bugs
at once. In 70 seconds of work, 17 of 24 forks had a single cause and showed 5 bugs. With the preference, 21 of 27 showed 7.

## Results

Core-seconds to a fork, each bug alone, three trials, cap 120. "Scripts" is `benchmarks/stages.py --first-seed 21 --cap 120`.
These bugs were used for tuning.

| Bug | Scripts | All stages |
|---|---|---|
| `recovered-log-not-synced` | 86, 112, 8 | 104, 118, 64 |
| `precommits-summed-across-rounds` | 13, 26, 46 | 18, 17, 48 |
| `precommit-for-abandoned-round` | 62, 62, 44 | 23, 76, 38 |
| `catch-up-batch-keeps-validator-set` | 1, 5, 3 | 50, 41, 16 |
| `rust-catch-up-batch-stale-validators` | 1, 7, 4 | 50, 32, 13 |
| `evicted-block-record-keeps-body` | 10, 12, 6 | 24, 17, 9 |
| `buffered-vote-keeps-power` | 18, 31, 5 | 34, 5, 12 |
| `vote-height-unchecked` | 8, 14, 52 | 38, 8, 38 |
| `buffered-lock-wrong-height` | 12, 1, 8 | 1, 5, 9 |
| `conflicting-entries-unverified` | 1, 2, 1 | 3, 7, 2 |
| `lock-table-full` | no lead | 1, 2, 0.1 |
| `cometbft-pol-block` | 6, 9, 16 | not run |
| `cometbft-relock-round` | 10, 61, 52 | not run |

Scripts forked the 10 `tendermint` bugs in 29 of 30 trials. The next figures are from earlier commits of this design:

- **Sets A and B,** cap 30: 120 of 147 trials, against 105 for the first design. Ledger bugs take longer, because lifting now has
  over half of the benchmark's time.
- **14 new bugs** (`benchmarks/patches/lifting`): before any tuning on them, 10 forked within 20 core-seconds, on one seed. After
  it, 40 of 42 trials did within 120, against 30 for the first design.
- **Set A planted at once,** one seed: 24 of 29 bugs had a finding after 300 core-seconds of scripts.
- **Correct Nerova builds:** no lead in 2,400 core-seconds.

Ablations, on ten consensus and recovery bugs with 8 trials each, cap 40:

| Variant | Forks | Geometric mean of medians |
|---|---|---|
| Complete | 71 of 80 | 8.3 |
| No quorum score | 69 of 80 | 8.3 |
| No hill climb | 60 of 80 | 10.3 |
| No completion of certificates | 4 of 72 | over the cap |
| No single-node scripts | 76 of 80 | 5.3 |

The quorum score has no measurable effect here, and was [removed](#lock-histories). Single-node scripts only cost time on
these bugs. They remain for ledger differences and deep states.

## What failed

- **Scoring every quorum.** With one node of 66%, any vote is in a quorum, so the climb settled in stakes that cannot fork. After
  a decision without a certificate, counting any later vote rewarded useless operations. Only quorums that need the violating node
  count now.
- **More hill climbing.** With leads on half of the iterations and not 15%, the geometric mean on ten bugs went from 9.6 to 11.1.
  New scripts escape local optima.
- **Uniform insertions.** The certificate for a lock, which most lock bugs need, was about one mutation in 200. With that and
  four other targeted mutations, the medians of six bugs fell from 7 to 40 to between 1 and 10. `recovered-log-not-synced` did not gain.
- **Letting all other nodes precommit.** Two locked nodes leave none for the second certificate, so only one does.
- **Completing a certificate without the target node.** It used up both other nodes. Completion now stops if the target node refuses.
- **Grouping leads by their last operation.** One bug gave up to 24 leads, which shared its attempts.
- **Reporting violations of single-node scripts.** Unpatched `tendermint` builds gave one in about 800 core-seconds. The one of
  three that was traced needed a certificate for an invalid block, which cannot exist within the fault budget. They were then reported
  only if a shadow differed, or after lifting, until [violations-beyond-the-budget.md](../bugs/violations-beyond-the-budget.md).
- **Random pruning** left removable operations. Pruning now tries each one, in chunks that double and halve.

## Operations

Each operation names a node, and is relative to the script's height and round. A node can stay rounds or heights behind.

| Operation | Effect |
|---|---|
| `proposal`, `votes`, `catch_up` | Delivers these messages. A vote list can have a quorum, just miss one, or hold entries with other fields, signers or signatures. |
| `replay`, `submit`, `status` | Delivers any earlier message, transactions, or a request for blocks. |
| `timer`, `sleep`, `skew` | Lets any running timer expire, lets time pass, or moves the wall clock. |
| `crash` | Restarts the node, at once or after its Nth send, write, sync or finalization, with any disk fault. |
| `cast`, `next_round`, `decide` | Shortcuts: leads nodes to vote, to leave a round, or to finalize a block, which can move stake. |
| `loop` | Repeats operations up to 1,100 times. Many short scripts continue from a checkpoint of the result. |

## From a symptom to a fork

The rule monitor checks every honest node, and the *target node* has every comparable build as a shadow. A script with a
symptom becomes a *lead*, which work units share through the corpus.

| Symptom | Result |
|---|---|
| Another value for the same block | A divergence at once, from a second honest node |
| A rule violation, or a vote or decision of one build alone | A report, and lifting |
| Another `STATE` report | Only lifting |
| A missing vote, another proposal | Lifting with low priority |
| A trap, an exit or exhausted fuel | A `client_failure` report |

Lifting mutates a lead's stakes, voters and operations, and then tries to complete two certificates for one height. Variants
whose violating node has votes in more quorums become parents. A fork is pruned, and retried with 1% of the stake on the faulty
build. The finding states the share that its minimized form needs.

Nine units in ten run scripts on builds whose known causes are switched off. `python benchmarks/stages.py CAMPAIGN` prints the
core-seconds until the first lead and the first fork, without cluster runs.

## Lock histories

Two of set C's three misses and half of Tendermint C are one kind: a lock must survive something. The generator drew rounds,
crashes and the final proposal independently, so the certificate, the lock and the cited round seldom agreed. A lock history
draws them together: one round has a hidden certificate, the target node sees any part of each round in any order, and each
round on the other block is cited by a probe. Between them come up to 70 rounds, 36 restarts, a flood, or a block of any size.
No earlier script had locked a block of over 8 KiB.

The third miss needs a rollback exactly 256 transactions after a credit. A recurrence repeats up to eight transactions at one
distance, of up to 1,100. `undo-generation-wraps` then took 10 and 23 core-seconds of scripts.

Core-seconds of scripts to a fork, three trials, cap 40 (`benchmarks/stages.py`). These bugs were read first.

| Bug | Before | Lock histories | Also without the quorum score |
|---|---|---|---|
| `long-log-record-read-as-corrupt` | -, -, - | 4, 2, 4 | 4, 2, 4 |
| `malachite-skip-sums-vote-types` | -, 13, - | 7, 6, 7 | 7, 6, 7 |
| `cometbft-claim-recounts-votes` | 10, -, 22 | 5, 6, 9 | 5, 4, 6 |
| `relock-not-logged` | 12, 2, 7 | 2, 16, 7 | 2, 15, 8 |
| `precommits-summed-across-rounds` | 2, 7, 1 | 12, 24, 1 | 15, 18, 1 |
| `recovered-log-not-synced` | 6, 9, 26 | 33, -, 9 | -, 20, 15 |
| `malachite-valid-value-drops-lock` | No lead | Two leads, no fork | The same |
| Forks in 51 trials: those, the rest of Tendermint C and one more | 36 | 42 | 41 |
| Geometric mean of the medians | 9.5 | 8.2 | 8.4 |

- The new scripts take time from the others, so two bugs of other kinds are slower.
- The quorum score again gained nothing, and is now `experiments/quorum_score.patch`.
- My first version chose the certified round and the views independently. Tying them raised the forks in 1,000 histories from 1
  to 3 for `relock-not-logged`, and from 14 to 35 for `cometbft-claim-recounts-votes`.

## Groups that closed

`relock-not-logged` forked alone in 7 core-seconds of scripts, yet no campaign on set C saved it. Reading the code showed a way
to lose it. A script that forked in a group with an earlier fork was stored, but had the weight 0. It was never attempted, and a
group with such a lead accepts no other. So a bug that no intervention switches off hid every later bug with its symptom.

Such a lead now gets an attempt. And since a forked lead is pruned, a script that lacks one of its kinds of items or fields
probably shows another bug. Such scripts compete only with each other, so the first of their forks is reported at once.

A deep script's loop is now shortened by doubling its count from 2, before it becomes a lead. Pruning had a budget of less than
one run for the deepest ones. A symptom that needs a thousand heights still exports them, since a divergence is never dropped.

## Lock bugs behind a deep state

Nine edits of the C client ignore or lose a lock under one condition. They were written after lock histories. In one trial of 40
core-seconds of scripts, those behind round 16, round 64, a lock 32 rounds old and a full buffer forked in 4 to 16. Of the four
behind a height (33, 64, and twice 256), one forked, with 15,951 rules. One behind a long vote list only gave a lead.

Deep scripts within the fault budget, with loops that end at a power of two, forked those four in 3 of 8 trials, all after 35 s. That
is no clear gain (`experiments/deep_cluster_scripts.patch`). A deep state paid for only about four continuations, probably because
each makes idle nodes catch up and the monitor read the whole run. Both would have to be part of the checkpoint.

## Kinds that no stage reached

Two bugs of set D were never hit in 14 campaigns. To find more such gaps, I wrote 25 edits of the C client, and kept 15 that
were missed (`benchmarks/patches/kinds`). The changes were tuned on them. Figures are core-seconds to a fork with all stages, each bug alone:
one trial with a cap of 50 before, and three with a cap of 90 at 54be47b. So a time above 50 shows only that the kind is reachable.

| Gap | Change | Bug | Before | After |
|---|---|---|---|---|
| Scaled stakes missed a quorum by 1%, which no rounding bridges | The margin is not scaled, and a fifth of the setups have large totals | `quorum-threshold-in-floating-point` | - | -, 88, 47 |
| | | `threshold-in-single-precision` | - | 44, 34, 15 |
| | | `threshold-divides-first` | - | 19, -, 68 |
| One Byzantine node, so few values in a round and one peer | Up to 40 more with a stake of 1 | `full-tally-table-merges-values` | - | 16, 38, 68 |
| | | `tally-slot-keeps-power` | - | 51, 27, 16 |
| | | `commit-from-two-peers-trusted` | - | 13, 30, 8 |
| Floods ended at 600, and no vote came again after one | Floods of 1,100 between repetitions | `duplicate-filter-of-1024-votes` | - | 14, 37, 59 |
| | | `verification-stops-after-1024-failures` | - | -, 26, 10 |
| A lock met few timeouts and at most 4 new blocks | Up to 70 timeouts, or 280 blocks | `lock-dropped-after-32-resends` | - | 50, -, - |
| | | `lock-dropped-with-33rd-block` | - | -, 23, 15 |
| Values rarely differed only in their last byte | A quarter of the edits, and a kind of signature | `signature-compares-seven-bytes` | - | 40, 1, 30 |
| Padded blocks stayed far below the limit, and completion first gave the target node the decision that it had lost | Raw padding; completion also before the catch-up | `long-commit-read-as-corrupt` | - | 61, 47, - |
| No crash during a recovery | A second crash after a torn write | `log-repair-rewrites-in-place` | Not run | 22, -, 17 |
| Bursts went back to height 1, and skipped scenarios with many rules | Half of a late burst attacks that height, in a small cluster | `lock-ignored-at-epoch-end` | - | 19, 42, 37 |
| | | `lock-height-in-one-byte` | - | 11, 53, 66 |
| | | `old-lock-round-kept-after-height-40` | - | 69, 55, 56 |

The "before" of the peers, the 33rd block and the long commit already had the other changes. `parent-id-compares-15-bytes` cannot fork, and went
from no report to one after 5, 40 and 72.

- **Set D,** in one campaign of 2 core-hours at fb46f1a: all 30 were hit and 29 saved, against 25 to 27 saved before. That commit
  also has changes to triage, and the set is no longer unseen.
- **Correct builds** were `clean`: Nerova after 2,936 core-seconds at 54be47b, and Tendermint after 1,706 at 83e22eb. The first Tendermint
  campaign had 147 failed units: the votes for many values assumed that a block id is never empty. I had landed them before that check.
- **Late heights were cheaper outside the scripts.** A script pays Python for every height, and the kernel does not.
- **A fork could be lost.** Pruning can remove the operation that prevents a fork. That script was stored with the score of a fork,
  and so was never attempted or reported. One trial on `deferred-checkpoint-truncates-log` showed it.
- **The cost to other bugs is within the noise.** On six lock and recovery bugs, scripts forked in 42 of 54 trials of 25 core-seconds
  at fb46f1a, against 43 before. At 54be47b, on eight bugs with four trials each, the geometric mean had risen from 5.5 to 8.1. The two that
  caused most of that are among the six. A second crash had then followed any disk fault.
- **`precommits-summed-across-rounds`** takes 15, 24 and 44. Its template forks in about 4% of its scripts with a suitable layout, but the
  bug also gives many violations that cannot fork, and attempts on those take most of the stage. Halving their share sooner gave 42 of
  the 54 trials, which is no gain, and was reverted.
- **Pruning whole operations before their items** passed no test that the present order fails, and was reverted.
- **Still missed:** `lock-compares-two-bytes` needs two real blocks whose ids share a prefix. Nothing searches for such collisions.
  Two edits that were not kept, a ring of 16 rounds and a signer without power that counts, gave only reports in one trial.

## Late precommits, torn rounds and stake walks

A blind set lost nine bugs, of which only the names remained. I wrote 14 edits of those kinds, and tuned on them. Ten are in
`benchmarks/bug_sets/hard` and `benchmarks/patches/kinds`. Figures are core-seconds to a fork with all stages, each bug alone, cap 60.
The machine's load changed equal runs by a factor of up to 1.8, and was lowest for the middle column.

| Change | Bug | Before | Generators | Also the weights |
|---|---|---|---|---|
| A certificate lacks the target node's precommit, which is requested after later rounds and restarts | `restart-takes-round-from-lock` | -, -, 33 | 46, -, - | -, 20, 26 |
| | `precommit-for-abandoned-round`, of set A | 45, 21, 38 | 33, 5, - | 9, 9, - |
| One round with a crash in a step; most torn writes have a drawn length | `repair-truncates-intact-record` | -, -, - | 12, 12, 45 | 16, 35, 3 |
| | `torn-header-drops-intact-record` | 58, -, 42 | 15, -, 7 | 31, 50, 3 |
| The previous height ends in any round, with a crash | `replay-prefers-older-height-lock` | 5, 16, 19 | 13, 25, 12 | 5, 6, 6 |
| A proposal names another round than its votes | `justification-round-from-first-vote` | -, -, - | 12, 11, 4 | 11, 36, 6 |
| The address style `similar` | `self-transfer-test-stops-at-zero` | -, -, - | 8, 4, 1 | 4, 7, 4 |
| | `beneficiary-test-ignores-case` | -, -, - | 20, 6, 4 | 28, 8, 6 |
| Exchanged signatures; entries have at most two defects | `signatures-verified-by-sum` | -, -, 48 | 12, -, - | -, 28, 17 |
| Stakes walk around the limit on validators | `cutoff-kept-while-ranking-equal` | -, -, 2 | -, -, 1 | 46, -, 2 |
| | `snapshot-misses-replaced-member` | 18, -, 8 | 21, 51, - | 29, 27, 0 |
| None | `precommits-summed-across-rounds`, of set A | 10, 6, 22 | 24, 55, - | -, 31, 37 |
| Geometric mean of the medians, with four more | | 29.2 | 16.7 | 14.8 |

- **New scripts got 3% of the CPU** once a bug gave symptoms, against 12% on correct builds. Bursts displaced the lift stage, and hill
  climbing took half to 70% of the rest. Attempts are now 5% of its iterations and not 15%, and the script stages have the weights 12 and 30.
- **A weight of 15 for escalation** failed the test of feedback. It is now 120, and all suspicions share one allowance of repeated
  bursts. With one draw for each unit instead, and the weight 60, that test failed too. It passes by chance: 64 of its units give
  8 hits at 3adc45d, and 8 with the one draw and the weight 120.
- **The middle column has two first versions.** Walks of small random amounts hit the cutoff bug in none of 666 scripts with a limit, and
  walks to another node's stake in 3 of 698. Entries with optional fields had several defects, which hid each other.
- **Together,** nine of these and 21 of set A, in one campaign of 0.73 core-hours each: 20 saved before, and 24 with the one draw.
  Only the first saved `evicted-block-record-keeps-body`, `precommits-summed-across-rounds` and `torn-header-drops-intact-record`.
- **Sixteen other bugs** of sets A, C, D and Hard, run at the same time on both versions, three trials with a cap of 40: 13.5 before and
  12.2 after, with 15 and 11 misses. `relock-not-logged` went from 18, 25, 11 to -, 30, 16.
- **Correct builds** were `clean`: Nerova after 486 core-seconds, with one stall at the protocol's liveness limit, and Tendermint after 281.

## The first design

Its bugs were known while the grammar was written, and most figures are from one seed.

### Decisions

**One interpreter for both stages.** An operation asks for "a quorum of prevotes for this block". With every other key, the
harness signs them. Within the budget, it signs for a third and leads real honest nodes to cast the rest, recursively: catch up,
reach the round, get the proposal. So the minimized script keeps its meaning in lifting, at any depth. The prototype's lifting
gained nothing from its seed script. Here, bugs planted behind round 12, round 256 and height 40 forked in 1, 11 and 4
core-seconds.

**One percent is enough.** With stakes of 1, 33, 33 and a Byzantine 33, the quorums are those of four equal nodes. Most voting bugs
fork with 1% on the faulty build. In 52 of the prototype's 69 forks one node had over two thirds.

**The harness copies the simulator's clock, seeds and disks,** so an execution is exported as timed `inject` rules, and replay needs
nothing new. A scenario rule that fires timers on demand would have decoupled the nodes, but changed the format and the kernel.
The copy was wrong in 3 of 200 executions, where two timers expired in one millisecond, and in 0 of 200 after ordering those.

**Long waits are pauses.** A timeout in round 500 lasts 100 seconds, and resend timers took most of all steps. A `pause` rule makes a
wait two steps: iterations of medium depth went from 42 to 104 scripts a second, and deep ones from 16 to 47.

**Constants, not operands.** The dictionary prefers constants that only one build compares with: 54 of them for the three clients.
It takes 1 to over 15 core-seconds for a magic amount. Operand replacement was not built here, since the operand stage solves
transaction values in about 3.

**Known causes are switched off.** With 52 bugs planted, the first version spent 60% of its time lifting, mostly bugs that it had
already lifted, and a quarter minimizing. Bugs with a finding of their own, by the stages' core-seconds:

| Version | Core-seconds | Bugs of 52 | Duplicate forks |
|---|---|---|---|
| No interventions | 147 | 24 | 249 |
| Interventions of known causes | 149, 229 | 25, 28 | 84, 92 |
| Also shares for frequent symptoms | 114, 118 | 28, 26 | 112, 132 |
| Also low priority for abstentions | 166 | 30 | 128 |

The gains in bugs are within the noise of such short runs. About five causes in six had an exact intervention. Leads had not
stopped growing (364 in the last row), so a long campaign may still spend most of lifting on known bugs.

### Results

`benchmarks/stages.py`, each of 52 bugs alone, no cluster runs, cap 15 core-seconds: 42 gave a lead and 39 a fork.

With cluster runs, core-seconds to a fork in three trials, cap 60. Cluster stages found the last four, and one trial of the fourth:

| Bug | Trials |
|---|---|
| `buffered-lock-wrong-height` | 28.6, 11.4, 11.1 |
| `conflicting-entries-unverified` | 7.8, 2.0, 2.5 |
| `vote-height-unchecked` | 3.3, 20.4, none |
| `replay-filter-keeps-failed` | 0.7, 6.4, 1.5 |
| `lock-table-full` | 0.1, 1.3, 0.9 |
| `c-4099` | 12.0, 3.1, 2.8 |
| `go-7352` | 21.4, 3.5, 3.0 |
| `c-amount-range` | 7.0, 3.3, 2.7 |

`account-table-never-grows` did not fork in two trials of 60.

- **Mutants:** of 110 drawn at random, with about one core-second each, 80 gave a lead, 40 a report and 27 a fork. Of 19 that a
  short campaign had called clean, 4 gave a lead in 15 core-seconds, 3 a report, and none a fork.
- **Correct builds:** no lead in 20 core-seconds, and `clean` after 7,402 scripts in a campaign. Of six builds that only write their
  disks differently, none gave a report in 20 core-seconds. `extra-syncs` and `snapshot-every-height` gave 6 leads and 1: after
  a crash within a step no cut is equivalent for two builds.
- **CPU** in that campaign: `explore` 65%, `single_node` 35%, `lift` under 1%.
- **Speed:** 150 to 260 scripts a core-second on three builds, against a goal of 1,000. A short script has about 22 steps on each
  build, and the clients and their resets take about a third of its time. The prototype's scripts were shorter.

### What failed

- **Two quorums in one round.** The simplest script for a lock bug often has them, and can never be lifted. Justifications now
  avoid such rounds, and a lead that failed to lift explains no other difference. `held-out-02` went from no fork to 0.5 to 15
  core-seconds.
- **Asking the subject last.** It used up the honest nodes that the second certificate needs. Completion now asks it first.
- **Replacing hints.** An execution that stopped early lost the proposers and prevotes that later operations need. Hints are merged.
- **Deep states by count.** Uniform loop counts let one iteration take seconds. Each magnitude of cost now has a fixed share.
- **Long scenarios are slow to minimize.** Injected messages form a hash chain, so almost none is removable, but the minimizer tries
  each. The analysis of 434 and of 1,010 rules did not end in 100 seconds. With a limit of 50,000 injections in failed runs it took
  20 and 27. Letting the network run the plain heights would avoid the chain, and was not tried.
- **Not found in 25 core-seconds:** planted lock bugs behind height 300 and behind a full message buffer.
  `votes-use-previous-powers` gives leads in seconds, and was not lifted.
