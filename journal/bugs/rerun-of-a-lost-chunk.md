# An inconclusive rerun in flight during a restore made the gate fail for ever

Date: 2027-01-09

**Found by** an independent model tester of the cluster. Every coordinator answered status 500 for that campaign's verdict, the list of campaigns and the metrics, also after a restart.

**Cause.** The backup had the rerun's series, but not its chunk. The gate looked up that chunk to name the report, and raised an `IndexError`.

**Fix.** The lookup checks the index, so logs that already have such a result open too. The doubt stays, as a waivable reason about "an earlier report".

**Test.** `test_inconclusive_rerun_of_a_report_that_a_restore_has_lost_leaves_the_gate_readable` in `tests/cluster/test_restore.py`.
