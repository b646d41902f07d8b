# A worker did not send its coverage again after a restore

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**Symptom.** A worker stayed up during a restore, and ran the lost units again. `coverage` and the verdict then said "not measured". No verdict changed.

**Cause.** A worker sends only the coverage that it has not submitted before, and assumed that what it submitted stays stored.

**Fix.** It keeps the prefix of the log that holds those submissions, and forgets them once an assignment comes from a log without that prefix.

**Cost.** One full coverage for each worker and campaign after a restore.

**Test.** `test_worker_sends_its_coverage_again_after_a_restore` in `tests/cluster/test_restore.py`.
