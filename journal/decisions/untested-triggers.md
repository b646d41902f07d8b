# A fix must leave no untested trigger, and frequent hits must be the item's own

Date: 2027-01-10

It changes the evidence of [test-of-a-fix.md](test-of-a-fix.md).

## Problem

Four kinds of kept bug read `fixed`, each with a strict expected failure:

| Kept bug | Evidence that passed it |
|---|---|
| A rare bug beside one of nearly every run, without a mask | Timing counted the hits of the frequent bug. |
| A daemon's bug that moved to height 40, or to a state that no event shows | The same events |
| A bug of one amount, moved to another by a hash | Shadows |
| A bug that was fixed for round 0 only | Shadows |

On every run of the test, each behaves as a true fix does. So only the code can tell them apart, or a run that the test did not have.

## Options

The figures are for the 86 true fixes of WebAssembly builds in `python -m benchmarks.releases`, with seed 1. Before this change, 83 needed no closure.

| Option | Result |
|---|---|
| Timing counts only with a mask | Two more closures, which gives 94%. The hashed amount still passes. |
| Block coverage of the changed functions | Not built. The hashed amount is `amount + (hash == constant)`, which has no block of its own. |
| Every comparison on the old run's path that the release changed must take both results | 6 of the first 11 bugs held their true fix. A new check often has a side that no scenario reaches. |
| Every result that the old run took, of a comparison that the release still has, must be taken again | 5 of the first 11 held. The results were consequences of the bug, or the diff had paired two unrelated tests for zero. |
| The same, only if inverting that result in the old build removes the item, and the nodes get past it | 2 more closures: no variant of a memo of 201 bytes had one beyond the corrected limit. |
| **The same, with every second run an unrelated scenario (chosen)** | The fix of the memo's limit passed again, which gives 83 of 86, as before. Only that bug was rerun. |

Comparisons are paired by a diff within each source function, first with their constants and then without. What those diffs leave is diffed once more within each file,
since [a renamed function passed](../checks/tester-fixes-triggers.md). The check that detected a failure is no trigger while
its constants stay, since a true fix keeps its assertions.

Native builds have only block coverage, and a compiler removes the branch from a small condition there too. So their evidence was demoted instead:

- The same events no longer count by themselves. They cannot show a hidden state, or a later height.
- Timing needs one of three ties to the item: its mask, the check of triggers, or the same log events and values as in the old run.
  File operations are not compared, because many fixes add a sync. At first only the earliest report of each value was compared. The unchanged nodes
  supplied that, and a kept bug on a node that started 7 ms later passed.

## Results

`python -m benchmarks.releases --seed 7411`, a seed that nothing was tuned to. The machine had a load of about 100 on 32 cores, and the run was stopped early.
The first row ran at dab0c09a, and the others at 660ec011.

| Builds | Pairs | Kept bugs that read `fixed` | True fixes that need no closure |
|---|---|---|---|
| WebAssembly | 191 of 225 | 0 of 81 | 72 of 74 |
| The raftkv daemon | 6 of 22 | 0 of 2 | 0 of 3 |
| WebAssembly, through a cluster | 8 of 12 | 0 of 4 | 2 of 2 |

`forkhunt demo` at dab0c09a ended `clean`, without a closure, in its one run.

At 660ec011, a cluster ran two daemons through the command line. Each campaign had 4 generated scenarios, and the first also a submitted one that shows the bug.

| Daemon | Faulty release | Fixed release | After `findings close` |
|---|---|---|---|
| etcd 3.5.5 and 3.5.6, [a crash after a defragmentation](https://github.com/etcd-io/etcd/pull/14685) | `blocked` | `weak_evidence`, 5 of 20 timings | `clean` |
| raftkv, a restore that drops its hash | `blocked` | `weak_evidence`, 14 of 20 timings | `clean` |

## Costs

- The fix of a daemon's rare bug always needs a closure now, as for the snapshot race of raftkv.
- raft-rs 0.4.2 to 0.6.0 needs one too. That release rewrote `Raft::new`, and the diff pairs two of its tests for zero wrongly. Pairing only
  unambiguous comparisons would drop a rare bug's trigger when a frequent bug leaves the same function, so the doubt stays.

## Tests that now expect a closure

| Test | Now |
|---|---|
| daemons/test_daemon_fixes.py: `daemon_that_follows_the_old_run_...[true_fix]` | `weak_evidence` |
| native/test_moved_reports.py: `fix_need_not_read_the_invalid_record_of_the_old_build` | `weak_evidence` |
| raft/test_old_releases.py: `fix_..._although_the_next_release_writes_at_other_heights` | `untested_trigger` |
| third_party/test_third_party_plugin.py: `campaign_finds_the_bug_and_the_fix_removes_it` | `untested_trigger`, in `handle_message`, which the fix does not change. The test also accepts `fixed`, since the search selects its fork. |
