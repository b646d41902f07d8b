# Duplicates stayed unmerged after a failover

Date: 2027-01-09

**Found by** an independent model tester of the cluster, as a lead from the code.

**Cause.** Only the coordinator that saved a finding looked for its merges, in a second write. If it died between the two, nothing did until
the next finding.

**Fix.** Every scheduler looks for merges after each saved form that it has applied.

**Cost.** A new scheduler groups the findings once more.

**Test.** `tests/cluster/test_interrupted_grouping.py`.
