# The history check

Date: 2027-01-08

## Problem

The cluster's own tests script one fault each, and the models omit the scheduler, the network and time. Neither shows
what clients see when faults overlap with load. The checker was written from the promises and the docs, by a model that
did not write the cluster. It uses only requests, replies and the executors' own record of the units that they ran.

## What is promised, and what checks it

| Promise | Violation | Broken variant |
|---|---|---|
| Builds without a bug are never `blocked` | `false_divergence` | Hand-built history |
| No read or write succeeds with one storage node | `minority_read`, `minority_write` | `acknowledge_at_one_copy` |
| An acknowledged write survives | `lost_write` | `skip_catch_up`, `skip_fsync` |
| A saved finding exports with its builds, with all caches deleted | `lost_finding` | Hand-built history |
| A `ready` node holds every saved record and build, intact | `unverified_ready` | `skip_build_verification` |
| Both forms replay 100 of 100 times | `failed_replay` | Hand-built history |
| The list only grows, one signature is one finding, and `blocked` is final | `shrinking_list`, `unmerged_signature`, `blocked_not_final` | Hand-built histories |
| `clean` waits for every unit, rerun and conclusive recheck | `stale_clean` | `answer_from_cache` |
| No known scenario diverges on `clean` builds | `known_divergence` | `skip_hit_reruns`, `skip_submitted_reruns` |
| No known scenario makes a client of `clean` builds fail, without a waiver | `known_failure` | `ignore_reports` |
| A blocking report forbids `clean` until it is waived | `unwaived_report` | `ignore_reports` |
| A campaign that was stopped early is not `clean` until its own stop is waived | `unwaived_stop` | `ignore_stops` |
| Every later verdict shows a waiver, and a finding keeps its signature | `lost_write`, `changed_signature` | Hand-built histories |
| A repeated unit counts once | `double_count` | Hand-built history |

The history check does not cover full disks, damaged caches, the duration of a frozen fleet, renamed builds, restores,
readers that are limited to a client, the finality of an admin's merge, forks beyond the fault budget, or a stall or deviation that shows only on other builds.

**When a scenario is known.** The promise covers what was acknowledged before the request was sent. A hit or a report
is read from the executor's outcome, so one that the agent drops still counts, and it is known once the cluster has
acknowledged that task's result. The time of the executor's result would be too early: `clean` does not wait for the
running units of other builds. After the run, the checker runs every known scenario on every set of builds that was
ever `clean`, with the simulator alone.

**Corruption.** One fault damages all three disks, each as soon as the previous node reads `ready`, and then deletes
all caches and reads every finding. Reads alone are too weak, because the load uploads builds again and so repairs a
loss. The checker therefore pauses the node at its first `ready`, and compares its files with the saved data. On the
storage of 30283d6, the first such fault found a `ready` node without 7 builds and 328 records.

## Runs

| Run | Faults | Result |
|---|---|---|
| 1. One machine, real engine, seed 1 | 200 | 4 `lost_write`: two coordinators recorded one hedged decision with different times. Worst failover 0.92 s. |
| 2. The same, after that fix | 200 | No violation. Worst failover 0.71 s. Only 2,243 scenarios, against 36,650 in run 1. |
| 3. 14 VMs, real engine | 203 | No violation. Worst failover 9.2 s, and 0.27 s without that one fault. |
| 4. One machine, fake engine, seed 2 | Ended early | A coordinator crashed after a clock jump. |
| 5. Run 4 after that fix | 86, then a timeout | No violation in 22,288 `clean` replies, but no final audit. Failovers of 3.3 and 1.3 s. |
| 6. Run 3 continued, with the fixes for runs 3 and 4 | 21 | No violation. Worst failover 0.32 s. |
| 7. One machine, real engine, seed 1, commit 1e0724c | 200 | No violation. Worst failover 0.34 s. 19 findings in 10,707 scenarios. |
| 8. 14 VMs, real engine, commit 1e0724c | 212 | No violation. Worst failover 0.35 s. 28 findings in 255,908 scenarios. |
| 9. One machine, real engine, 3 workers, commit 76e9d61 | Ended after about 5 minutes | Not checked. The correct builds could never be `clean`: a false `inconclusive`. |
| 10. The same after that fix, 6 workers, commit 5583cd5 | 48, then ended | Not checked. No `clean` reply, and the load's process was saturated. |
| 11. The same, 4 workers, commit d29ec14 | 72, then ended | No violation in 272 `clean` replies. 17,616 reruns, 30 inspected disks, 3,600 replays. Worst failover 4.5 s. |
| 12. One machine, fake engine, seed 2, commit d29ec14 | 200 | No violation in 629 `clean` replies. 56,600 reruns, 43 inspected disks. Worst failover 0.64 s. |

