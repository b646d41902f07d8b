# Verdicts took over a second just after a stall

Date: 2027-01-09

**Found by** [the long history check](../decisions/history-check.md), which had missed its failover target in most runs.

**How it showed.** A table of latencies by route, in steps of 0.2 s, put every miss at the *end* of a stall: when a paused coordinator resumed, or a storage outage ended.
Direct queries to healthy coordinators were slow too, no core was idle, and the load's processes fell behind their rate. The earlier guess, other load on the cores, was only a factor.

**Cause.** The requests that had piled up were all served at once, each with its own thread and mostly its own handshake.

| Cause | Fix |
|---|---|
| Every read went to the paused coordinator first, and stayed there after its hedge had been answered. | A client begins with the coordinator that has the fewest overdue requests (`admin/hedging.py`). |
| In a storage outage, every read went to all three coordinators. | A hedge goes only to a coordinator with fewer than 32 requests in flight. After a failure, all are tried. |
| Two seconds of queries waited for a majority. | After 1 s without one, a coordinator refuses the queries that have waited 0.5 s, until 16 are left (`coordinator/shedding.py`). |

Refusing the newest queries instead would refuse some that were sent after the outage. The first version began after 0.5 s, and an independent model tester
showed that an fsync of 700 ms then refused 13% of the queries, which could have been answered within 1 s.

One run each, with seed 1 and unchanged limits, on 6 cores of a shared machine. None had a real violation, a coverage gap or a refusal during a single fault.

| Source | Fixes | Exit code | Failovers above 1 s, of 112 | Worst | Other load on its cores |
|---|---|---|---|---|---|
| ba1e568 | None | 1 | 5 | 1.69 s | Unit tests, for much of the run |
| 7a641ca | The client's | 1 | 1 | 1.21 s | Unit tests at that fault. The next worst, without them, was 0.84 s. |
| 4b08cb9 | All | 0 | 0 | 0.23 s | None of ours |
| c0fcb86 | All, with the threshold of 1 s | 1, for [an error of the checker](../decisions/history-check.md#errors-in-the-tests) | 0 | 0.23 s | CI, toward the end |
| cc699aa | All, with the corrected checker | 0 | 0 | 0.34 s | CI |

The slowest fault of the second run took 0.19 s in the third, and the next one at most 0.17 s. The other load differed, so the table does not isolate each gain.

**Cost.** If a majority takes over 1 s, as on very slow disks, and more than 16 queries wait, some are refused that would have succeeded.

**Tests.** `tests/cluster/test_client_hedging.py` and `test_outage_leaves_a_bounded_backlog_of_queries`.
