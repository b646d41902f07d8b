# Two slow transfers held back a worker's heartbeat

Date: 2027-01-09

**Found by** an independent model review of the design, as a lead from the code.

**Cause.** A worker had two connections to each coordinator, and none was reserved for polls. Two slow results took both, so the poll timed
out, and the worker lost its leases.

**Fix.** Polls have their own connection pool.

**Cost.** One more connection from each worker to its scheduler.

**Test.** `tests/cluster/test_resource_bounds.py`.
