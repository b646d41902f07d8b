# Minimization

Date: 2027-01-08

## Problem

A 64-node run of 2.8 million events takes 3 to 7 s, and still about 1.7 s with almost no rules. Plain ddmin needs 35 to
75 such runs for a late cause and 290 for spread causes, and leaves all 64 nodes. The target is 30 core-seconds, and 20
times less than ddmin: for a late cause, about the price of one run. So the number of candidates matters less than what
each costs.

All times are core-seconds on a loaded machine, where one run varies by a factor of up to 2. Tuning used seeds 1 to 16
and 101 to 103. The figures under "Measurements" use 201 to 205.

## The resulting passes

| | Pass | Candidates |
|---|---|---|
| 1 | Shift | The rules of the last heights, moved to the start of the run |
| 2 | Projections | Only transactions, recent rules, or rules that fired |
| 3 | Class merge | One node, with their stake, for the nodes that the rules treat alike |
| 4 | Rule removal | Chunks of halving size. Large runs resume from checkpoints. |
| 5 | Client replacement | In a fork, the suspect's build on every node |
| 6 | Node removal | Chunks of halving size |
| 7 | Simplification | A default network, plain stakes, simpler payloads and faults |

Passes 3 to 7 repeat until none makes progress.

## What was tried, in order

### 1. Rules first, with checkpoints, then nodes

The first design removed unfired rules, then chunks of rules, then nodes. Checkpoints only help while the early rules
stay the same, and noise at every height breaks that. It also pinned leaders with runs of their own.

### 2. The cluster first

Each projection of the rules is tried on one node per client and outcome, with the stakes merged. Such a run has 9,000 to
16,000 events instead of 2.8 million. On 154 ordinary hits, one run of each design:

| | Rules first | Cluster first |
|---|---|---|
| 89 forks | 110 s, 12,892 runs | 67 s, 14,629 runs |
| 65 execution differences | 14.5 s, 4,880 runs | 8.5 s, 3,670 runs |

Forks took more runs and less time. The long runs then took 4.6 to 5.6 s (late), 7.4 to 8.4 s (spread) and 7.1 to 10.2 s
(schedule) for the whole analysis, against ddmin's 57 to 65, 392 and 62 to 65 s. That met 30 s, but not the ratio.

### 3. Shift a late cause to a low height

A trace of the worst schedule trial showed two costs after the replay. The merge by outcome failed, so one candidate ran
on 64 nodes (1.6 s). Then each small candidate repeated 250 empty heights: 12 to 40 ms, and up to 100 ms with shadows.

Checkpoints for small runs were considered and not built: a change of seed, stakes or genesis invalidates them, and so
does each run with shadows. Instead the last heights move to the start of the run, where even 64 nodes cost 0.1 s.

Minimization alone, old and new alternately, once for each workload:

| Workload | Before | After |
|---|---|---|
| Schedule, 6 seeds | 7.3, 3.6, 3.4, 5.3, 4.1, 6.3 | 2.1, 1.0, 3.2, 1.6, 1.7, 1.6 |
| Late | 0.68 | 0.22 |
| Spread, where the shift fails | 6.3 | 6.3 |

**Wrong guess: that moving the result back only redraws the timing.** With the height's leaders pinned and 4 seeds, 3 of
6 minimal forms failed at the real height, and the full passes ran again: 3.5 to 4.7 s. More seeds would not have helped:
each of the three diverged with 40 of 40 seeds at height 4 and with 0 of 40 at height 256. They did diverge with 10 to 25
of 30 other proposer seeds, so they depend on leaders that are not pinned. Now each attempt also picks another leader for
the previous height, which redraws the rest. Those three took 1.2 to 1.6 s.

### 4. Read leaders from the last run

The shift needs the original's leaders, and asking for them repeated the whole run (3 to 7 s). The simulator now
remembers whose records it holds, and the minimizer reads the leaders at each adoption.

Ordinary hits (median height 4; 1 of 145 high enough to shift) show this change nearly alone. Three simultaneous pairs:

