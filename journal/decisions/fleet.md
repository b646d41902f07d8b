# The fleet

Date: 2027-01-08

[docs/performance.md](../../docs/performance.md#a-fleet) has the current figures, and [hit-storage.md](hit-storage.md) the limits on results.
The simulated runs shared a 32-core
machine with other work, at load averages of 10 to 34. Each figure is from one run unless it says otherwise.

## Unit size

A unit pins its corpus and reports at its end, so coverage needs up to two unit durations to spread. Units of 30 million
events would have taken 60 s or more for that, and each round of the slow start lasted 30 s. Units now stop growing at 12
million events, and start at 3 million. This was reasoned, and the old size was not measured with the new benchmark.

The cost is 2.5 times as many records, and a busier scheduler: 0.72 cores at 1,000 simulated workers, against 0.52
before. On 993 real machines, the mean unit took 12.7 s, but the slowest took 30 s. The upper bound there is 65 s, which
misses the target of 60 s. A budget that follows each worker's speed would close the gap. It is not built.

At 5,000 workers that size means 420 units a second, which saturated the scheduler (run 5 below). Beyond 1,000 workers
the limit therefore rises again, and coverage spreads more slowly.

## Connection storms at 5,000 workers

A handshake cost each side about 5 ms of CPU time on the loaded machine. The coordinator's profile was half
`do_handshake` in runs 2 to 4. All agents start within a few seconds, and each row adds to the one above.

| Run | Change | Result |
|---|---|---|
| 1 | None | Collapse: 14,648 failed polls, a coordinator at 3.6 GB, and a refused gate query that ended the run |
| 2 | Accept one connection per iteration of the event loop | Open connections were served, but 956 agents searched after a minute. New connections waited 30 s. |
| 3 | The first poll waits 20 s; at most four build transfers | 2,055 agents after 80 s; the backlog stayed full |
| 4 | Timed-out requests run on, to keep their connections; standby connections | **Worse.** Each retry now opened another connection: 26,000 in all. |
| 5 | At most two connections to each coordinator; no standby probe while polls fail | All 5,000 searched after 160 s, but the scheduler stayed saturated |
| 6 | Larger units beyond 1,000 workers | All 5,000 searched after 72 s, and the scheduler took 0.8 cores. One of three restarted coordinators still needed 62 s. |

Each side sends the CA certificate too, and Python's `ssl` cannot turn that off. OpenSSL releases the interpreter lock
during a handshake, but uvloop calls it on the event loop. Moving it to threads was not tried.

## The corpus on 1,000 real machines

The first campaign on 993 workers collapsed, although 100 real and 1,000 simulated workers had not. Simulated corpus
entries were few and small. Real ones have 7.6 kB, and every new worker reads thousands of them, as base64 in JSON. Those
reads took longer than the hedge delay of 4 s, so workers repeated them on the other coordinators. All three stayed at 100%
of a core and grew to 7 GB, and status queries failed for up to 27 s. The only warning at 100 workers was a peak of
460 MiB, which was noticed and not followed up.

Pages are now compressed (9.4 times on a real corpus), two at a time, and large reads are not hedged. These three
changes were not measured apart. The campaign was restarted on the same machines:

| | Before | After |
|---|---|---|
| Unique scenarios, about 85 s after the start | 156,000 | 1,220,000 |
| Peak memory of a coordinator | 7.7 GiB | 1.2 GiB |

The campaign on 10 workers ran before this change. The first on 100 workers did too, and lost the load generator's output.
Its workers' logs gave 88% of the standalone rate, and the repeat gave 90.5%.

On 993 workers, the executors searched for 97.1% of the time, and a search was 5% slower than standalone. That includes
the benchmark's own hashing of every request. The killed workers ran standalone during and after the campaign, at 29.6 and
29.4 scenarios a second, so the hosts' speed did not drift.

### The first real campaigns

Five bugs, one-core workers, and four-core servers. Steady state is from second 90 to the kills of the scheduling
coordinator, a storage node and 10% of the workers. Efficiency is relative to the engine alone on the same machines.

| Workers | 10 | 100 | 993 |
|---|---|---|---|
| Unique scenarios saved per second, steady state | 278 | 2,612 | 26,710 |
| Efficiency, steady state | 93.7% | 90.5% | 92.3% |
| Efficiency from the start to the kills | 80.3% | 83.2% | 76.2% |
| New coverage in every search, after its first use | 6 s | 13 s | 35 s |
| The same after it was found, an upper bound | 13 s | 25 s | 65 s |
| Gate p50 and p99, steady state | 7.5, 13 ms | 12, 23 ms | 17, 36 ms |
| Gate p99 of a client that uses only one coordinator, the slowest | 18 ms | 38 ms | 64 ms |
| Slowest verdict after the kills; none was refused | 0.07 s | 0.10 s | 0.31 s |
| Survivors' rate, the worst 5 s of the first 30 s after the kills | 86% | 95% | 94% |
| History checker's violations, and `clean` replies | 0 in 15,982 | 0 in 14,423 | 0 in 16,796 |
| Busiest coordinator process, steady state | 0.25 cores | 0.41 cores | 0.79 cores |
| Busiest storage process, steady state | 0.22 cores | 0.25 cores | 0.38 cores |
| Peak memory of a coordinator | 115 MiB | 226 MiB | 1,245 MiB |

On 993 workers, gate p99 was 126 ms in the first 90 s, and 80 ms after the kills. The rarest bug was saved after 42, 18
and 17 s. Five builds of 100 MB reached 97 real workers in 48 s with peers, and 1,000 simulated ones in 686 s without.

## Large builds

| Variant | Agents served per second | Gate p99 meanwhile |
|---|---|---|
| Four transfers at a time, each hashed | 0.65 | 31 to 72 ms |
| Chunks of 2 MiB instead of 256 KiB, and one hash for 10 s of transfers | 0.7 | 124 to 145 ms |

The larger chunks were reverted. Those runs sent each build two to three times. The first guess was hedging, but the bytes
stayed when the hedge delay was raised: the simulated workers' cache forgot each download, so every executor repeated it.
With that fixed, the rate was 1.5 agents a second.
Unlimited transfers were not measured. Workers that serve each other would remove the limit, but need a listening port
on every machine. [start-up.md](start-up.md#builds-between-workers) describes that design.

## Findings per bug

Five bugs gave 16, 36 and 51 findings on 10, 100 and 993 workers. On 993, the first 16 were all saved within 17 s, so
their analyses probably ran at the same time, without knowing each other's triggers. A few findings name Rust or Go for an
unjustified precommit after a stake change, which is the C client's bug. Neither is fixed here.

## Rechecks

Each kept duplicate gave the recheck a new id, which discarded the one in progress. A completion now lists the
reproductions that it ran, and the state is their union, which does not depend on the order of records. A finding with
six later duplicates costs 10.5 million events instead of 42 million (computed). Rechecks took 2.0% of the executors' time
on 10 workers.

## Queries that queue during an outage

In the history with a failover of 3.3 s, the load generator itself stalled: it started between 11 and 109 gate queries in a
second, instead of 60. Every queued query opened a connection. The client now makes two handshakes at a time, and waiting
requests take any connection that becomes free.

**The gain is not shown.** Three alternating runs of six majority outages, each followed at once by a single fault, did not
reproduce the miss. The worst failovers were 0.58, 0.58 and 0.84 s without the limit, and 0.83, 0.72 and 0.83 s with it.

## `--scenarios N` with two schedulers

Not fixed. Two coordinators can each reserve the last scenarios. The one that sees the conflict could withdraw its
units, but a third may have handed them out already, and `clean` must wait for every unit that a worker has. An exact
count needs consensus, which is more than a few extra scenarios are worth.

## `gc.freeze` in the executor

In three alternating runs of the same three units, collections took 2.3, 2.0 and 2.7% of the CPU time without it, and
1.7, 1.8 and 1.7% with it.

## Time to each bug on 10, 100 and 493 workers

One campaign of 200 s at each size, at 031dcd0, d4462ab and 886b0c2. Cells give the seconds until the bug was saved.

| Bug | 10 | 100 | 493 |
|---|---|---|---|
| frequent | 13 | 8 | 18 |
| replay-filter-keeps-failed | 30 | 8 | 22 |
| conflicting-entries-unverified | 41 | 10 | 22 |
| buffered-lock-wrong-height | 74 | 28 | 23 |
| lock-table-full | 80 | 59 | Not saved |
| long-log-record-read-as-corrupt | 101 | 37 | 47 |
| buffered-vote-keeps-power | 130 | 31 | 34 |
| relock-not-logged | 132 | 31 | 35 |
| undo-generation-wraps | Not saved | 55 | 36 |

No size saved `account-table-never-grows`, `signer-index-unchecked`, `snapshot-stakes-skipped` or `vote-height-unchecked`.
493 workers were no faster than 100: the first wave of units queued 1,224 analyses, which took 29% of the executors' time, and the
scheduling coordinator answered in up to 5 s meanwhile. In that run, 1,010 of 10,835 units were repeats.

## A coordinator's memory

With one executor on correct builds, a coordinator grew from 56 to 115 MiB in 79 minutes. Replaying the log under `tracemalloc`
showed that over 90% of the state was the corpus, whose limit is two generations of up to 128 MiB. Two libraries made it worse: the result of
`msgspec.msgpack.encode` keeps 1.5 times its size, and that of `zstandard.compress` keeps the uncompressed size. So the cache
of 1,024 compressed blocks could hold 500 MB.

The state now holds feeds as the blocks that workers download, and record indexes as differences.

| | Before | After |
|---|---|---|
| State after 25 minutes of one executor | 32 MiB | 4.6 MiB |
| The process after 1, 10 and 30 minutes; the search changed in between | 56, 77, 95 MiB | 56, 62, 64 MiB |
| State after 72 hours of 1,000 workers, loaded from its checkpoint | 287 MiB | 74 MiB |
| That checkpoint; its decoding | 82 MiB; 2.1 s | 14 MiB; 0.2 s |
| Its encoding, which blocks the event loop every 13 minutes | 1.3 to 1.6 s | 0.06 to 0.07 s |

The last row was the worst gap of a 72-hour campaign, and no benchmark had shown it: the preloaded checkpoint is rewritten before
the load begins. Encoding in a forked process was considered, and is not needed at this size.

Still growing: about 110 bytes for each audit's id, of which there is at most one a second, and one byte for each unit that omits hits.
The ids make a repeated record harmless in every order, so they cannot be dropped.

Each reader of an evicted block also read it from storage until the first had cached it. They now share one read. The simulated
store's units have no corpus, so only a test covers that.

## The first wave of analyses

On 100 workers at c914a88, the first units gave 422 candidates from 174 runs, which took 2,593 core-seconds. About 1,000 of those were
each executor's preparation for its first analysis. 357 were minimized only to find a known cause, which then joined the
known causes of every later unit. The wave grew with the fleet, because the first cause raised the backlog limit to twice the executors.

- The window of open units counts parts, and each pending candidate takes two from it, down to 8. Those 8 show when the known causes suffice.
- A split runs two analyses until one has ended. Other splits do not wait for it, and no candidate is dropped.

| 100 workers, the same search and triage, one run each | Before | After |
|---|---|---|
| Candidates of the first wave; their core-seconds | 422; 2,593 | 328; 1,701 |
| Share of the first 135 s in analyses; in searches | 31%; 55% | 25%; 57% |
| Scenarios a second in that time | 221 | 196 |
| Bugs saved; seconds to the last | 9; 81 | 9; 77 |

**At this size, no gain in efficiency is shown.** The second run also had the probed builds in its cache, which can explain
half of the saved CPU time. The rule is for larger fleets, where only a test shows that the wave stays below 500 candidates on 4,000 executors.
A window that grows only with units without candidates was rejected on an estimate: it would take 15 s to reopen.

## Repeated units

Coordinators share no leases. A worker whose poll timed out went to the next coordinator, which handed out the first one's
open units, and the first repeated the units of the second. That is the likely cause of the 9% on 493 workers. A busy scheduler now leaves
another's unit alone for five times its nominal duration. On 100 workers, with the power losses and 25 s in which 10 workers used a
second scheduler, 25 of 3,994 units and reruns were repeats. The old code was not measured with that partition.

The first version took a unit's age from the campaign's clock, which stops when all of its units are lost. Analyses and reruns are still
repeated by a second scheduler.

## Campaigns that end late

After a close, analyses can now use every executor. **That did not help.** Campaigns of 60 s with 13 bugs on 8 cores settled 18, 30 and 58 s after
their close before the change, and 36, 40 and 49 s with it. In all six, the tail was a few analyses of 15 to 40 s,
often followed by a confirmation, with 2 to 5 executors busy. Only a shorter analysis, or a search that ends early, would remove it.

## Earlier campaigns of 200 s

`benchmarks/fleet_load.py` ran one campaign of 200 s at each size, with one frequent bug and 12 hard ones. After about 140 s, the
scheduling coordinator, a storage node and 10% of the workers lost power. The history checker found no violation of a promise.

| One-core workers | 10 | 100 | 493 |
|---|---|---|---|
| Bugs saved; seconds to the last | 8; 132 | 9; 59 | 8; 47 |
| Findings listed | 23 | 43 | 54 |
| Scenarios against machines running alone: after the warm-up; from the start | 23%; 16% | 79%; 58% | 71%; 47% |
| Gate p99 in ms, for a client that fails over: at start-up; after the kills | 12; 15 | 19; 24 | 66; 39 |
| The same on the slowest coordinator | 14; 44 | 33; 1,571 | 5,035; 4,560 |
| Seconds until all workers have five builds of 100 MB | 12 | 18 | 34 |

The 5 s on 493 workers were neither reproduced nor explained, because no later run had more than 100.

## 780 s on 100 workers, at 70cd1fb

One run, with 2-core coordinators and 1-core storage nodes. From 386 s on: power loss of the scheduler, a storage node and 10 workers
for 30 s; those two servers and 20 workers cut off for 30 s; pauses of the scheduler (20 s), a storage node (15 s) and 20 workers (30 s);
10 workers cut off from the scheduler for 30 s; and no storage majority for 10 s.

No violation in 157,368 requests, of which 285 were `clean`. The measured workers do not record their hits, so the checks of known
scenarios had no input. All 152 forms replayed on the workers: 20,000 of 20,000. 191 of 13,618 units and reruns were repeats.

| Bug | Seconds until saved | Unmerged findings after 1, 3, 5, 9 and 13 minutes |
|---|---|---|
| replay-filter-keeps-failed | 14 | 1, 1, 1, 1, 1 |
| frequent | 15 | 6, 6, 13, 13, 16 |
| conflicting-entries-unverified | 20 | 1, 1, 2, 2, 2 |
| lock-table-full | 39 | 1, 1, 2, 2, 2 |
| relock-not-logged | 40 | 1, 1, 1, 1, 1 |
| buffered-lock-wrong-height | 41 | 3, 4, 5, 6, 6 |
| buffered-vote-keeps-power | 41 | 1, 3, 5, 6, 6 |
| long-log-record-read-as-corrupt | 48 | 1, 1, 1, 1, 1 |
| undo-generation-wraps | 91 | 0, 1, 2, 2, 2 |
| vote-height-unchecked | 217 | 0, 0, 1, 1, 1 |
| No single bug suffices | | 5, 7, 9, 9, 9 |

`account-table-never-grows`, `signer-index-unchecked` and `snapshot-stakes-skipped` were not saved. In no minute did a merged group
hold two bugs. Labels come from each finding's last form, and do not show which hits were counted under it.

| | From 90 s to the first fault | From the start to it | All 780 s |
|---|---|---|---|
| Scenarios against machines running alone | 89.5% | 79.4% | 81.0% |
| Executors' time in searches; analyses; reruns for the correct builds | 79%; 5%; 10% | 72%; 11%; 8% | 76%; 9%; 5% |

The first row compares with 20 s on each worker after the campaign, and exceeds the share of searches, so it is probably too high.

Gate p99 for a client that fails over was 28 ms at start-up, 24 ms afterward, and 29 ms after the power loss. From the first pause to
the end it was 167 to 186 ms, outside the outage. The restarted coordinator answered 5.2 s after its start.

Still wrong:

- **Unmerged findings grow with time.** Most new ones came in two bursts of samples, after 200 and 600 s. The two earlier campaigns
  on 100 workers had 29 and 30 after 3 minutes, with fewer for the hard bugs.
- **The clients' first coordinator became slow in the tenth minute**, and stayed so: a median of 70 to 171 ms, at half a core. The others
  stayed at 9 to 14 ms. The cause was not found; it can be that machine.
- The duplicate test took 32% of the units' CPU time.
- The long form of the history check ran beside it on 4 cores, with the fake engine. Its time limit ended it after about 180 of
  200 faults, before the audit, so it gave no result.

## The slow coordinator was not reproduced

100 simulated workers of 8 executors ran for 15 minutes on 3 shared cores, with 76 findings, 200 queries a second, a paused storage node
and 10 s without a majority. The clients' first coordinator took 0.31 to 0.34 cores in all seven intervals of 2 minutes. Its gate median
was 8 ms in the first and the last. Half a core is therefore near its normal load, which suggests that it was waiting for something.

One call in ms, on a real campaign's state with copied findings and reports:

| Findings, and as many reports | 22 | 77 | 495 |
|---|---|---|---|
| Gate on fixed builds | 0.04 | 0.06 | 0.14 |
| List of findings on fixed builds, which was the first guess | 0.05 | 0.3 | 2.5 |
| Regrouping after a saved finding | 0.4 | 2 | 11 |
| List of reports, once after each change (`link_reports`) | 1 | 13 | 518 |

The last row is quadratic and **not fixed**, but that run's load listed no reports. A list of findings has 1 kB for each, so that
coordinator sent about 34 Mbit/s at the end, four times what each other one did, and findings rose in the tenth minute. A saturated
link would fit all that. It is untested.

The profile did show work that grows with campaigns, of which that load starts one a second: each poll scanned them, and each pass
sorted them. With 600, `_close_campaigns` and `find_current_keys` had 8% of the scheduler's samples. The state now has an index of open ones.

## Work after the duration

[The earlier conclusion](#campaigns-that-end-late) missed two causes, which a trace of every task showed.

- The clock counts completed work, so it lags during long analyses. One run issued a unit 7.5 s after its planned end. No unit is now
  issued while the running tasks' CPU time covers the rest. Counting that time in the clock was rejected: a lost task would use up the duration.
- The last units drew samples of duplicates, each a full analysis. Skipping those was tried, and reverted: a bug that only such a
  sample shows would get no finding, which is worse than a late end.

Campaigns of 80 s with five bugs on 4 executors, alternately, with both changes together; the first was not timed alone. The duration begins with the first completed unit.

| Seeds 1, 2, 3 | Before | After |
|---|---|---|
| Seconds from the end of the duration to that of the last task | 23, 16, 33 | 9, 8, 16 |
| Units started after the duration | 0, 2, 0 | 0, 0, 0 |
| Seconds of the whole command | 117, 102, 120 | 103, 98, 103 |
| Findings saved, before merging | 13, 10, 9 | 10, 11, 9 |

The rest is 4 to 12 s before the first unit completes, pending triage, and 1 to 5 s after the last task.

## A worker that counted twice

A coordinator lists a worker for five poll intervals after it has moved. The probe of the nodes now counts each name where it polled
last. A notice from the worker to its old coordinator would fail in a partition. The `workers` metric is still each coordinator's own view.
