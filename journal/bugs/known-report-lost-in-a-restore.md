# A rerun in flight during a restore dropped its client failure

Date: 2027-01-09

**Found by** an independent model tester of the cluster.

**Symptom.** A release traps on a scenario that the backup owes it as a rerun. After the backup, another scenario gives a report of that trap, and the rerun starts.
The backup is restored, the rerun's result arrives, and the waiver of the restore gives `clean`.

**Cause.** A task leaves out what its known reports and causes explain. Its result did not say which ones it had known, so it completed the task although the restore had lost them.

**Fix.** An assignment comes with the lengths of the log, and they start the task's [`required_lengths`](evidence-sent-ahead-of-a-restore.md). That holds for every kind of task.

**Cost.** Nearly every task in flight during a restore runs twice.

**Test.** `test_rerun_runs_again_if_a_restore_has_lost_the_report_that_it_knew` in `tests/cluster/test_restore.py`.
