# Five more ways to a wrong `clean` or `fixed`

Date: 2027-01-10

Each was a row of docs/known-issues.md. One is fixed. The others were examined, and each has a strict expected failure.

## Fixed: the scenario of an error that blames no client

Such an error forbids `clean`, but a later release passed unless its own search met the error again. The scenario now joins the regression set, and a rerun
that ends with the error counts as rejected, which forbids `clean`. A variant with such an error in the test of a fix gives `step_error`, where it was skipped.

Errors that depend on the host stayed out of both at first, since a loaded worker would hold correct builds. [host-errors.md](host-errors.md) includes them.

Tests: `test_scenario_of_an_error_is_kept_for_later_releases` and `test_variant_with_an_error_holds_the_fix`.

## Open

None of these options was built or measured. Each was rejected for the counterexample beside it.

| Problem | Option | Why not |
|---|---|---|
| A branch inherits a closure | Inherit only with a declared `release` | Every existing campaign file would need a closure at each release. A higher release that branched off earlier would still inherit. |
| | Store the comparisons that the accepted release removed, and reopen if one returns | It needs WebAssembly, where the shadows of every later release already show the old faulty step. Closures are mostly those of daemons. |
| | Reopen if a function that the accepted release changed has the culprit's code again | A release changes many functions, so any unrelated revert would need a second decision. |

The test is `test_branch_that_hides_a_closed_bug_does_not_inherit_the_closure`.

[Shared Raft halts](../decisions/raft-halts.md) and [lost writes without a marker](lost-writes-without-a-marker.md) have since been fixed.
A vote less than a second before its quorum has since been [fixed by an experiment](votes-before-their-quorum.md).
