# The cost of triage

Date: 2027-01-10

All times are CPU seconds. Except for the comparison with 7df98ba, each was measured once, on a machine with a load of 40 to 160 on 32 cores.
Equal work varied by about 25% there.

## Profile

Set E ran at 5d5ad08c on 4 executors, and saved 25 of 30 bugs in 1,562 s. Triage took 83%.

| Task | Count | Seconds | Of that |
|---|---|---|---|
| Analysis that gave a new signature | 48 | 260 | 23 were further findings of a known bug. |
| Analysis that ended at a known one | 99 | 465 | |
| Confirmation | 112 | 344 | 232 for starting a process, mostly its imports |
| Minimization of a report | 73 | 181 | |
| Duplicate test | | 46 | 15% of the search's units. Later in a campaign, 55% of it repeats the run to record traces. |

One finding of NATS 2.10.22 took 95 s to analyze, and 350 s for its replays, 38 of them for starting 16 processes. No search ran meanwhile.

**The roofline.** One analysis of 5.4 s and the replays, 2 s, for each of 30 bugs are about 220 s, or 3% of 2 core-hours. Each executor also needs 8 s for its passing
traces, which is 260 s on 32. A daemon's 200 uncached replays take 312 s in that example, and only a faster simulator or shorter forms lower that.

## Each change by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| Fork each confirmation from a process that has only its imports | Start of one task, in set E and then in the demo | 2.1 | 0.6 |
| A brief diagnosis that ends at a known cause | Every fourth analysis of that campaign, repeated: those that ended at a known signature | 53.9 | 49.5 |
| | The same, in the last 30% of the tasks | 35.5 | 22.1 |
| | Those that gave a new signature. 7 s of the increase were a cold cache. | 35.4 | 54.2 |
| No minimization of a report that a known repair removes | Every fourth report | 35.8 | 25.4 |
| Record traces in the first run | The duplicate test in 11 units with all causes known, of 67 s in all | 11.5 | 6.9 |
| A daemon's variant ends at 1.5 times the best form's events, and each smaller cluster gets 4 runs | Analyses of two forks of NATS, with equal forms afterwards | 94.8, 86.0 | 78.8, 51.1 |
| | Four forks of etcd and NATS on 3 nodes, with equal forms | 57.7, 60.3, 29.5, 82.8 | 63.0, 63.8, 29.4, 77.9 |

The bound on samples, 60 and twice the square root of the search's seconds, was not measured. It is set to leave the campaign above unchanged, where 97 samples
followed 305 s of search.

Replays that have taken 600 s more than the search now leave it half of the executors. A share from the first second would double the time to a campaign's first
finding, which decides the verdict.

## Against 7df98ba

`python -m benchmarks.score e --core-hours 0.5 --jobs 32` alternated three times on an otherwise idle machine of 32 cores, with seeds 1 to 3. The new side had all the
changes above, and a bound on samples without the first 60.

| | Saved | Findings | Triage | Confirmation | Core-hours used |
|---|---|---|---|---|---|
| 7df98ba | 20, 21, 21 | 26, 28, 26 | 86, 90, 87% | 13.5, 14.2, 12.3% | 0.78, 0.73, 0.58 |
| New | 18, 20, 20 | 24, 30, 27 | 86, 88, 87% | 9.5, 9.8, 9.6% | 0.66, 0.69, 0.58 |

**That is no gain, and one or two bugs fewer.** The run does not tell these changes from the others since 7df98ba. With 52 s on 32 executors, most analyses run
before any cause is settled, and each executor builds its own passing traces, so the budget was a poor choice. The bound on samples could explain the loss, since
samples found at least two of the bugs in the profile. It got its first 60 for that reason, and the comparison was not repeated.

## What failed

