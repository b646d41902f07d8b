# Where a campaign's time goes on a real fleet

Date: 2027-01-10

## The question

The brief's campaign runs on 1,000 machines. On 32 cores, only simulated workers reach that number. They have no compilation, no build
downloads, no network and no real triage, and an earlier run with 100 to 493 real workers had slow coordinators that nobody explained.
So one machine cannot say how long a real campaign takes on a real fleet beside its limit, which phase has the long tail, and what the
workers wait for. That decides what to make faster first.

## The run

**1,000 machines were refused, and 500 were the most available.** They were 493 workers of one core, three storage nodes of two cores,
three coordinators of four, and one client. All were AMD EPYC virtual machines whose speed can differ by a factor of two, with 2 ms round trips
through tunnels that use their cores. The source was a0901964, before the new test of a fix. Each campaign ran once.

The main job is a release and its fix. The *candidate* has three seeded bugs and a duration of 90 s. The *fix* has the correct builds and 120 s,
and must also recheck the candidate's findings and rerun its 21,583 hits. Workers had never seen the builds.
`benchmarks/fleet_timeline.py record` scraped every node each 8 s, and computed the figures.

| | Candidate | Fix |
|---|---|---|
| Verdict | `blocked`: 7 findings (5 unmerged) for 3 bugs | `incomplete` (see below) |
| Unique scenarios | 79,426 | 342,182 |
| **Time, from the upload until no task is left** | **131.7 s** | **308.7 s** |
| **Limit:** the executors' measured computing time, divided by 493 | **32.1 s** | **149.3 s** |
| Time over limit | 4.1 | 2.07 |
| First task and builds downloaded: half of the workers; 90%; the last | 41.9; 59.1; 60.4 s | 22.6; 29.3; 30.4 s |
| First result | 68.7; 93.9; 118.5 s | 33.6; 43.8; 64.9 s |
| Last result | 102.6; 108.8; 131.5 s | 192.6; 199.7; 308.7 s |
| Long tail, from 90% to the last result | 22.8 s | 109.0 s |
| Until 90%: computing | 28.9% (search 26.7, triage 2.2) | 74.2% (search 50.2, reruns 23.9) |
| Until 90%: sending and receiving | 0.8% | 0.7% |
| Until 90%: disk (iowait) | 0.0% | 0.0% |
| Until 90%: waiting for a task | 44.8% | 15.1% |
| Until 90%: compiling the builds and their probed variants | 24.6% | 8.9% |
| Until 90%: waiting for a lease's round trip or an executor's start | 0.9% | 1.1% |
| Status query at the client: median; p99; refused | 20 ms; 107 ms; 0 | 19 ms; 77 ms; 0 |
| Result upload, at the scheduler: median; p99 (bucket bounds) | 100 ms; 200 ms | 50 ms; 100 ms |
| Append at storage node 0: median; p99 (bucket bounds) | 1 ms; 10 ms | 1 ms; 5 ms |
| Scheduler: cores; MiB; mean pass | 0.52; 528; 23 ms | 0.45; 623; 13 ms |

The limit takes the computation as given. It says how well the fleet was used, and not how fast one core could be (docs/performance.md).

## Why the last were last

| Phase | Cause | Evidence |
|---|---|---|
| First task | Waiting for others. The scheduler's slow start issues 64 units, and three more for each one that ends. Each round first waits for its workers to compile. | The median worker had no task for 42 s and 23 s. |
| First result | The same wait, and then compilation | The eight last workers of the candidate had no task for 53 to 57% of that time, and compiled for 23 to 38%. |
| Last result, candidate | More work: one minimization | That worker spent all of its time after the median in it, at 1.01 CPU seconds for each second. |
| Last result, fix | More work: one worker's rerun | It ended 94 s after the next worker, and the fleet was 99.3% idle meanwhile. Its CPU share was 0.95, and the median 0.99. |

