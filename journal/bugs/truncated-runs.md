# Violations after 8 million steps passed unseen

Date: 2027-01-09

**Found by** a model audit of the code.

**How it showed.** The kernel logs 8 million steps and 67 million inputs for the rule monitor. A longer submitted scenario counted as
checked, whatever its nodes did later. The search generates no run of that length.

**Cause.** The end of the log was silent.

**Fix.** The result `is_truncated`, and counts as a rejected scenario, which forbids `clean` until it is waived. A larger log would
only move the limit, and take gigabytes.

**Cost.** Such a scenario needs a waiver in every release, also on correct builds.

**Test.** `test_long_run_beyond_a_limit_is_counted_as_rejected_and_blames_nobody` in `tests/simulator/test_capacity.py`.