Runs 9 to 12 have the corruption faults and the checks of known scenarios, stops and reports. Other programs kept the
machine's load average between 16 and 73, on 32 cores. The audit of run 11 ran beside its last faults.

Two earlier runs, one local and one on VMs, were interrupted and left no result. The figures at
the end are runs 7 and 8, each run once, by another model that did not write the cluster.

Run 8 used the seeds and schedules of run 3, with 50 kills and pauses of workers instead of 40. It did not replace the
destroyed worker. It does not repeat the overlap behind run 3's 9.2 s: a power loss of all nodes took only 7 s, so the
storage machine was destroyed 10 s after the recovery. The 3.8 s to three copies on its replacement count from the
start of the process. Obtaining that machine and copying the program to it took another 73 s.

Two checks ran beside them. The two bundles of simulator version 1 reproduced in 100 of 100 replays of each form, with
equal digests on the one machine and on two VMs. The native 64-node scenario gave one digest in 4 replays on the
machine that made the builds, in 100 on each of two VMs, and in 25 on each of four more.

## What it found

**A handshake for each request.** It cost the client 7 ms of CPU time. After a power loss, queued and hedged requests
delayed verdicts by up to 22 s. The client now reuses connections.

**A coordinator crash (run 4).** The scheduler chose the waiting workers, and only then expired the silent ones. When a
clock jump expired all of them, the planner divided by zero executors. The order is now reversed. Run 2 had nine clock
jumps and missed it, probably because its workers were never idle. The fake engine is the better test of the control
plane: it gave 57 times as many `clean` replies in less time.

**Catch-up read the log many times (run 3).** A page is shared among the streams, and entries that waited for another
stream were dropped and read again. After 33 coordinator starts, a 47 MB log of 19,000 records took 216 exchanges
where 12 pages would hold it. Each power loss of all nodes took longer than the last: 11, 14, 15, 16, then over 20 s.
The third of three in a row ended just as the schedule destroyed a storage machine, which gave the 9.2 s.

The first guess was the load generator, whose 2,000 threads did saturate the interpreter lock. But an idle coordinator
took as long: 19.4 s from the kill to `ready`. Keeping the waiting entries, up to 128 MiB, made that 4.8 s (one
measurement each). With the same schedule, a power loss of all nodes then took 8 to 9 s, and no verdict during the
destroyed machine took more than 0.33 s.

**A true fix read `inconclusive` (run 9).** On the correct builds, a recheck of one late two-node form of
`transaction-trailing-bytes` found no changed vote, although `replay --builds` called the finding fixed. With the
comparison of commit 76119f5, all three such forms are conclusive.

## Errors in the tests

- **The `skip_catch_up` variant once went unnoticed.** The fault kills the two holders of a write. A surviving
  coordinator that had the reply of one of them completed its read with the third node, and wrote the record back, so
  nothing was lost. With 0.3 s between the kills, the variant escaped in 9 of 20 runs. `old_disk_with_unread_write`
  cuts the other coordinators off until the holders are dead: 0 of 20. `old_disk` stays, for the reads in flight.
- **The proxies shared a process with the load.** After an outage on a busy machine, that process had 5,089 threads, and
  the cluster's traffic waited for its interpreter lock. The proxies now have their own process. That was not enough:
  in run 11 the queries alone took the whole interpreter, and one fault with its read of all findings took 230 s. Its
  failover time therefore includes delays of the load generator. The queries now have three processes of their own.
- **The restore test failed now and then.** A coordinator that first read the last record from the last storage node to
  stop kept that reply, and wrote the record back after the restore. Nothing was lost, so the expected refusal did not
  come. A delay of 1.3 s before the last stop gave 3 failures in 3 runs, while 20 plain runs gave none. All coordinators
  now read the record first: 3 passes in 3 runs with that delay.
