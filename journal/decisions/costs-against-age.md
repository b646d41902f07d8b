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

## With all hits kept

Since [hits are kept up to 100,000 for each set](../bugs/dropped-untested-hits.md), a year has 2.7 million. These runs are at 446b05b5, on a machine with a load average above 100.

Writing the year no longer ended in 13 minutes. No cost of the coordinator had grown: the generator polled as one worker of 64 executors, which gets one task and one unit for each 32 hits,
and each candidate reran all earlier hits. With the ranges of a large fleet, it takes 262 CPU seconds and keeps the whole log, of 1.2 million records and 1.5 GB. The ids of the hits
were strings of about 100 bytes, and are now 8 bytes each.

`fleet_costs.py --ages 72 32 8 1 1 8 32 72` gave these means of two runs. One run's times differ from the other's by up to 1.6 times, all in the same direction, so that is the machine.

| Hour | Result, ms | Pass, ms | Verdict, ms | Encoding a checkpoint, ms | State, MiB | The next release's checks, core-hours |
|---|---|---|---|---|---|---|
| 1 | 0.80 | 1.46 | 0.61 | 10 | 24 | 4.5 |
| 8 | 0.71 | 1.24 | 0.52 | 14 | 27 | 4.5 |
| 32 | 0.83 | 1.45 | 0.63 | 18 | 31 | 4.5 |
| 72 | 0.64 | 1.10 | 0.50 | 14 | 32 | 4.5 |

```mermaid
xychart-beta
    title "From the top: a pass, a result and a verdict"
    x-axis "Hour of the campaign" ["1", "8", "32", "72"]
    y-axis "CPU ms" 0 --> 3
    line [1.46, 1.24, 1.45, 1.1]
    line [0.8, 0.71, 0.83, 0.64]
    line [0.61, 0.52, 0.63, 0.5]
```

`fleet_costs.py --histories 0 9 18 27 --hours 72` adds earlier candidates, each with 11 findings, 100,000 hits and 6,760 checks. Each row ran once.

| Candidates | Result, ms | Pass, ms | Verdict, ms | The next release's verdict, ms | Encoding, ms | State, MiB | The next release's checks, core-hours |
|---|---|---|---|---|---|---|---|
| 0 | 1.03 | 1.88 | 0.74 | 0.37 | 19 | 32 | 4.5 |
| 9 | 0.92 | 1.95 | 0.84 | 1.16 | 65 | 63 | 43 |
| 18 | 0.84 | 2.12 | 1.01 | 1.88 | 90 | 97 | 82 |
| 27 | 0.83 | 2.08 | 1.20 | 2.76 | 162 | 130 | 121 |

```mermaid
xychart-beta
    title "From the top at 0: a pass, a result, a verdict, the next release verdict"
    x-axis "Earlier candidates" ["0", "9", "18", "27"]
    y-axis "CPU ms" 0 --> 3
    line [1.88, 1.95, 2.12, 2.08]
    line [1.03, 0.92, 0.84, 0.83]
    line [0.74, 0.84, 1.01, 1.2]
    line [0.37, 1.16, 1.88, 2.76]
```

```mermaid
xychart-beta
    title "The state of a coordinator"
    x-axis "Earlier candidates" ["0", "9", "18", "27"]
    y-axis "MiB" 0 --> 2048
    line [32, 63, 97, 130]
```

**Results and passes are flat. Verdicts, the state and the next release's checks are not:** they follow the evidence, which every later release must pass, and the 200 bytes of each check.
That is 3.6 MiB and 4.3 core-hours for each candidate with a frequent bug. Queries that one read releases now share a verdict, so a backlog of them no longer feeds itself. Its effect on the p99 is not measured.