No task failed, no worker lost its coordinator, and no slow machine explains a tail. The slow coordinators of the earlier run did not return. That
run had the starved downloads that have since been fixed, but nothing shows that they were its cause.

## What to make faster, in this order

1. **Change the coordination at the start.** Idle workers should compile the builds during the slow start, or get the compiled code from a peer. Every
   worker compiled for 27 s and 18 s on average, and only after its first lease. A campaign of 72 hours hides this, but a pull request's check is all start.
2. **Spread the tail.** One rerun held the verdict for 109 s. A task that outlasts the others should be split, and run in batches on all executors.
3. **Give the machines less to do.** Reruns took half as much CPU as the fix's search, 17,355 of the hits being of one bug. One deduplicated regression set
   removes most of them. After the start, executors compute nearly all the time, so any further gain must come from the cost of a scenario.

Network, disk and the servers limited nothing at this size. Workers of 64 cores, a history, and hours of running are not measured here.

## A second question: correct builds were blocked

The fix ended `incomplete`, for one blocking report: a step of the correct Go client ran out of fuel. That is one in 342,182 scenarios, or 14 core-hours of
search, and the report was not exported before the machines were returned. Finding it again takes more CPU time than the one busy machine has. The second run
needs about 250 cores for ten minutes. It also shows the new test of a fix on a real fleet, with workers of eight cores.

It had 32 workers of eight cores, the source 6dd74c2f, and durations of 100 s and 240 s.

| | Candidate | Fix |
|---|---|---|
| Unique scenarios | 99,958 | 282,131 |
| Time; limit | 132.4 s; 83.2 s | 480 to 530 s; 327.6 s. The recording ended at 480 s with one task left. |
| First task: half of the workers; 90%; the last | 0.5; 4.6; 5.1 s | 21.0 s for all |
| Last result | 111.8; 130.1; 132.2 s | 365.9; 371.1; over 480 s |
| Until 90%: computing; sending; disk | 63.9; 0.3; 0.0% | 88.1; 0.3; 0.0% |
| Until 90%: waiting for a task; compiling | 30.5; 4.1% | 9.4; 1.1% |
| Status query: median; p99 | 16; 42 ms | 13; 28 ms |

Eight executors share one compilation, so its share fell. The tail of the fix was again one task, the regeneration and rerun of one unit's omitted hits.
No worker of the fix got a task for the first 21 s, although the fleet was idle. [idle-start-of-a-campaign.md](../bugs/idle-start-of-a-campaign.md) has the cause. The search around earlier items took 11,634 of the
50,700 CPU seconds of the fix's search, or 23%, where 5% was intended.

The report came back, and its cause is in [fix-behind-a-slow-step.md](../bugs/fix-behind-a-slow-step.md). The fixes of all seven findings and of all other
reports were accepted without a closure.

## The questions that those runs left

The scale study named four things that only real machines can show. The runs above had one zone, no check, no pre-emption, and the design before the regression set.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| What do fsync and round trips between zones cost a pass, the gate and the fleet's use? | On 32 shared cores, the servers were runnable without a core for 25 to 34% of the time, which hides 30 ms. | Six servers in three zones, and two machines for 1,000 simulated workers and the queries |
| What do checks cost when workers compile real builds, and 80% of them are pre-empted? | Processes on one machine share a cache of compiled code, and its cores. | 40 workers of 8 cores, so that a fifth of them is still several |
| How large is the first wave of analyses, and how fast does a corpus spread? | The slow start's window is 64 executors, and grows fourfold in a round. | The same 320 executors |
| Does one agent keep up with 64 executors? | No machine with 64 cores is available. | The agents' CPU time in that run, extrapolated |

Both runs were at 296b4f11, once each, on AMD EPYC virtual machines whose traffic passes through tunnels. Together they took 63 core-hours.

### Zones and fsync

The servers were real, each on a machine of its own, with one storage node and one coordinator in each of three zones. The 1,000 workers of 64 executors were simulated, in hour 72
of a campaign with a frequent bug. Another machine sent 200 gate queries a second, for 15 s to each coordinator.

