# A scenario limit was exceeded without a partition

Date: 2027-01-09

**Found by** a model audit of the journal, and two model testers of the cluster. After an outage of the storage nodes, the workers were spread over
the coordinators, and each of those reserved the whole limit.

**Cause.** A new scheduler waited for the fleet before it repeated a task, but issued units at once.

**Fix.** Units with a scenario limit wait too. The wait of two poll intervals also follows a lost majority, and the poll of a worker that
prefers another coordinator. By then, the workers have returned to the first one that works. Seeds that both issued count once toward the limit.

**Not fixed.** Two coordinators that keep their workers can still reserve the same scenarios. Withdrawing a unit is unsafe, because a third
coordinator may have handed it out. The campaign then runs more scenarios, never fewer.
The log has no order between streams, so choosing one of two concurrent reservations is consensus, which its reads and writes cannot give without waiting for the other scheduler.
Waiting would stop the campaign whenever one coordinator is cut off. [A unit that is saved late](unit-saved-after-settlement.md) also exceeds the limit.

**Cost.** Such a campaign gets no new unit for 2 s after a failover.

**Test.** `tests/cluster/test_task_placement.py`. `test_record_order.py` has the expected failure.
