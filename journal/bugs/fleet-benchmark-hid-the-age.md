# The fleet benchmark crashed, and hid the cost of age

Date: 2027-01-10

`cluster_fleet.py` crashed on builds without a WebAssembly header. Its preloaded units all had `first_part=0`, on one set of builds, and its checkpoint was written
by hand. So it showed neither [the part counter](part-number-masks.md) nor [the scheduler's scans](../decisions/active-work.md).

The checkpoint is now the real reducer's state after every stored record, and settled campaigns come from the real scheduler. Hour 72 would be 21 million units, so all but the last
2,000 are merged into 100 for each hour, with the real part numbers and totals. The log's size and the index of omitted hits (a byte for each unit) are thus not represented.

## 1,000 simulated workers of 64 executors

`--hours H --steps steady --seconds 20 --no-peers`, once each. The six servers, the workers and 200 queries a second shared four cores of a machine with a load of 70 to 120. Where it was
recorded, a coordinator waited for a core 22 to 37% of the time. The 20 s began 10 s after the start-up or its timeout of 85 s (120 s in hour 1), so some include the ramp. Hour 72 ran with peers, for 30 s.

| Servers | Hour | Busy executors | Standby's gate p50, p99; refused | Scheduler's gate p50, p99; refused |
|---|---|---|---|---|
| 1500ae50 | 1 | 91.5% | 35 ms, 258 ms; none | 1.2 s, 2.3 s; none |
| 1500ae50 | 8 | 80.5% | 54 ms, 623 ms; none | 5 s; 83% |
| 1500ae50 | 32 | 93.2% | 35 ms, 614 ms; none | 2.1 s, 3.3 s; none |
| 1500ae50 | 72 | 97.7% | 28 ms, 242 ms; none | 103 ms, 859 ms; none |
| 7df98ba | 32, 72 | The run was ended after 170 s | All refused, within 45 s of the first tasks | All refused in hour 32; not reached in hour 72 |

The old servers ran with `--units-per-hour 0 --recent-units 600`, because they replay the log. Their hours 1 and 8 were not run. The new figures have no trend with age, but the
machine was too busy to show 95% or a p99 of 100 ms. The scheduler cannot serve 200 queries a second beside this fleet on 0.77 cores; clients ask it last.

With old and new servers, the first task began after about 50 s. The tracker grants downloads in turn, so no worker has all five builds until nearly all have them. That is a guess from the code.
