# The figures of 0.4.0 and earlier releases

Date: 2027-01-10

The manual gave these figures until 0.5.0, and they were not measured again for that release. All come from AMD EPYC VMs with other tenants. Those without a
commit precede 0.4.0. Parentheses give the range around a median.

## The planted sets

The two rows of E alternated on one idle machine of 32 cores, with `e --jobs 32` and seeds 1 to 3. E was unseen then. With its scoring, a trial took 448 s (406 to 606) on
a890e6a and 336 s (323 to 340) on 0.3.0. The other campaigns ran on 8 to 16 cores. The first five rows got 1.75 to 2 core-hours. Each figure in a cell is one trial.

| Set | Bugs | Saved | Findings | With two bugs | Function in the first three | CPU in triage |
|---|---|---|---|---|---|---|
| **E**, 0.4.0 (a890e6a) | 30 | 26, 24, 26 | 49, 43, 40 | 2, 1, 1 | 24, 21, 25 | 60 to 68% |
| E, 0.3.0 | 30 | 26, 26, 27 | 48, 43, 42 | 1, 2, 1 | 24, 25, 26 | 56 to 69% |
| A | 30 | 30, 29 | 52, 50 | 2, 2 | 26, 23 | 42 to 48% |
| B | 20 | 19 | 52 | 2 | 15 | 55% |
| Seeded | 43 | 42 | 81 | 1 | 38 | 66% |
| C | 30 | 28, 27, 27 | 44, 46, 45 | 1, 0, 1 | 24, 23, 25 | 41 to 51% |
| Tendermint C | 12 | 8, 7, 10 | 18, 22, 17 | 3, 0, 2 | No locations | 23 to 25% |
| The same with `--keep-unpatched` | 12 | 9, 7, 6 | 18, 18, 14 | 2, 3, 1 | 8, 5, 4 | 35 to 46% |
| Half of Hard | 8 | 6 | 10 | 1 | 5 | 19% |
| Tendermint; Tendermint B | 10; 12 | 9; 10 | 21; 24 | 2; 5 | No locations | 24%; 51% |
| 12 draws, in total | 54 | 53 | 102 | 0 | 46 | 11 to 56% |

Findings are counted after merges. One has two bugs if no single bug explains the forms merged into it. Triage includes the
duplicate test. The two Hard bugs that never fork give blocking reports when planted alone.

Campaigns ended 20 to 144 s late on Nerova, and up to 164 s on Tendermint.

## Correct builds

Each campaign followed a short one on a bug set, in the same data directory. Every earlier finding read `fixed`.

| Builds | Campaigns | Core-hours | Large scenarios | Small scenarios | Scripts | Verdict |
|---|---|---|---|---|---|---|
| Nerova | 27 | 53 | 1,297,553 | 3,576,005 | 3,472,662 | All `clean` |
| Tendermint | 4 | 7 | 200,633 | 0 | 528,356 | All `clean` |

## Bugs planted in daemons

Six unseen bugs were planted one at a time, each in a campaign of 280 s; they took 5.2 core-hours together, and ended 74 to 323 s
late. A finding or report counts for a bug if `replay --builds` on the unpatched daemons reads `Fixed`.

| Daemon | Bugs | Fork | Blocking report only | Missed |
|---|---|---|---|---|
| CometBFT 0.38.21 | 3 | 3 | 0 | 0 |
| etcd 3.6.18 | 3 | 1 | 1 | 1 |

## One machine

`python benchmarks/throughput.py --jobs 32 --duration 40s` runs a default campaign on correct builds. A *delivery* is one message
handed to one node of a cluster of 16 to 64. Injected, duplicated and shadowed messages are not counted.

| Thousands of deliveries per core-second, three runs | All CPU, start-up included | The large clusters' part of it |
|---|---|---|
| 32 cores, 40 s: 0.4.0 (a890e6a) | 250 (240 to 276) | 469 (454 to 521) |
| The same, in alternation: 0.3.0 | 215 (195 to 305) | 402 (364 to 577) |
| 8 of 32 busy cores, 270 s | 311 (295 to 329) | 609 (573 to 643) |
| The other 24, with five seeded bugs (`--bugs`) | 168 (153 to 179) | 438 (406 to 479) |

`benchmarks/roofline.py` replays each instance's inputs on the clients alone, which gives the limit: about 2,400.
With an empty cache, `forkhunt simulate` takes 5.4 s (5.2 to 5.5) on 32 cores.

## Large findings

`benchmarks/large_hits.py` uses hits of 2 million events on 64 nodes. For a fork that needs 33 nodes, `minimize` takes
21 core-seconds (21 to 22), locations included. `explain` takes 5.6 (5.4 to 5.7), or 13 before minimization. Four submitted hits
are listed as findings after 46 s (40 to 48) on 32 cores.

## The memory and the replays of daemons

Without the step cache, a run needed this much memory (`benchmarks/daemons.py cost`):

