# CometBFT and Malachite in one cluster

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
