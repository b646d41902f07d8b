# The test of a third-party plug-in failed by chance

Date: 2027-01-09

**Found by** a run of CI.

**How it showed.** `test_campaign_finds_the_bug_and_the_fix_removes_it` failed once: the true fix was `inconclusive`, because other timings rarely showed the bug.

**Cause.** The campaign had two executors, so the order of their results decided which fork became the finding. In that run it was a fork of one exact timing:
none of 1,000 timing variants diverged, of its minimized form or of the original. That is the [known limit](fix-of-one-exact-block.md) of a protocol without comparable outputs or a rule monitor.

**Fix.** The campaign has one executor. Five concurrent runs on a loaded machine then saved the same minimized form. The assertions are unchanged.

**What remains.** The true fix of such a finding needs a waiver, although other hits of the same bug would show it. Nothing tells those from the hits of
[another bug](hits-of-another-bug-as-a-fix.md).

**Test.** `test_fix_of_a_fork_of_one_timing_is_fixed`, an expected failure, has that fork.