- **Run 5's timeout.** A flipped bit in a key of SQLite's index feigned a stream. The checker took its repair target from
  that node while it was starting, and waited for a stream that the node then dropped. All three nodes were ready, and
  the other two held every record. The target now comes from ready peers.
- **The broken gates went unnoticed at a load average of 110.** The load starts campaigns at fixed rates, and the test's own campaigns
  waited behind that backlog: the test took 85 to 103 s with a seventh of a core. A cycle ends silently after 180 s, which is the
  likely failure; it did not recur. These tests now run only their own cycle, in 28 to 31 s, and fail if it is unfinished. The trace
  also showed a fault: the scheduler gave every tie to the oldest campaign, so on one executor two campaigns ran 690 and 0 scenarios.
- **The rerun test counted each hit once.** A result whose reply takes 2 s goes to a second coordinator, and both store its hits.
  A delay of 3 s gave 730 reruns of 700 hits, while CPU contention alone gave no failure. The test now expects one rerun for each submission.
- **`history load` died at SIGTERM, without its audit.** It blocked the signal for `sigwait`, but the resource tracker of the query
  processes unblocks it. No test ran that command. It now has a handler and a test. The first guess was a thread of numpy.
- **Run 4's crash was not recorded.** The checker looked for exited nodes once, and then waited for the dead one.
- **A killed rerun counted as unfinished for ever.** The run at c0fcb86 reported one `stale_clean`. The stored log showed that a worker was killed in batches 0 to 16
  of a chunk, and that batches 0 to 31 passed 150 s before the `clean`. The checker knew a rerun only by its whole input. It now requires a passed run of each of its scenarios.

## Not fixed

- Reruns delay `clean`. In run 10, the correct builds got 1 core-second of reruns in 7 minutes and owed 226 tasks, while
  four `blocked` sets got 462. Builds whose campaign has closed come after all builds with an open one, blocked or not.
  Run 11 had no `clean` reply after its first 3 minutes, so it tests `clean` less than run 7 did with 3,600.
- The search around a blocking report multiplies hits. In run 10, it gave 5,766 of the 6,312 kept hits, against 470
  from campaigns, because most variants of a scenario diverge on builds with the hot bug. Every other set reruns them.
- Each kept duplicate restarts a finding's whole recheck, on every set of builds where it does not reproduce. Run 3 had
  up to 11 rechecks of one finding on the correct builds. Rechecks precede exploration, so run 2's three executors ran
  almost nothing else. A recheck of only the new reproductions needs a change to the stored state.
- The flipped key stays in the index, so that node drops the feigned stream again at each start.
- The hot bug fires in 91 of 300 unsteered scenarios, but in 2 to 7% once the search knows its trigger.

A further local run at 19f7948, after the last changes to triage, had 110 faults (seed 2) and no violation. The worst failover took
0.33 s, the worst repair 7.2 s, and 2,600 replays matched.

## The figures of runs 7 and 8

| Measure | One machine | 14 VMs |
|---|---|---|
| Hardware (AMD EPYC) | 10 of 32 cores, with other load; 3 executors | 2 cores for each server and each of 5 workers; 3 VMs for load and replays |
| Faults | 200 | 212 |
| Of those, power losses of all nodes at once | 6, simulated | 4 |
| Of those, destroyed machines | | 3: a storage node and a coordinator, both replaced, and a worker |
| Requests, and `clean` replies | 109,966 and 3,600 | 243,202 and 8,068 |
| Lost findings or writes, stale `clean`, shrinking lists, unmerged signatures | 0 | 0 |
| Writes acknowledged while at most one storage node was reachable | 0 of 48 | 0 of 68 |
| Slowest verdict of each single fault: p50, p99, worst | 0.02, 0.34, 0.34 s (128 faults) | 0.04, 0.20, 0.35 s (117 faults) |
| Refusals during a single fault | 0 | 0 |
| From a start on a lost disk to three copies, worst | 4.5 s (19 disks) | 3.8 s (23 disks) |
| Replays of both forms of every finding | 3,800 of 3,800 | 16,800 of 16,800, on three VMs that ran no worker |
| Replays of both forms of the bundles in `tests/formats/bundles/simulator-1/` | 400 of 400 | 800 of 800, on two VMs, with the same digests |

