# Causes and locations of a daemon's hits

Date: 2027-01-10

## Problem

Without a broken rule, all forks of a daemon had one class. After the first finding, every hit was its ambiguous duplicate, of which
the cheapest one to three were analyzed. So a rare bug behind a frequent one was found only by luck, and no finding had a location.

Three trials of 900 core-seconds at 2882251c, with one executor, showed where the CPU went. These are completed tasks, up to about 500 core-seconds:

| Release | Scenarios | Search, with stall tests | Duplicate test | Minimizing reports | Analysis | Replays |
|---|---|---|---|---|---|---|
| etcd 3.5.5 | 123 | 217 | 28 | 53 | 75 | 116 |
| NATS 2.10.21 | 13 | 181 | 13 | 201 | 105 | 0 |
| NATS 2.10.22 | 17 | 65 | 23 | 0 | 106 | 306 |

A finding costs 300 to 400 core-seconds, of which its 200 replays are two thirds. The test of one stall cost 40 to 230.

## Evidence

A minimization runs 60 to 140 near neighbors of a hit, some failing and some passing. With traced breakpoints they cost about 10% more, and need no
further run. Lines are keyed by file name, function and offset within it, so that two releases share those of unchanged functions.

The options were compared on 24 forks of NATS 2.10.22, seven of them minimized, and 4 of etcd 3.5.5. A model grouped them by their code and by the
patch of NATS issue 6888. The thresholds were tuned on these same hits.

| Option | Result |
|---|---|
| Lines that 80% of the failing runs have, instead of all | More noise: on NATS, the best-separated form matched its own group at 88 to 91% instead of 91 to 93%, and nothing else improved. |
| Every line, weighted by the passing runs that lack it | A restart has over 1,000 lines, so one form of another bug matched hits of 6888 at 70 to 100%. |
| **At most three lines of a function, and the best 300** | One form of 6888 is within 4% of 12 hits, which all pass with its patch, and 15% or more from all others. A second group is 60% or more from every hit outside it. |
| Causes are similar if the lighter one is half covered | The form with only a restart's lines joined 6888's group. Both directions are now needed: three forms of 6888 share 64 to 74%, two of the second group 63 and 77%, and other pairs at most 47% in one direction. |

One minimization ended with no line that most passing runs lacked. That cause was within 4% of 11 hits of at least two bugs. Such a cause now has a
minimum distance, so that its hits stay worth an analysis.

## Scheduling

Only a hit that lacks half of every cause is a candidate. A candidate cannot wait, and four of them stop the search. The others are stored as ambiguous
duplicates, in four classes of distance for each cause. The coordinator analyzes the most distant while triage has under 60% of the CPU.

Once builds have a hit, no stall can change their verdict, so the search tests one in 50 and stores the others for later builds. Before
the first hit, every stall is still tested, because a waiver must see each cause.

The replays of a daemon's finding were two tasks, because their count came from a WebAssembly event's cost. They are now up to 16. That only
shortens the wait: each further process takes several core-seconds to start, which one executor pays for nothing. The gain in wall time was not measured.

A hit with the lines of a stored self-disagreement is counted without the test of up to 12 runs. That test was a quarter of the search of etcd 3.5.
A hit without those lines is still tested, and counted if it disagrees: a wrong description has no specific lines, and must not become a finding.

## Locations

Lines are ranked by the passing runs that lack them. That finds where a failing run differs, which was the deletion of the stream for NATS 6888,
and the check of a compacted revision for etcd 18667. The fixes of both are in callers that run in every scenario, and so are not traced.
Tracing all blocks would not help, since those lines are in the passing runs too. Tiny helpers led most lists, so a function gets a bonus for its size.

Of three saved public bugs, none had its fixed function among the first three locations. The minimized form of etcd 14571 had it third.

Two kinds of evidence now precede the traced lines: the functions in which the minimized scenario suspends a thread, and the build's own lines that a failure cites.
ASA-2025-003 panics in its fixed function, which every run executes.

Tried on the stored runs of four minimizations, without a gain:

| Idea | Result |
|---|---|
| A larger penalty for lines of other nodes, and one for lines that all nodes ran | The first three locations of etcd 14370, 18667 and NATS 6888 were unchanged. Those of 14571 moved to the faulty node, but not to `Recover`. |
| Lines that only the correct nodes ran, for etcd 18667 | The branch that drops the read has no block of its own, so no trace has it. |

The best lines of 14370 and 14571 are those of timers, which run because a failing run lasts longer. A divergence has no time by which they could be excluded.
