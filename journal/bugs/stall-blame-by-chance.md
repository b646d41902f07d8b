# Slow builds could be blamed for a stall by chance

Date: 2027-01-09

**Found by** a model audit of the code.

**How it showed.** After 30 core-seconds, six stalls sufficed to name a build, and the trials with other crash points were skipped. A
stall of the protocol passes that about once in 1,000 tests. Large daemon clusters took this path.

**Cause.** The budget lowered the required evidence.

**Fix.** Every build needs 20 stalls, and at least 20 of the wider trials.

**Cost.** Naming a daemon takes about 60 runs, and not about 12.

**Test.** `test_slow_builds_need_as_many_trials_as_fast_ones` in `tests/simulator/test_stall_blame.py`.