## Two runs on the source of fcc3e93

| Measure | One machine | 8 VMs |
|---|---|---|
| Faults | 200 | 12, with a power loss of all servers |
| Requests, and `clean` replies | 187,795 and 447 | 167,254 and 17,430 |
| Violations of a promise | 0 | 0 |
| Scenarios | 98 | 18,319 |
| Failover: p99, worst | 0.55, 2.5 s | 0.35, 0.35 s |
| Matching replays | 1,400 | 2,000 |
| Coverage gaps | Four unfinished release cycles, and no waiver | No disk inspected |

Both exited with 1, for those gaps and a missed target. The local run missed the failover target of 1 s, and a campaign on 16 cores ran beside
it for four minutes. Its workers completed only 98 scenarios, so it says little about reruns. Neither was traced, and the run was not repeated.

## Runs with shares of the fleet

All had the real engine, seed 1, 3 workers and unchanged limits, on 6 cores of a shared 32-core machine. None that was checked had a
violation, or a refusal during a single fault. [fleet-shares.md](../bugs/fleet-shares.md) has the changes between them.

| Source | Faults | Exit code | `clean` replies | Worst failover | Unfinished cycles, or why it was ended |
|---|---|---|---|---|---|
| b9eb912 | 200 | 1 | 0 | 1.25 s | `correct`, `failing`, `hidden`, `stopped` |
| beabade, before a rebase | 200 | 1 | 6,349 | 0.70 s | `hidden` |
| c054a70 | 200 | 1 | 1,507 | 0.73 s | `hidden` |
| 9335c6b, before a rebase | 67 | Ended | | | A false `inconclusive` on the correct builds |
| a8fa588, with a fix for that | 176 | Ended | | | Later campaigns on blocked builds waited for rechecks |
| 4d60ec3, before a rebase | 200 | 1 | 3,247 | 1.88 s | None |
| e6ec9e7 | 200 | 1 | 1,346 | 1.07 s | None |

**The failovers above 1 s come in bursts.** In the first run, all six fell into the seven minutes in which four test processes used the same cores.
In the sixth, all eight fell into 107 s; the other load on its cores was not measured. In both, direct queries to healthy coordinators were slow too, often before the fault
began. That fits a lack of CPU, as do the nine that a model tester saw at a load average of 107. The check alone keeps its 6 cores about 90% busy.
By the code, a delay also feeds itself: after 0.15 s a client asks the next coordinator too, and each request beyond 32 needs a new handshake.
The last run had little other load on its cores, and one of its 112 single faults exceeded 1 s.
[slow-recovery-from-a-stall.md](../bugs/slow-recovery-from-a-stall.md) has the cause, the fix and further runs.

**Later runs leave cycles unfinished again.** None had a violation or a missed target. The last two ran side by side, with a timer around each engine call.

| Source | Cores | Exit code | `clean` replies | Unfinished cycles |
|---|---|---|---|---|
| a764b13 | 8 | 1 | 0 | `correct`, `failing`, `stopped` |
| 091e11e | 7 | 1 | 882 | `failing` |
| de45db7 | 6 | 1 | 1,868 | `failing` |

In the last run, the first `failing` release got its first unit after 769 s, behind its rechecks and reruns, and had new ones until the end.
Each buggy release adds rechecks of up to 25 s to every set of builds. Rechecks took 657 of the 1,039 seconds in which the 3 executors completed
tasks (715 of 996 on 091e11e). For about 3 minutes of the faults, almost no task completes.

**With the changes in [check-backlog.md](../bugs/check-backlog.md).** Each run had 6 cores, and all but the last two ran in pairs. None had a violation or an unfinished cycle.

