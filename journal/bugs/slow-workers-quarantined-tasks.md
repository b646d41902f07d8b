# Slow workers got every task quarantined

Date: 2027-01-10

**Found by** `benchmarks/cluster_fleet.py --steps steady restart next-release` with 1,000 simulated workers, on 32 cores with a load average above 200.

**Symptom.** The next release's campaign closed as failed after 157 s, without one completed recheck. Its tasks had each lost up to 28 leases, and needed an admin to start the campaign again.

**Cause.** Every fourth expired lease counted as a failure of its task, so that a task which ends its worker is quarantined. The workers had not ended. They polled again after their leases had expired.
The first guess was a slow pass after a year of history, but one takes 1 to 4 ms.

**Fix.** A worker that polls again under its name no longer counts. One that a task has ended restarts under a new name. A worker that has moved to another coordinator for good still counts.

**Test.** `test_only_workers_that_stay_lost_count_against_their_task` in `tests/cluster/test_elastic_fleet.py`.
