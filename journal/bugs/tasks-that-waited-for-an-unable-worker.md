# Confirmations and audits waited for a worker that could not run them

Date: 2027-01-09

**Found by** an independent model tester of the cluster, and a model review. With two machines, a full disk on one kept every finding from
being saved, and `--campaign` on one kept other campaigns from settling.

**Cause.** These tasks avoid the finder's machine while any other machine polls, even one that refuses or cannot start them.

**Fix.** Only workers that accept the task count. A poll lists the build sets whose last task met a full disk, and that worker does not count
for them. It still gets their tasks, so it recovers when there is space.

**Cost.** While all other machines are full, the finder's machine confirms its own findings.

**Test.** `tests/cluster/test_task_placement.py`.
