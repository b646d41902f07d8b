# CometBFT and Malachite in one cluster

Date: 2027-01-08

The problem: run two independent Tendermint libraries mixed, with unchanged sources that patches can reach, and fast enough
to search. A spike ran 5 scenarios per core-second at 4 nodes and 0.5 at 16, and lost nodes to the fuel limit. All times
below are single measurements of CPU time on a machine with a load of 35 to 65 on 32 cores, and vary by a factor of two.

## Which CometBFT

The spike used 0.38. Reading it showed that it releases its lock on a quorum of nil prevotes. That is safe only because its
locked nodes prevote their locked block, so such a quorum cannot follow a decision. A locked Malachite node prevotes nil, as
in the paper, so the mix is unsafe. 1.0.1 follows the paper. `cometbft-unlock-on-nil.patch` restores the rule in 1.0.1, and
the search then forks after 32 to 105 scenarios. 0.38 itself was not run, and the patched build would be unsafe without
Malachite too, since 1.0.1 also prevotes nil when locked.

## How much of each library runs

- CometBFT: the spike called `handleMsg` and kept its own log. Running `receiveRoutine` instead keeps the library's choice of
  what to sync, its log encoding and `catchupReplay`. The routine calls `TxsAvailable` once in each iteration, so that hook
  ends it after one input, without a goroutine.
- Malachite: the spike used `core-driver`. `core-consensus` adds signature, proposer and certificate checks and the replay
  index. It calls `Instant::now`, which panics on wasm32-unknown-unknown. A compiler wrapper gives that one crate another
  `std`, so no source changes.
- Blocks: a real CometBFT block on the wire would need its header and commit hashes in Rust and Python. An 8-byte value that
  is its own id lets each CometBFT node build a local block, even for a vote whose proposal it never saw.
- CometBFT does not log a peer's claim of a majority, although the claim decides whether it counts a conflicting vote. So a
  replay could miss a lock. The adapter logs claims. Whether the real node can lose a lock this way was not tested.

## Speed

| Change | Effect |
|---|---|
| First version, with a keyed hash for Ed25519 | 68 ms for 4 CometBFT nodes and 10 heights, and 714 ms for 16. Generated mixed scenarios: 4 a second. |
| No random bytes in `_initialize`, a fast hash for SHA-256, and a collection at the end of the boot | 45 ms and 458 ms. Generated scenarios: about 19 a second. The three were not timed separately. |
| Three reflective calls removed from the standard library | The module shrinks from 35 to 26 MB. Removing only the one in `text/template` gained 2 KB. |

Most of the cost was not in the steps. Go seeds its maps while it boots, so the host booted the module for each seed, and the profile
was led by package initializers that decompress and parse protobuf descriptors. The price of one boot is that all CometBFT
nodes start with the same map seeds.

The profile is now flat: allocation is the largest item, at about 15%, and no function has over 4%. A CometBFT event costs
about 100 µs and a Malachite event 2 to 3 µs. Going further means changing the library, which formats vote sets for log
calls that are disabled and validates each block three times.

The deep stages size their scenarios in links times heights, and reach 4,000 heights. One of those takes CometBFT seconds.

## What the unpatched builds reported

| Report | Cause | Fix |
|---|---|---|
| Malachite: `replay re-derived a proposal that does not match` | Adapter. A Byzantine node received a forgery in its own name, and logged it as its own. | It drops such messages. |
| A stall, and a test in which CometBFT prevoted an invalid block | Adapter. 1.0.1 accepts any time after genesis at height 1, so the two disagreed on the defect `late`. | That defect is a wrong application hash. |
| CometBFT out of fuel at a restart in round 47 | Adapter. It replayed the log in one step. | It handles 64 entries or votes in each millisecond. A limit for each step would break the ABI's rule on step boundaries. |
| CometBFT out of fuel at a restart, in a run of 4,102 heights | Adapter. It decoded every commit. | It decodes the last one, which now has the proposer priorities. |

## A seeded bug that was none

`>=` for `>` in Malachite's threshold gave stalls and lag in 11 of 752 scenarios, and no fork. Two sets of exactly two thirds
still share a third of the power, which is above the fault limit. The example patch rounds down instead.

## Speed, and the example patches

These figures are CPU time on a busy 32-core AMD EPYC machine, and vary by a factor of two.

`forkhunt run builds/campaign.toml --duration 330s --seed 2 --jobs 2` on the unpatched builds is `clean`: 5,110 scenarios and
14 million deliveries in 873 CPU seconds, with no stall, lag or client failure. That includes compiling the builds, and
deep scenarios of thousands of heights. Ordinary scenarios alone run at 15 to 30 a second.

| Cluster without faults, 10 heights | 4 nodes | 16 nodes |
|---|---|---|
| `cometbft` | 58 ms | 514 ms |
| `malachite` | 1.2 ms | 10 ms |
| Half of each | 19 ms | 178 ms |

Each example patch forks in mixed clusters:

| Patch | Bug | Scenarios until the first fork, by seed |
|---|---|---|
| `cometbft-lock` | A locked node prevotes any new proposal. | 10, 1, 7 |
| `malachite-lock` | The same. | 2, 42, 8 |
| `cometbft-quorum` | Two thirds of the power, rounded down, are a quorum. | 273, 69, 246 |
| `malachite-quorum` | The same. | 33, without coverage guidance |
| `cometbft-unlock-on-nil` | A quorum of nil prevotes releases the lock. | 105, 62, 32 |

## Two faults of the adapters

Long campaigns on the unpatched builds gave one stall and one equivocation. `tests/tendermint/scenarios/` has both.

- **CometBFT stalled after a backward clock step and a catch-up.** `SwitchToState` kept an earlier height's `CommitTime`, so round
  0 waited out the whole step (58 s). Clearing it ended all 3 stalls of 19,156 generated scenarios.
- **Malachite prevoted twice.** The adapter drew a new value at each restart. Two torn writes left two unsent values in the log,
  which filled the library's two proposals for that round, and the node then voted for a third and a fourth. The value now
  depends only on the height, round and proposer.