| | Before | After |
|---|---|---|
| 54 forks | 90, 94, 80 | 79, 71, 77 |
| 91 execution differences | 23, 26, 19 | 20, 19, 19 |

Mean atoms, mean nodes and the number of signatures did not change.

## Comparing with ddmin

picire replays its current input in an assertion at every step, which is 22 to 41% of its time. An analysis also starts
with a replay. The benchmark reports both ratios: without those replays on either side, and with them on both.

With them, the late and schedule cases miss 20 times (9.5 and 14.5), because the one replay alone takes more than a
twentieth of ddmin's time. A candidate could store the sides and the fired rules so that the analysis skips it. That was
not built: it changes a stored format and drops a determinism check, to save 1 of the 101 replays that a finding needs.

A first cap of 200 s for ddmin proved only 20.0 to 32.7 times on the spread causes, so that case was repeated with 400 s.
The first run's own times were similar: 4.7 to 7.5 s to minimize, and 9.3 to 13.0 s for the whole analysis.

## Still open

- One ordinary fork of 54 took 28 to 32 s, 40% of their total. No smaller cluster that was tried forked at its height, so
  about 300 runs had 48 nodes. An event budget for payload simplification would cut that, but leaves unsimplified
  payloads in the trigger, and so risks a second finding for one cause. It was not tried.
- Spread causes spend their time removing 1,500 transactions in chunks on 4 nodes, at up to 0.1 s a run. Slicing by the
  accounts that differ would be faster, but needs a new plug-in method.

## Measurements

Each trial is a 64-node run of 2.6 to 2.9 million events that diverges at height 256, with 3,000 atoms of transfers and
faults as noise. Figures are core-seconds: the median and range of five seeds that were not used for tuning, on a shared
32-core AMD EPYC VM with a load average of 10 to 25.

```sh
python benchmarks/minimize.py --seeds 201 202 203 204 205 --ddmin-cap 400 --jobs 5
```

| | Late cause | Causes spread over 205 heights | Schedule-dependent cause |
|---|---|---|---|
| Atoms of the result (of the witness) | 2 (2) | 2 (5) | 2 to 5 (6) |
| Nodes of the result | 2 | 2 | 3 or 4 |
| Peak memory | 740 MiB | 919 MiB | 788 MiB |
| Minimization | 0.27 (0.19–0.47) | 5.8 (5.0–6.6) | 2.0 (0.7–3.7) |
| ddmin without its assertion replays | 39 (36–51) | over 305 | 64 (54–83) |
| **Speedup of minimization** | **147 (108–244)** | **over 53 (46–62)** | **32 (22–90)** |
| Whole analysis: replay, minimization, signature | 6.9 (4.9–9.3) | 11.4 (10.7–14.6) | 7.0 (5.0–8.3) |
| ddmin with its assertion replays | 65 (58–80) | over 400 | 87 (78–115) |
| Speedup of the whole analysis | 9.5 (6.3–12.9) | over 35 (27–38) | 14.5 (12.5–16.1) |

Every result kept its height and its faulty client, did not diverge on clean builds, and had no removable atom. ddmin is
picire with its defaults, and removes atoms only. On the spread causes it was stopped at 400 core-seconds with 81 to 212
atoms left, so those speedups are lower bounds.

One replay of the original takes 3 to 7 core-seconds, and bounds the whole analysis. The 100 replays that confirm a
finding are not included.

Ordinary hits are far cheaper. With all [seeded bugs](../../docs/seeded-bugs.md) but the held-out and native ones in one set of builds, `analyze_hit` took a
median of 0.12 core-seconds on 91 generated execution differences (at most 2.4), and 0.73 on 54 forks. One fork, which
kept its 48 nodes, took about 30; the other results had fewer than 16 nodes.

## One work budget

Three separate limits counted runs, events and injected messages, and none stopped atom removal. Four minimizations of about
1,000 atoms then took 1,600 core-seconds of one campaign, and a looping build was not counted at all. One budget on the work
clock replaced them: 40 times the slowest run, between 15 and 75 seconds. The price is that a minimization which spends it can
leave a removable atom. Every other series of experiments in triage has a work limit too (`triage/budgets.py`).
