# The release after the true fix of two disagreeing daemons is not `clean`

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the fixes for daemons.

**Symptom.** Releases 1 and 2 differed in execution, and the finding named both. The campaign on 1 and the fix, 4, was `clean`. The next, on 4 and 5, was
`incomplete`: "the builds that contradicted the suspect were removed instead of fixed".

**Cause.** Such a finding needs a successor of each build, and every later release resembles 2 more than 1. A recheck knows only the finding's builds and the
current ones, and for it this equals a faulty 2 that has replaced the correct 1.

**Not fixed, and not attempted.** The coordinator would have to tell the recheck that 4 was shown to agree with 1. It was found too late to test such a change of the verdict.
Each later release needs a waiver.

**Test.** `test_release_after_the_fix_of_one_of_two_disagreeing_builds_is_fixed` in `tests/daemons/test_daemon_fixes.py`, an expected failure.
