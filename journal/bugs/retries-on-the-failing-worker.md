# All three attempts of a task went to one failing worker

Date: 2027-01-09

**Found by** an independent model tester of the cluster. With I/O errors on one of two machines, two audits were quarantined.

**Cause.** The finder and the workers that had failed the task were one set. Once it covered the fleet, any worker was suitable, and the
failing one was idle first.

**Fix.** The two sets are ranked. The finder is avoided first, except for the last attempt.

**Cost.** After two failures on the only other machine, the finder confirms its own finding.

**Test.** `tests/cluster/test_task_placement.py`.