| Round trip between zones; fsync | Search | Mean pass | Scheduler's cores | Gate p50, p99 on the scheduler | On a standby |
|---|---|---|---|---|---|
| 2 ms; under 1 ms | 100.0% | 27 ms | 0.64 | 21, 104 ms | 20, 66 ms |
| 10 ms; under 1 ms | 100.0% | 64 ms | 0.55 | 44, 74 ms | 69, 558 ms |
| 10 ms; 5 ms | 100.0% | 63 ms | 0.55 | 46, 75 ms | 1,798, 2,826 ms |

A slower pass only serves more polls at once, so the fleet stays busy. The standby's last two figures have another cause.

### The slow coordinator

That standby looked like the unexplained ones of [fleet.md](fleet.md): seconds of latency at half a core, while the other two were fast. Its host was taking its cores away.

| Machine | Steal time, in cores | Gate p50 | p99 |
|---|---|---|---|
| The slow standby, five samples of 4.5 s | 1.7 to 2.1 | 178 to 853 ms | 466 to 1,903 ms |
| The other standby, which sent more bytes | 0.13 | 44 ms | 81 ms |
| A new machine in the slow one's place, with the same state | 0.0 to 0.2 | 30 to 34 ms | 55 to 66 ms |
| That machine half a minute later, with one query at a time | 1.0 to 1.9 | 48 ms | 198 ms |

A coordinator is one thread, and a query takes several turns of its event loop, each of which then waits for the host. The earlier guess, a saturated link, does not fit the second row.
The runs with 100 and 493 workers did not record steal time, so that they had the same cause is an inference from the symptom. A client that fails over had a p99 of 171 ms meanwhile.

### Real workers

Forty workers of eight cores ran in the three zones of the last row. The first campaign had `frequent.patch` and `rare.patch`, and a duration of 75 s.

| Question | Result |
|---|---|
| The first wave | 6 analyses started in the first 10 s, 268 in the next 30, and 397 in all, with a median of 7 s. The fleet was 90% busy from second 30, and 97 to 99% until the close. Two bugs gave 27 findings, 13 of them unmerged. |
| The corpus | A new entry was in every search at most 25 s after its first use, and 49 s after it was found. One unit is left out of that. |
| The tail | That unit ran for 97 s, nearly all in `small_deep`, where the median of 3,833 was 3.6 s. It kept the campaign from settling while the fleet was idle. Not fixed. |
| The agent | 0.016 cores and 93 MiB for 8 executors, so about 0.13 cores for 64 (extrapolated). A machine held up to 8.8 GB with checks, or 1.1 GB for each executor. |
| The next release | It was 99% busy from second 10. A rerun took 0.15 core-seconds, where the study had 0.035: each hit also runs with shadows, and in the roles of the rebuilt client. |

So 100,000 hits cost each later release 4 core-hours, and not one. The blocked campaign itself took 5, so only a long campaign's successor spends a small share on reruns.

Beside the next release, 32 checks each replaced one client with a build that no worker had compiled. Four had a bug. Halfway through the second 16, the scheduler and 32 of the
workers were killed. They returned together after 40 s, with empty caches of builds and compiled code.

| | Before | With the pre-emption |
|---|---|---|
| Verdicts | 14 `passed`, 2 `failed`, all right | The same |
| Seconds to the verdict, budget 60 s | 15 to 37 | 25 to 62 |
| Budget 300 s | 20 to 49 | 43 to 79 |
| Compilation and audits of a passed check, in core-seconds: C; Go | 1 to 7; 18 to 54 | 2 to 28; 19 to 133 |
| Gate p99 for a client that fails over; refused | 59 ms; 0 of 1,355 | 56 ms; 0 of 1,246 |

The survivors were at least 90% busy in every 3 s, and all executors were 94 to 98% busy from 6 s after the return. At 133 core-seconds, 500 builds a day would take 0.8 cores (extrapolated).