| Source | Exit code | `clean` replies | Worst failover | Note |
|---|---|---|---|---|
| ab81701, without the changes | 1 | 568 | 1.14 s | Tests shared its cores at idle priority. The second `failing` release began after 498 s. |
| Version 1, on ab81701 | 0 | 8,718 | 0.25 s | That release began after 112 s. |
| Version 2 (b8d7ecd), before a rebase | 0 | 4,648 | 0.40 s | That release began after 211 s. |
| The same | 0 | 6,210 | 0.45 s | After 631 s |
| Version 3, on ed38642 | 0 | 13,201 | 0.61 s | After 173 s |
| The same | 0 | 3,674 | 0.25 s | After 693 s |
| Version 4, on d1e9f97 | 0 | 2,554 | 0.21 s | After 429 s. The test suite shared the cores of both runs. |
| The same | 0 | 1,490 | 0.29 s | After 478 s |
| 6b63828, which has version 4 | 0 | 9,957 | 0.22 s | It ran alone. The cycles ended 4 s after the last fault. |
| e190040 | 0 | 5,343 | 0.21 s | The test suite ran on other cores. |

The first row shows that the old scheduler did not always leave a cycle unfinished. Except in the last two runs and the second runs of versions 2 and 4,
the workers also logged the start and end of each task.

**With the activity index and read tokens (b1666fd0).** One run had 4 cores of a machine with a load of 100 to 145. It exited with 1: no violation in 246,654 requests, 10,290 of them
`clean`, but the cycles `failing` and `hidden` were unfinished, and the worst failover took 99 s. From minute 9 to 17, requests took up to 256 s. That exceeds every socket timeout, so they
waited inside the load's processes. [lock-convoy-in-the-client.md](../bugs/lock-convoy-in-the-client.md) has what is known of the cause.

Two further runs had 7 cores, which a CI run shared, and unchanged limits. Neither had a violation, or a refusal during a single fault.

| Source | Load of the machine | Exit code | Requests | `clean` replies | Worst failover | Unfinished cycles |
|---|---|---|---|---|---|---|
| 858a3f3c | 71 to 97 | 1 | 198,707 | 0 | 0.96 s | `correct`, `failing`, `stopped` ([the cause](../bugs/minimizations-in-a-small-share.md)) |
| 361107f5, with both fixes | 28 to 99; the CI ended after 6 minutes | 0 | 146,163 | 2,148 | 0.79 s | None |

The second run had less load in its second half, so the pair does not isolate the gain of the fixes.

**With segments, exclusion and pruning.** The first workload's limits, timing, faults and seeds are unchanged. Its inspector also reads segments. The second workload (`python -m history retention`) uses the fake
engine and segments of 64 KiB. It adds closures, retirement, revival, pruning, checks, and a kill of one storage node while another is down. Its short form catches a prune that frees evidence, and a gate that ignores retirement.
Each run had three cores of a machine with a load of 55 to 170, which the load generator alone nearly fills. None is a pass.

| Workload | Source | Faults | Requests | Violations | Note |
|---|---|---|---|---|---|
| First | ef9165eb | 81 of 200 | 108,142 | None | Interrupted after 14 minutes, so it had no audit. No reply was `clean`. Requests waited up to 191 s, mostly with the errors of earlier faults, and two count as refusals during a single fault. |
| Second | 9b31f2c5 | 65 of 200 | 92,544 | None | Interrupted, so it had no audit and no reruns. Tests shared its cores. |
| Second | 9e02b85d | 50 of 50 | 43,593 | None | All cycles ran, with 22 prunes, and no single fault gave a refusal. It exited with 1: too few faults, and a worst failover of 2.2 s. |

**The second workload passes.** At 908366b8, with [the corrected checker](../bugs/checker-lacked-inherited-fixes.md), one run on all cores of a machine with a load of 20 to 70 exited with 0. It had 200 faults,
131,212 requests with 18,597 `clean` replies, 70 retirements, 73 prunes, 9 closures and 49 finished checks. The worst failover took 0.25 s, and the worst repair 9.6 s.

**The first workload at 75ef24f3 exited with 1,** beside a CI run and at a load of 50 to 95. It had no violation in 158,391 requests and 200 faults, no gap and no refusal during a single fault.
Its worst failover took 2.0 s, and its p99 1.3 s. Queries that began during a single fault exceeded 0.8 s in two faults, both within two minutes of the start of the CI. Direct queries to healthy
coordinators were then slow too, and took up to 1.2 and 0.5 s just before those faults. That fits a lack of CPU. The run was not repeated on a quiet machine.

**Both workloads pass at 8351644f,** on eight cores that had no other job. [The final check](../checks/tester-promises-final.md#runs) has these runs, and three earlier ones that did not pass.
