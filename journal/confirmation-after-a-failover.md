# After a failover, the finder confirmed its own finding

**Found by** an independent model tester of the cluster, who killed the scheduling coordinator during the confirmations.

**Cause.** The idle finder reached the next coordinator first, and looked like the only machine. A new scheduler waited for the fleet only if a
unit was unfinished.

**Fix.** A scheduler that finds any unfinished task at its first poll gives no task to an avoided machine for five poll intervals.

**Cost.** On one machine, audits and confirmations wait for up to 5 s after a failover or a restart.

**Test.** `tests/cluster/test_task_placement.py`.
