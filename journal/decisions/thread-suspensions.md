# Races, by suspending one thread

Date: 2027-01-10

## Problem

A node had one CPU, so Go ran one goroutine at a time. With more, threads still changed only at calls, and only among those that were ready.
Computation takes no simulated time, so no thread was ever slow enough for a timer or a message to overtake it. etcd issue 13766 needs
a periodic commit between two statements of the goroutine that applies entries, and then a crash. Campaigns missed it.

## Options

| Option | Assessment |
|---|---|
| More CPUs alone | Needed, but it adds no window between calls. The Go and C races of the tests occur in 0 of 100 seeds with 1 to 4 CPUs. |
| Priorities, as in PCT | Not built. A low priority delays a thread only while others are ready, which is microseconds. Go's goroutines also change threads, so a thread's priority follows no task. |
| Preemption after a count of instructions | Needs performance counters, and a count means nothing in another release. |
| A seeded location, such as the nth new function | One rule needs no survey, but any other rule changes its meaning, so it cannot be minimized. |
| **A rule that names a function, and suspends a thread there for simulated time** | Chosen. It is PCT's change point with a duration, and an atom like any other. |

Locations come from a survey, which puts a one-shot hook on each function of a few nodes. Coverage could not supply them, since its breakpoints
are shared by all nodes. Without data races only the order of synchronizations matters, so 60% of the locations are next to one.

## No false busy loop

Other threads can wait for the suspended one without blocking. If they all spin, or make 50,000 calls in a step, it resumes early. Both are
functions of the run alone. A loop that counts its iterations has no such point. Go's own runtime gets no suspensions from the search, because its allocator
has such loops.

| Option for a counted loop | Assessment |
|---|---|
| An error that blames no client | The first version. The search's own choice kept a correct daemon from being `clean`. |
| Drop the suspensions at that error | It would also drop a true endless loop that the race causes. |
| Resume the thread, and go on with the run | The count depends on the host, so the run would not replay. |
| **Resume the thread only to see whether the loop ends** | Chosen. If it ends, the run is repeated. If not, it is a `busy loop`, which replays. |

At first only the search repeated the run, without any suspension. The error then still forbade `clean` in the test of a stall, in a rerun and in the
test of a fix. `Simulator.run` now repeats it for every caller. Dropping all suspensions there would let a stored race pass because of an unrelated
lock, so only the awaited ones change, and they last until just before the loop, or half as long. The result has no portable digest, and the search stores the shortened scenario.

A traced run was not repeated at first, because its callback had already got the steps of the failed attempt. The simulator now holds the steps of a scenario
with a suspension until the run has ended. An untraced run before each traced one would have needed no memory, but twice the time.

## What failed

- With 75% of the locations at synchronizations, and half of the rest at entries, the C test's data race was not found in 100 runs. It is now 60% and a third.
- The first version suspended once, chose among the surveys evenly, and crashed a node at most once. Runs of etcd took up to 4 core-seconds, because one long
  scenario got most of them. Now a survey's weight is the inverse of its events, a suspension can repeat, and a restarted node gets new ones.
  These were not measured separately.

## Measurements

The stage alone on etcd 3.5.2, seed 1, without triage, on a loaded machine. A model assigned the hits to issue 13766: each passes with that issue's patch,
and its diverging node crashed at the end of a suspension.

| Version | Runs | Core-seconds | Divergences | Of 13766 |
|---|---|---|---|---|
| First | 60 | 175 | 1 | Not examined |
| Current | 60 | 178 | 6 | 5 |

In the current version's runs, 473 rules gave 532 suspensions.

| The stage alone on a current release | Runs | Result |
|---|---|---|
| etcd 3.7.5 | 60 | One failure, which came from the description: a removed member that notices its closed listener first exits with status 1. `refusal` now matches that. |
| NATS 2.15.3 | 48 | Nothing |
| ZooKeeper 3.9.4 | 12 | Nothing |

| `python -m benchmarks.score real`, seed 1 | Core-seconds | Result |
|---|---|---|
| etcd 13766 | 1,261 | Hit, but not saved. The stage had 106 core-seconds. The budget ended with 6 analyses and 7 confirmations unfinished. |
| etcd 14370 and 20271 | Under 720 | Stopped after 34 and 22 scenarios, while 2 and 11 confirmations used the CPU. No result. |

The stage alone, with seed 2, found neither of those two: no lost write in 180 runs on 3.5.4, and nothing in 240 runs on 3.5.22. Three of the runs on 3.5.4
failed to recover a backend, and one diverged; those were not traced. Issue 14370 needs a single node, and a crash after the reply of a checked write.
Issue 20271 needs a defragmentation during a suspension in the installation of a snapshot. Surveys are only the first scenarios of a series, so few have either.
Taking them from the corpus of new code should help, and was not tried.
