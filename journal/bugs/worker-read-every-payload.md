# A worker certificate read every stored scenario

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** One request with the positions from `/v1/health` returned the minimized scenario of a saved finding.

**Cause.** The coordinator served any position.

**Fix.** A request names its task, and gets only an input of that task while it is unfinished. Leases cannot decide this, because
only one coordinator knows them, and any worker can get any unfinished task by polling. A late worker drops the task without a
failure.

**Feeds.** A model tester of the operator's tools read that any corpus, and the known causes of any builds, were still served. A test confirmed it. A request for a feed now names
its task too. A regeneration gets the feeds of its origin.

**Cost.** The request has changed, so workers and coordinators must be upgraded together.

**Test.** `test_worker_reads_only_the_inputs_of_an_unfinished_task` and `test_worker_reads_only_the_feeds_of_an_unfinished_task` in `tests/cluster/test_access.py`.