With real servers on that year and 1,000 simulated workers, the fleet was 99.4% busy beside 70 checks, at a load average of 130 to 190. At over 200, where the scheduler waited for a core 40% of the time,
only 25% was useful work, and [the next release's tasks were quarantined](../bugs/slow-workers-quarantined-tasks.md). That run was not repeated with 1,000 workers.
With 100, the fix of that, and the change of the collector that is described below, the next release was `clean` after 233 s. Its rechecks took 3,821 simulated core-seconds, and its reruns 434,018.

A trace of the scheduler in hour 1 had a flat profile, and collections of the youngest generation of 38 to 94 ms. Python counts allocations minus deallocations, so a steady load collects rarely and late.
Calling `gc.collect(1)` five times a second should shorten those. It was written, and dropped because no quiet machine was there to measure it.

## Collecting young garbage on a timer gains nothing

On a quiet machine of 32 cores, e00db23f alternated three times with a change that calls `gc.collect(1)` every 0.2 s, and a full collection once the heap has grown by half.
Each run had 1,000 simulated workers on 16 cores, and 20 s of queries on each coordinator.

| Gate p99, ms | e00db23f | With the timer |
|---|---|---|
| Hour 1, a standby | 22, 23, 31 | 26, 36, 28 |
| Hour 1, the scheduler | 34, 47, 50 | 75, 136, 49 |
| After the year, a standby | 36, 42, 43 | 35, 37, 39 |

So the change was dropped. The earlier misses in hour 1 came from the machine's load, and not from the collector. The year's runs were cut off at 135 s, because their servers took a minute
to start: the generated store had no segments, so each node began with the migration of an old store. The generator now seals it, and they take 9 s. One of those runs reached the scheduler,
and had a p99 of 314 ms there, while the storage nodes were still sealing. The runs below did not repeat that.

## Final figures

[docs/performance.md](../../docs/performance.md#a-fleet) has those of real servers. The year with 1,000 workers, which had collapsed at a load average of 200, was 100% busy on quiet cores.
All coordinators were ready 3.0 s after their restart in one run, and 18.4 s in the other, at the same CPU time. The second probably had a longer log after its checkpoint, which was not checked.

`fleet_costs.py` at 668ab439 and b7357f06, on quiet cores, gave these means of two runs. In hour 72, all times of one run were about 1.4 times those of the other.

| Hour | Result, ms | Pass, ms | Verdict, ms | State, MiB |
|---|---|---|---|---|
| 1 | 0.80 | 1.35 | 0.58 | 24 |
| 8 | 0.67 | 1.13 | 0.50 | 27 |
| 32 | 0.68 | 1.12 | 0.51 | 30 |
| 72 | 0.79 | 1.33 | 0.61 | 32 |

```mermaid
xychart-beta
    title "From the top: a pass, a result and a verdict"
    x-axis "Hour of the campaign" ["1", "8", "32", "72"]
    y-axis "CPU ms" 0 --> 3
    line [1.35, 1.13, 1.12, 1.33]
    line [0.8, 0.67, 0.68, 0.79]
    line [0.58, 0.5, 0.51, 0.61]
```

With [skipped hits](skipped-hits.md) and `--fixes`, which adds a `clean` release after each candidate, single runs on a busy machine gave the next table. The first two rows are
in hour 1 with 300 workers, on the work tree of that change, and the last is in hour 72 at e39fe466.

| Candidates | The next release's checks, core-hours | Without skipping, at 4.3 for each | Its verdict, ms | State, MiB |
|---|---|---|---|---|
| 0 | 4.4 | 4.5 | 0.4 | 21 |
| 12 | 34.8 | 56 | 2.0 | 64 |
| 27 | 36.3 | 121 | 2.3 | 131 |

The last eight campaigns have not retired, and cost 4.3 core-hours each. An older one costs 0.1. A year without any `clean` release skips nothing, and still took 122 core-hours.

A verdict still grows by 0.1 ms for each candidate. Its profile is flat: a third to test each earlier finding's recheck, a third for the waivers, and the rest for other visits of each origin.
Making it constant needs a cache of the gate's reasons that every kind of record invalidates. A stale entry would be a wrong `clean`, and ten years cost under 30 ms, so it was left.

## Overload

`elastic_fleet.py --steps overload` pauses all coordinators for a part of every 0.2 s.

| Workers | Share of the time | During the overload | Afterwards |
|---|---|---|---|
| 1,000, on quiet cores, twice | 50% for 30 s | 100% busy | 100% busy, and nothing repeated |
| The same | 25% for 30 s | Down to 71% busy, and perhaps still falling | Not measured: both runs reached their time limit first |
| 200, at a load average of 90 to 180 | 4% and 12% of a contended core, for 40 s | No work after 15 s. Polls fail with `no majority of storage nodes answered`. | 90% busy after 5 s in both runs. 0.6 and 0% of the parts were repeated. |

So a deep overload stops all work, and the cluster recovers by itself. The likely cause, which was not profiled, is that heartbeats have a fixed rate and a timeout of 2 s for their read.
Once they use the whole core, every poll fails, and its worker moves to a coordinator that is as slow. A heartbeat interval that follows the event loop's delay should keep some work going.
It would also delay the detection of lost workers, and was not tried.
