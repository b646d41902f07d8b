# After a failover, the finder confirmed its own finding

Date: 2027-01-09

**Found by** an independent model tester of the cluster, who killed the scheduling coordinator during the confirmations.

**Cause.** The idle finder reached the next coordinator first, and looked like the only machine. A new scheduler waited for the fleet only if a
unit was unfinished.

**Fix.** A scheduler that finds any unfinished task at its first poll gives no task to an avoided machine for five poll intervals.

**Cost.** On one machine, audits and confirmations wait for up to 5 s after a failover or a restart.

**A fleet that stays divided.** A scheduler knew only its own workers. If they are all on the finder's machine, it now asks the other coordinators
for theirs before it assigns a confirmation, at most once a second. A paused coordinator then delays a pass by 0.5 s. Workers behind a coordinator that does not
answer count as absent: they cannot be told from dead ones, and waiting for them would keep a finding unsaved.

**Test.** `tests/cluster/test_task_placement.py`.