| | 4 nodes | 16 nodes | 64 nodes |
|---|---|---|---|
| CometBFT 0.38 | 273 MiB | 816 MiB | 2.9 GiB |
| etcd | 199 MiB | 477 MiB | Not measured |

With `benchmarks/daemons.py replay`, each 16-node scenario in `benchmarks/scenarios/` has one digest in 100 of 100 replays, and on
four other machines.

## Worker memory

`python benchmarks/worker_memory.py CAMPAIGN --jobs 1 --minutes 125` on correct builds: the executor's ten-minute medians stayed
between 675 and 798 MiB, without a trend. One sample had 1,778 MiB, and the worker replaced that executor, as it does above 1.5 GiB.

## 100 workers under faults

`benchmarks/fleet_load.py` ran one campaign of 780 s on 100 one-core workers, with one frequent bug and 12 hard ones, under 200 queries a second.
After 386 s, the scheduling coordinator, a storage node and 10 workers lost power. Three partitions and three pauses followed.
The history checker found no violation of a promise, and both forms of all 76 findings replayed 100 of 100 times.

| Measure | Result |
|---|---|
| Bugs saved | 10 of 13: eight within 48 s, and the last after 217 s |
| Unmerged findings after 1, 5 and 13 minutes | 20, 41 and 46. The frequent bug has 16, and no single bug explains 9. |
| Scenarios against machines running alone: from 90 s to the first fault; overall | 90%; 81% |
| Gate p99 for a client that fails over: before the faults; during them | 28 ms; 171 ms |

Such a client was refused only while no storage majority was reachable. An [earlier version](../decisions/fleet.md#earlier-campaigns-of-200-s) reached
47% from the start on 493 workers, which received five builds of 100 MB in 34 s.

## 1,000 simulated workers on a busy machine

These ran at 67583c18, 296b4f11 and 446b05b5, and the restarts below at 26a246ba.

The store of 72 hours on 1,000 eight-core workers with one frequent bug has about 27 GB. Its size follows the units, not the hits.

`benchmarks/cluster_fleet.py --hours H --steps steady --seconds 20 --no-peers` runs 1,000 simulated workers of 64 executors against real servers, on a campaign of that age with
a frequent bug. These are single runs, with every process on 11 cores. Tests ran on the machine's other cores. No query was refused, and nearly all
the work was search. While the fleet connects, the gate's p99 is up to 733 ms. Two repeats of hour 1 had 55 and 68 ms on the first choice.

| Hour | Unrepeated work | Gate p99 in ms: clients' first choice; scheduling coordinator | The scheduler's cores |
|---|---|---|---|
| 1 | 98.8% | 2,079; 314 | 0.90 |
| 8 | 100% | 23; 52 | 0.84 |
| 32 | 100% | 36; 74 | 0.85 |
| 72 | 100% | 25; 132 | 0.84 |

With each server on a machine of its own (`--remote`), hour 72 had a p99 of 66 ms on the first choice and 104 ms on the scheduler. With 10 ms between three zones and an fsync of
5 ms, the standbys had 55 to 81 ms and the scheduler 75 ms, and the executors stayed busy. A coordinator whose host takes its cores away (steal time) needs seconds.

With `--releases 27 --checks 182500`, a year of history precedes the campaign, and takes about five minutes to write. `benchmarks/fleet_costs.py` gives the
CPU time of each operation ([plots](../decisions/costs-against-age.md#with-all-hits-kept)).

| | After hour 72 | After the year |
|---|---|---|
| A coordinator's state | 32 MiB | 130 MiB |
| Its process: without workers; with 1,000 | Not measured; 890 MiB | 289 MiB; 1,109 MiB |
| Ready after a restart (`--steps restart`) | Not measured | 7 s |
| [Preparing an upgrade](../../docs/deployment.md#upgrades); ready after it (`--steps upgrade`) | Not measured | 314 s; 3 s |
| The next release's rechecks and reruns (computed) | 4.5 core-hours | 121 core-hours |

The generated year has few units, so a real one takes longer to prepare unless it is pruned. Each campaign with over 100,000 hits also needs one waiver.

## A storage node's restart

`benchmarks/storage_restart.py` kills a node, and waits until it is `ready`. These are medians of three restarts on shared cores ([details](../decisions/segments.md)).

| Log | 0.01 GB | 0.25 GB | 0.75 GB | 2 GB | 2 GB, and empty files for the segments of 2.9 TB |
|---|---|---|---|---|---|
| Seconds | 1.1 | 2.0 | 2.2 | 3.5 | 8.3 |
| CPU seconds | 0.8 | 1.3 | 1.9 | 1.7 | 2.9 |
| Memory in MiB | 60 | 111 | 112 | 112 | 115 |

## Checks on 40 real workers

At 296b4f11, on 40 real workers of eight cores, checks of the bundled clients took 15 to 37 s for a budget of one minute, and 20 to 49 s for five minutes. While 80% of those
workers were pre-empted, none took over 79 s.