- The first brief analysis restarted the minimizer after its diagnosis. One form then grew from 134 to 3,455 events, in three times the time. The minimizer now pauses.
- The first shortcut for reports accepted any isolated finding. One without an exact intervention has no switches to test, so it took the reports of other bugs.
- The study estimated 220 s for brief analyses. A diagnosis costs about 1 s whether or not it matches, and the costliest hits, those of wrong arithmetic, seldom match before they are minimized.
- Most of a small daemon's minimization is 70 or more runs that all count. Other seeds take a quarter of them, but they removed a rule in both forks of NATS, so they stay.

## The second attempt

**The passing traces are in the machine's cache** (`triage/causes/baseline_cache.py`). On the demo's builds, the first process takes 5.6 s and each later one 0.27 s.
That is 170 s on 32 executors, or 2.4% of 2 core-hours. A trace had kept the inboxes of its whole run. With only its own, the 848 traces take 15 MB instead of 51, and
2 MB compressed. A campaign on a warm cache no longer makes those runs, so it does not keep their divergences for later builds either. The counts of executed sites, 1 s for each
executor, are still computed in each.

The same comparison with 7df98ba, at larger budgets and with the loosened bound on samples:

| Set, core-hours | Version | Saved | Findings | Triage |
|---|---|---|---|---|
| E, 1 | 7df98ba | 25, 23, 26 | 33, 31, 40 | 79, 87, 79% |
| | c2064703, without the cache | 25, 26, 26 | 39, 34, 38 | 78, 78, 67% |
| E, 2 | 7df98ba | 27, 27, 27 | 48, 42, 45 | 66, 63, 61% |
| | 8351644f | 28, 27, 28 | 50, 42, 45 | 49, 54, 49% |
| F, 2 | 7df98ba | 19, 19, 19 | 23, 24, 26 | 49, 40, 41% |
| | 84f8ae80 | 19, 19, 19 | 23, 25, 26 | 32, 30, 29% |

So the loss at 0.5 core-hours did not recur. In the two later trials of F, the duplicate test fell from 13 to 6% of the CPU, the minimization of reports from 5 to 3%, and
confirmation from 4 to 3%. Analysis stayed at 18%. On E it still takes 33 to 34%, against 35 to 39%, so it alone exceeds the target of 25%. The second and third
trial of each set found the passing traces in the cache.

**A tighter cap on samples was rejected.** In the first 931 s of set E on three executors, samples took 278 s, and 43 of their 64 analyses ended at a known signature. But 8 of
the 38 signatures came from a sample. On the hard set, 11 of the first 36 did. A cap that reaches 25% would postpone those beyond the end of the campaign.

## The demo

It took 1,184 task seconds at e00db23f, on three executors. The two versions were not timed in alternation.

| Part | Seconds | What could be saved |
|---|---|---|
| Reruns | 435 | The first campaign kept 4,519 scenarios, and each runs under three bindings and once with shadows. To take the run with shadows for the first binding would save a sixth. That was not built, because it changes the gate's evidence for 6% of the demo. |
| The search, with its duplicate test | 329 | `lift` took 95 s of the first campaign's 270, since it now gets more while a wrong vote has no fork. |
| Rechecks | 169 | 49 s were compilation, which a warm cache lacks. Half of the rest is the minimum search that a first `fixed` needs. |
| Minimizing 43 reports | 132 | Three took 57 s. |
| Analyses, confirmations and audits | 119 | |

**The roofline.** That is 37 s on 32 cores if all of it ran in parallel, and the target is 55 s. But the steps wait for each other: the first analysis (up to 14 s), the last
report's minimization (up to 20 s), one recheck alone (9 s), the other rechecks of findings (up to 16 s), and then the reruns (14 s, and up to 14 s for one batch). This chain alone
exceeds the target. Fewer scenarios or bugs would shorten the demo, but make nothing faster.

## Not tried

- Confirm only the minimized form of a daemon whose original is much longer. That changes what a finding holds.
- Merge the findings of a bug without an exact intervention. One such bug of set E had five signatures, and another had five as well.
