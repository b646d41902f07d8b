# Scheduling: workers prefer one coordinator

Date: 2027-01-08

## Problem

The design gives each coordinator a share of the workers. Triage needs one view, though: a candidate should be analyzed
once, few candidates of one client split at a time, and `--scenarios N` has to add up to N.

## Options

1. Coordinators exchange leases, and own tasks by rendezvous hashing. With three workers on three coordinators, each
   confirmation would land on the machine that found the divergence. Not built.
2. **Chosen:** any coordinator schedules for whoever polls it, and workers poll the first one that works. Nothing is
   elected, and two schedulers at once only repeat work. Builds and corpus are read from any coordinator, and readers
   start at the last one.

Measured with `benchmarks/cluster_fleet.py --agents 1000 --units 300000` (4 simulated executors each, 100,000 findings,
200 gate queries a second, on a shared 32-core AMD EPYC at a load average of 25 to 30): the scheduler took 0.52 cores,
and the fleet completed 96% of its capacity. One scheduler is enough at that size.

## Order of work

Confirmations precede analyses: they are few and short, and nothing is saved without them. One analysis per split runs
at first, one more for each duplicate in a row, and executors that would be idle may add a few. These limits are
guesses, not tuned. With four seeded bugs and 6 executors for 30 s, CPU seconds were: explore 121.5, confirm 25.7,
analyze 19.0, audit 2.7, and 187.2 for all processes, start-up included.

The whole order is confirmations, analyses, rechecks, submitted scenarios, minimizations of reports, audits, reruns and search
units. An audit repeats a scenario on another worker to detect nondeterminism. A unit takes about 3 seconds, or 12 in a large fleet.
None is issued while candidates outnumber executors two to one. [fleet.md](fleet.md#the-first-wave-of-analyses) has the later limits.

Open campaigns take turns by the time of their last unit. One without a unit used to come first, so at one new campaign a second
on an overloaded machine, a campaign of 10 scenarios stayed open for 249 s. Two tests of the history check failed that way. A new
campaign now joins the end of the queue.

## Connection storms

The first run with 1,000 agents collapsed: the coordinator stayed at 100% of a core, and `SSLObject.do_handshake` was by
far the largest entry in its profile. The connect timeout was 2 s, so agents abandoned handshakes faster than the
coordinator finished them, and retried. The fix was several changes, not measured apart: no separate connect timeout,
poll timeouts that grow after a failure, jitter, a long keep-alive, and no session tickets.

With 5,000 agents it collapsed again, although the failed polls had stopped. The cause was the 3 s probe with which
agents return to the first coordinator. With a 30 s probe, the run completed.

That run is not a success yet. Gate p99 was 14.6 ms on an idle coordinator, but 397 ms on the scheduler. Each
coordinator held 1.6 GiB, and the scheduler took 91 s to be ready again after a kill. The fleet completed only 12% of
its capacity from second 100 to 200. The likely cause is slow start, which begins at 64 units and doubles with each round
of 30 s; that was not verified.

## Garbage collection

With 1,000 agents, gate p99 on the scheduler was 396 ms. After raising the collector's thresholds it was 16.7 ms. That is
one run each, on a shared machine, with the longer probe and `asyncio.timeout` also added in between.

## Failures on an overloaded machine

**`answer_from_cache` was not caught.** Its fault waits 30 s for `clean` on a campaign of 10 scenarios. On two executors those became
units of 5, 4 and 1, and each queued for 10 s or more behind the other open campaigns. A limit is now divided by the campaign's share of
the executors, which gives one unit there. On one core with three busy loops, the unchanged test failed 3 of 4 runs before and 0 of 4
after. A slow enough machine can still miss the 30 s.

**The rerun test's first campaign did not settle in 60 s.** The guess was a stall in the unit window or the wait for foreign units. None
was found. The campaign is about 30 dependent tasks, and all nodes share one interpreter lock.

| Busy loops on the test's core, on a shared machine | First campaign, one run each |
|---|---|
| 0 | 0.7 s |
| 30 to 38 | 47 s, on one scheduler, with no repeated task |
| 55 | In its 6th of 13 units after 60 s. The longest gap between events was 8 s. |

In 16 further runs, random sets of nodes were paused for 0.3 to 5.5 s at a time, for 60 s. All had settled within 4.1 s of the last pause,
with exactly 700 scenarios. Starvation is thus the likely cause, but the original failures left no trace.

**The prefetch test was wrong.** It set the initial window to 0 to keep its worker idle. `MIN_UNIT_WINDOW` later gave that worker units,
so the test raced with the first result and needed no prefetch. It now sets both, and also asserts that no task exists.

**The same rerun test could also be too fast.** In its `hedged_result` case, one run stopped the worker before that had sent the second copy,
so the last assertion found no repeated hit. It now waits for that copy.

**A fixed finding read `inconclusive` once,** in `test_new_bug_in_the_same_function_does_not_take_over_a_fixed_finding`. The cause is unknown.
It did not recur in 26 runs with contention or late submissions, or in 45 rechecks with other seeds. The failure could not be traced because
a `blocked` verdict lists no other reason, so a client team could not have traced it either. A finding now has `inconclusive_reasons`.
