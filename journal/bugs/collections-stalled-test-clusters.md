# "No majority in 2 s" in tests of restores

Date: 2027-01-10

**Symptom.** At a load of about 130, three tests of a whole run failed once each with "no majority of storage nodes answered in 2 s". Ten runs of those tests alone did not reproduce it ([checks/cluster.md](../checks/cluster.md)).

**Wrong guess.** A slow fsync blocks a storage node's event loop. A probe beside 45 minutes of such load saw no fsync above 1.1 s.

**Cause.** The six nodes of a test cluster are threads of the test process. After collecting the whole suite, that process has 300,000 to 400,000 objects, and a full garbage collection takes 0.4 to 0.6 CPU seconds, during which no node runs.
With 3 to 7 busy processes on the same core, the collections that occurred by themselves during these tests took 1.6 to 5.4 s. None happened to overlap a read in 58 tests.
One that was started inside a storage request, in a process with a similar collection time and 12 busy neighbors, took 4.2 s and gave exactly that message. The original failures have no trace, so this is the only cause that was reproduced, and not a proof that it was theirs.

**Fix.** `ThreadCluster` freezes the objects that exist before it. The same collection then took 0.1 s, and the read succeeded. No timeout changed. Real nodes are separate processes, with their own thresholds.
