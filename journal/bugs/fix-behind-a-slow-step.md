# The fix of a bug behind a slow step was never accepted

Date: 2027-01-10

**How it showed.** On both real fleets of decisions/where-the-time-goes.md, the correct builds ended `incomplete` after a candidate with three
seeded bugs. The reason was a report that Go ran out of fuel. The second run's report was exported.

**Cause.** In a scenario of 89 heights and 24 nodes, the correct Go client needs more than its fuel for one block. That alone is a `slow_step`, which
does not block. With more fuel, the candidate went on to equivocate, so its report rightly blocked, as a `client_failure`. The test of the fix then
looked for that failure, and the fixed build still has the slow step. The first run's report was lost with its machines, so only its message shows
that it was the same case.

**Fix.** A `client_failure` shows on the new builds only if it would block there. At first, shadows were not compared for such an item at all,
because a shadow stops at a slow step. That left a slow step in the run of any other item as a dispute. Now a shadow that runs out of fuel gets more,
if that ends the step on one node, whatever the item is.

**Test.** `test_fix_of_the_bug_behind_a_slow_step_need_not_remove_the_slow_step` in `tests/triage/test_second_bugs.py`.
