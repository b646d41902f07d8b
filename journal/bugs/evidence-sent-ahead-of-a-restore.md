# A restore lost a unit's early candidates, and the unit still completed

Date: 2027-01-09

**Found by** a model tester of the cluster, as a lead from the code. The model that fixed it reproduced it with a real worker and the fake engine,
and an independent model tester of the cluster then did so with 91 real executors.

**Symptom.** A unit is issued, a backup is taken, the unit's candidates become a finding, and the backup is restored while the unit still runs.
The worker then submits the unit's final result. After the waiver of the restore, the campaign is `clean` with all of its scenarios counted, although one diverged.
Had the worker been restarted, the unit would have run again and blocked the builds.

**Cause.** A unit of several parts, which fleets of over 90 executors get, sends each part's candidates ahead and leaves them out of its final result.
So does any task whose result exceeds one request, and the rerun that is split into single scenarios. The completion assumed that they were still in the log.

**Fix.** The reply to a result has the lengths of the log that hold it, and the task's later results carry them as `required_lengths`.
If the log is shorter, the coordinator stores the result's evidence but no completion, so the task runs again.

**Cost.** The workers' protocol changed. Workers and coordinators already had to be of one release. Nothing stored changed.

**Test.** `test_unit_runs_again_if_a_restore_has_lost_its_early_candidates` in `tests/cluster/test_restore.py`, for several parts and for a large result.
