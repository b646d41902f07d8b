# Minimizing a daemon's long hits

Date: 2027-01-10

## Problem

In ten trials on real bugs, the search had 12 to 55% of the CPU in the eight on etcd and NATS. Replays took 29 to 66%, and analyses 6 to 26%.
[Restart cycles and rotations](many-attempts-in-a-run.md) had made a hit 30 to 90 rules long, and the minimizer no longer coped. It took 78 to 116 core-seconds for
four forks of etcd, and left 28, 54, 27 and 5 rules. Both forms were then replayed 100 times, at 2 to 4 seconds for a pair.

Its log showed three causes:

- The goal kept the height. A height of etcd or NATS counts the writes, so no write before the fork was removable.
- Any removal changes the timing of all later rules, and about one attempt in seven kept the fork.
- The first four runs shifted the rules by heights, as for WebAssembly. That had no rule left, since a daemon's late rules start at times and restarts.

## Decision

1. If a run of the hit takes over half a second of work, the minimized form is the finding's only form. Ethereum already did that, by its start-up limit.
   The hit stays in the regression set, and among the scenarios around which the test of a fix searches.
2. Such a form is free to diverge at another height. `forkhunt minimize` keeps the bundle's original, and so its height.
3. Faults go from the end, one at a time. The step cache has nearly all of those runs.
4. The last one, two or three faults are tried alone, with their requests, at the start of a short run, with four seeds each.

All times are CPU seconds of single runs, on a machine with two to three times as many runnable processes as cores. Equal work varied by a factor of two there.

| Hit | Rules | Before: rules, analysis, work of a replay | After |
|---|---|---|---|
| etcd 3.5.4, a rotation | 52 | 27, 106 s, 1.37 + 1.03 | 1, 18 and 34 s, 0.14 |
| etcd 3.5.5, crashes around defragmentations | 37 | 5, 78 s, 1.20 + 0.55 | 3, 69 s, 0.46 |
| etcd 3.5.4, the same | 34 | Not run | 3, 54 s, 0.45 |
| etcd 3.5.4, restart cycles; no window worked | 64 | Not run | 19, 85 s, 0.82 |
| NATS 2.10.21, a rotation | 36 | Not run | 5, 88 s, 0.49 |

A prototype with one seed found a window for 3 of 7 hits. Removing the last faults took 6 to 49% of the rules of all 8, in runs that were mostly cached.

## What failed

- A free height alone changed 54 remaining rules to 36, and 28 to 31. That attempt also removed all rules with one trigger at once, which was no better than halving, and was dropped.
- A window can show another bug than its hit, most likely one that needs no fault. The hit's distance from the window's traced lines was 8 and 43 in two cases in which a model
  judged both to have one bug, so it is no test of that. Such a hit is only rerun on later builds, and its bug needs a second hit to become a finding.

## Stalls behind a hit

Once builds had a hit, the search tested one stall in 50. Old releases of etcd have a hit within minutes, and about one stall in 300 runs, so a halt would take 15,000 runs.
Two such lags of etcd 3.5.4 both turned out to block, after tests of 50 and 166 seconds. The search now tests every third stall until one of its kind blocks. If all lags of NATS,
4% of its runs, were harmless, that would take an estimated quarter of the search.
