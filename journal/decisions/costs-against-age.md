# A coordinator's costs against age

Date: 2027-01-10

## The question

At 7df98ba, 1,000 simulated workers of 64 executors were 0 to 13% busy in hour 32, and a year of history was extrapolated to 63 GiB. With [retirement](retirement.md) and
[one regression set](regression-set.md), no cost should depend on age. All workers here are simulated. Every run is a single one, on four cores of a machine with a load average of 80 to 180.

## CPU time of each operation

`benchmarks/fleet_costs.py` at af023b26 runs the real policy, recorder, reducer and gate without I/O, with 1,000 workers that each hold a unit.

| Hour | A unit's result, ms | A pass, ms | A verdict, ms | Encoding a checkpoint, ms | State, MiB | The next release's checks, core-seconds |
|---|---|---|---|---|---|---|
| 1 | 1.22 | 2.51 | 0.33 | 12 | 23 | 893 |
| 8 | 1.30 | 2.71 | 0.35 | 28 | 27 | 893 |
| 32 | 1.38 | 3.00 | 0.36 | 24 | 30 | 893 |
| 72 | 1.23 | 2.40 | 0.33 | 27 | 32 | 893 |

The state grows with the logarithm of the part number, in the seed counters. The rest is flat.

## A year

The history is 27 candidates of 72 hours, each with 11 findings and one frequent bug, and 182,500 checks, of which 5% fail. The real reducer applies 5.8 million records.

| | Result; pass; verdict, ms | Encoding, ms | Loading, ms | State, MiB |
|---|---|---|---|---|
| First attempt | 0.67; 1.66; 0.32 | 1,941 | 3,080 | 981 |
| At 12f462a5, when the machine was about half as fast | 1.49; 3.96; 0.82 | 266 | 604 | 129 |

The first attempt met the target of 2 GiB, but each checkpoint would have stalled the gate for its whole timeout. Three changes followed, which were not measured apart:

- The 16 active candidates kept their seed counters. A closed campaign now compresses them.
- Each analyzed sample left its id and a table of hits. Its id is now its position, which needs no memory, and an analysis without a hit leaves no table.
- Each such analysis also added a cause to the list that every executor holds. A class now adds at most 32 in a row. The simulated analyses add none, so only a test shows this.

Three real coordinators on that checkpoint were ready 2.7 s after they started together on empty directories, with 2.1 to 2.3 CPU seconds and at most 233 MiB each. With 100 workers they took
238 to 307 MiB, and the executors were 99.9% busy. That run had the year's checkpoint on a log of one record, because three copies of the whole log did not fit on the disk.

The release after that year owes 13,101 core-seconds of rechecks and reruns (computed from its tasks). That is 5% of a campaign of 73 core-hours, and grows with the findings.
A verdict still visits each set of builds that has findings or reports, retired or not, so it takes about twice as long after the year.

## Real servers

`cluster_fleet.py --hours H --steps steady --seconds 20 --no-peers`, with 200 gate queries a second. CPU time is divided by the units that ended, so it includes polls and queries.

| Hour | Unrepeated work | Gate p50, p99 on a standby, ms | On the scheduler | Refused | Scheduler: ms for each unit; MiB | Storage node: ms for each unit |
|---|---|---|---|---|---|---|
| 1 | 99.7% | 32, 217 | 90, 318 | 0 | 8.1; 706 | 1.7 |
| 8 | 94.4% | 30, 526 | 321, 1,197 | 0 | 9.2; 848 | 1.8 |
| 32 | 98.5% | 46, 426 | 78, 499 | 0 | 7.8; 737 | 1.5 |
| 72 | 95.7% | 25, 614 | 76, 1,219 | 0 | 10.4; 969 | 2.3 |

After hour 72, a campaign of 20 s on the fixed builds was `clean` after 53 s. Its rechecks took 545 core-seconds and its reruns 346, together 0.15% of its CPU.

**The gate's p99 misses 100 ms here, and hour 8 misses 95%.** The servers were runnable without a core for 25 to 30% of the time, so these runs cannot show the target either way.
While the 1,000 agents connected, the same four cores were saturated by handshakes, and some queries were refused. With one more busy process on those cores, the fleet took a minute to start.

One cause does not depend on the load. In hour 1, the garbage collector paused the coordinators for up to 208 ms of CPU time while workers connected, and for 60 to 142 ms about every 25 s afterward, and
freed almost nothing. That is about 0.4% of the time, so it can reach the p99 together with other delays. It is the first thing to try if quiet cores also miss the target.
