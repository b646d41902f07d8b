# A fix for round 0 alone passed

Date: 2027-01-10

**How it showed.** The one kept bug that `python -m benchmarks.releases` called `fixed` was a finalization on prevotes that a release had limited to later rounds.

**Cause.** The search already moved all rules to round 1. But the scenario also chose the proposer of round 0, and that choice stayed behind. Round 1 had another
proposer, so the same drops no longer split the precommits. An earlier attempt had postponed by up to three rounds, which hid the cause.

**Fix.** `Protocol.shift_rounds` moves the chosen proposers with the rules. The [check of triggers](../decisions/untested-triggers.md) does not see this release,
because it adds a comparison and still takes every old one.

**Test.** `test_partial_fix_for_round_0_of_a_minimal_schedule_is_no_fix` in `tests/triage/test_moved_bugs.py`, which was an expected failure.
