# Five more ways to a wrong `clean` or `fixed`

Date: 2027-01-10

Each was a row of docs/known-issues.md. One is fixed. The others were examined, and each has a strict expected failure.

## Fixed: the scenario of an error that blames no client

Such an error forbids `clean`, but a later release passed unless its own search met the error again. The scenario now joins the regression set, and a rerun
that ends with the error counts as rejected, which forbids `clean`. A variant with such an error in the test of a fix gives `step_error`, where it was skipped.

Errors that depend on the host stay out of both, since a loaded worker would hold correct builds.

Tests: `test_scenario_of_an_error_is_kept_for_later_releases` and `test_variant_with_an_error_holds_the_fix`.

## Open

None of these options was built or measured. Each was rejected for the counterexample beside it.

| Problem | Option | Why not |
|---|---|---|
| A branch inherits a closure | Inherit only with a declared `release` | Every existing campaign file would need a closure at each release. A higher release that branched off earlier would still inherit. |
| | Store the comparisons that the accepted release removed, and reopen if one returns | It needs WebAssembly, where the shadows of every later release already show the old faulty step. Closures are mostly those of daemons. |
| | Reopen if a function that the accepted release changed has the culprit's code again | A release changes many functions, so any unrelated revert would need a second decision. |
| A shared Raft halt after a membership command | Repeat it with crashes that keep the disk | Raft lets a node keep its commit index only in memory, so a correct library can still undo an applied change. |
| | Block if all changes lie below the lowest applied entry | A node that has applied its own removal correctly stays behind for ever. |
| A lost write, if no node accepts the marker | Read without a marker once all nodes have one height | After a restart of all nodes, a correct cluster without a leader has not applied its last committed entries, and reads the same. |

The tests are `test_branch_that_hides_a_closed_bug_does_not_inherit_the_closure`, `test_shared_halt_of_raft_after_a_change_blocks_with_a_crash_or_unequal_heights`,
and `test_lost_write_is_reported_if_the_cluster_accepts_no_more_writes`.

A vote less than a second before its quorum has since been [fixed by an experiment](votes-before-their-quorum.md).
