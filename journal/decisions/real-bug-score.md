# A score for public bugs of released daemons

Date: 2027-01-10

## Problem

`make score` had only planted bugs in stand-in clients. At 7df98ba, a first study ran campaigns of 8 to 10 core-minutes on 8 public
bugs, with one seed, and found 1 (NATS 6888, within 13 scenarios). All 8 reproduced in the simulator once they got the input that
they need:

| Bug | Added by hand | Result |
|---|---|---|
| etcd 14685 | A program that also defragments | 7 hits in 304 scenarios |
| etcd 17780 | That program, and compaction batches of one key | 2 hits in 160 scenarios |
| etcd 18667 | A transaction that reads revision 1 | 3 of 3 runs without faults |
| CometBFT ASA-2024-011 and ASA-2025-003 | A sweep that edits each of 87 message fields | Both in 113 core-seconds; 300 random edits found neither |

That study counted hits, and chose its builds and descriptions for each bug. A score needs neither of those.

## The set

The 16 bugs come from that study, etcd's changelog and its list of robustness findings, and searches of the projects' issues. A bug
had to be a fork, a crash or a lost write, and to have a released fix. Whether forkhunt can find it played no part. The reports
were read as excerpts, and the CometBFT advisories through their fix and the Go vulnerability database.

- The descriptions were written with the set known. In particular, one variant of etcd has a low compaction batch limit, which etcd
  17780 needs. So this set is a tuning set, and says less than bugs that are drawn afterwards.
- hashicorp/raft has none. Its known fork, https://github.com/hashicorp/raft/issues/695, has no released fix, and the fixed reports that
  were found concern liveness.
- ZooKeeper has none, because its recipe uses released jars, and so cannot build the patch that attribution needs.
- The report of NATS 6888 names no cause. The guess was the snapshot that a new metadata leader sends, which 2.10.23 removed.
  Removing only that from 2.10.22 ended the fork, so the set names `monitorCluster`.

## Which builds a trial gets

| Option | Assessment |
|---|---|
| The affected and the fixed release, as in the study | Gives the search the answer: blame and locations can compare with the fix. Every scenario also has a fixed node. |
| Two affected releases | Some bugs are in one release only, such as etcd 14571. |
| **The affected release on every node** | As in the reports. A campaign needs two builds, so `clients build` adds `VERSION-copy`. |

## Telling a bug from the others of its release

| Option | Assessment |
|---|---|
| The form passes on the fixed release | Necessary, but too weak. etcd 3.5.6 fixes two bugs of the set, and NATS 2.10.23 changes most of its Raft code. Another build also misses a narrow window by chance. |
| A log pattern for each bug | Most forks log nothing. |
| **The form passes with the bug's fix alone** | A counterfactual. It needs a patch for each bug, of 1 to 15 lines. |

A patch can change the timing too. So the two runs must have equal events until the last fault, or a sign test over up to 96 other
seeds must show at the 0.5% level that the symptom is rarer. Otherwise the form is `unconfirmed`, and does not count. The form's own seed
is no sample, because it was selected for its result. The test is repeated after each seed, so its real error rate is up to 0.6%.
At the 1% level, that rate was up to 0.8% with 48 seeds, and 1.1% with 96. These are from 20,000 simulated tests for each of several rates of the symptom.

Half of the seeds start faults at fixed delays. Those of the affected build alone counted a patch that only moves another bug's window by 1 ms,
so the patched build must pass at its own delays too. If a fault never starts on the patched build, it has none, and that error remains possible.
The checks below predate both changes.

| Check | Result |
|---|---|
| A written scenario of the bug, for etcd 14382, 14685, 17780 and 18667, and NATS 6888 | Counted |
| The scenario of etcd 18667, with an unrelated patch | `other bug` |
| A scenario of the withheld etcd fork, in the trials of etcd 18667 and 20271 | `other bug` in 6 of 6 |
| A written scenario for etcd 14370, which crashes a single member at its reply | No symptom in 150 seeds. With syncs of 3 ms, the second seed counted. |
| A written scenario for etcd 14571: an outage, authentication, a restart of the others, and a later write | Counted |
| A written scenario for NATS 6459, with a graceful stop at three times within a stream's catch-up | No symptom in 3 seeds |
| A campaign's form of etcd 14685, whose crash starts at one node's candidacy | `unconfirmed` with 48 other seeds. Counted once half of the seeds start faults at their delay after the last request, measured on each build. |

The other 9 patches apply and build, but no scenario has tested them. A wrong one would turn a saved bug into `other bug`.

## Results at 8 core-minutes for each bug

Each trial had one executor and seed 1, on a machine with four times as many runnable processes as cores.

| Search | Forks | Failures | Saved |
|---|---|---|---|
| 7df98ba, descriptions with only `submit` | 1 of 11 | 0 of 5 | NATS 6888, as a finding, at 336 core-seconds |
| 3d1dd1a, with request templates | 1 of 11 | 0 of 5 | etcd 18667, as a `self_disagreement` report, at 108 core-seconds |

This budget measures triage more than the search. All 8 etcd trials on 7df98ba, and 7 on 3d1dd1a, ended with a divergence still in
analysis or confirmation. The few that were examined did not show the trial's bug. On 3d1dd1a, NATS 2.10.22 diverged within 9 scenarios,
and the rest of the budget did not save that. NATS 2.10.21 ran only 4 scenarios on 7df98ba, and 1 on 3d1dd1a. etcd 18667 is in every release before 3.7, so
its reports take time from the trials of other etcd bugs.

| Miss | What it needs, by its report |
|---|---|
| etcd 14382, 14685, 17780; NATS 6888 | Only time: a scenario for the bundled description exists |
| etcd 13766, 14370, 20271 | A race between goroutines, and for two of them a crash within it |
| etcd 14571 | Enabled authentication, which the description then omitted |
| NATS 5939, 6944, 7424 | Several faults during a catch-up |
| NATS 6459 | A graceful stop during a catch-up |
| CometBFT ASA-2024-011, ASA-2025-003 | Edited messages |
| CometBFT ASA-2024-009 | State sync from a lying RPC server |
