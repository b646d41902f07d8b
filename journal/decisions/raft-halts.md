# Which Raft halts are allowed after a change of membership

Date: 2027-01-10

## Problem

[The earlier rule](shared-halts-block.md) allowed every halt after a membership command if the scenario had a crash, or the nodes had applied different entries.
Nearly every halt has one of those: 21,532 of the 21,533 below. So a bug that all libraries share in that area could not block.

## Options

| Option | Outcome |
|---|---|
| Repeat the halt with crashes that keep the disk | A correct library may keep its commit index in memory only. Not built. |
| Block if all changes lie below the lowest applied entry | It misses a halt with any later change, and ignores what a crash has undone. Not built. |
| Compare the nodes' logs | Only a candidate sends the end of its log, and the blocking node never campaigns. Not built. |
| **Compute each node's configuration, and ask whether any order of the logs prevents every election (chosen)** | The values of the entries hold the changes, and both adapters report their applied entry at each start. |

Nodes that cannot campaign can have the longest logs. A voter is blocked if those nodes, and the voters blocked so far, deny it a majority. If this
closure leaves a voter, the one with the longest log can win. Two further excuses come from reading the libraries: candidates that cannot win reset the others' timers,
and without `pre_vote` or `check_quorum` a non-voter of a higher term ignores its leader.

## Correct builds

Generated scenarios of 2 to 16 nodes had 3 to 27 rules, over a third of them changes of membership. Only 12 of the first 13,086 stalled, so half of the
later ones were mutants of earlier stalls.

| Runs on go.etcd.io/raft and the crate | CPU seconds | Stalls after a change | Allowed | Recovered during the wait | Blocking |
|---|---|---|---|---|---|
| 179,937 | 960 | 21,533 | 21,531 | 2 | 0 |

The four processes had 27 to 71 distinct sets of configurations among their stalls.

## What remains

A halt is allowed if some order of the logs explains it, even if the real logs have another order.

## Tests

`tests/raft/test_liveness.py`, and `test_shared_halt_of_raft_after_a_change_blocks_with_a_crash_or_unequal_heights`, which was an expected failure.
