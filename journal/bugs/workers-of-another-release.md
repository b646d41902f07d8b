# A worker of an earlier release gave `clean`

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools, with a worker that was down during an upgrade.

**Cause.** Coordinators accepted its results, and stored them as those of the current checks. It did not report a halt that this release blocks on.

**Fix.** Polls and results name their release. A coordinator refuses any other with status 503, so that the worker waits and tries the other coordinators.

**Cost.** A worker that was not upgraded does no work.

**Test.** `tests/cluster/test_worker_releases.py`.
