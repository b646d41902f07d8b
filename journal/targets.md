# Targets and their measured results

Unless a row says otherwise, it ran once, on a 32-core machine with a load average of 60 to 240, so times are upper bounds. Some rows ran on a
work tree or on a commit that was later rebased, and name that commit. Targets that no row lists have not been measured.

## Verdicts, blame and fixes

| Target | Result | Commit | Command |
|---|---|---|---|
| No kept bug is `fixed`, in 200 pairs of releases | 0 of 112 kept bugs, in 259 pairs: 225 WebAssembly, 22 raftkv and 12 through a cluster. The seed was new, and the bugs were not. Outside the benchmark, [some kinds still pass](bugs/partial-fix-behind-a-new-condition.md#what-still-passes), as did 1 of an independent tester's 12. Three small changes of the test followed this run, up to 57af1a60. | 668ab439; dc391649 for raftkv, the cluster and one bug | `python -m benchmarks.releases --seed 31337`, in 11 parts |
| 95% of true fixes of WebAssembly builds need no closure | 84 of 86 (98%): one `weak_evidence`, and one `untested_guard`. Through a cluster, 3 of 3. | The same | The same |
| The daemons' share | raftkv: 3 of 8. That is 3 of 4 fixes alone, and 0 of 4 with another heartbeat. Real fixes, at 5682888f: 0 of 3. etcd 14685 was `weak_evidence` with only its patch and in 3.5.6. NATS 6888 was `blocking_report` with only its patch, for a lag that was not examined. 2.10.23 gave no result. | The same | The same; `replay BUNDLE --minimized --builds CAMPAIGN --jobs 1` |
| No second decision | 0 of 50. A revert of code that the bug's run executes [still needs one](decisions/closures.md#smaller-fixes-and-reverts), unless the bug is located. | The same | The same |
| A daemon goes from `blocked` to `clean` with one closure | Yes, for etcd 3.5.5 to 3.5.6 and for raftkv. A submitted scenario showed each bug, and each campaign had 4 generated scenarios. | 660ec011 | `campaign start`, `campaign submit`, `gate`, `findings close` |
| No test of one fix takes over 30 core-minutes | At most 91 CPU s in the benchmark's single tests, and 207 for etcd. **Not shown for NATS 2.10.23,** which was stopped without a result after 13 core-minutes. The budget is 12 minutes of the work clock, and not of CPU time. | The same; 5682888f | The benchmark; `replay --builds` |
| The fix of raftkv's race, within 5 minutes on 8 cores | `Fixed` in 36 s with 3 jobs at 56594c23, and not repeated. At 5682888f, the fix of another bug in raftkv's restore was `Fixed` in 90 CPU s, and 236 s with 2 jobs at a load of 170. | 56594c23, 5682888f | `replay BUNDLE --minimized --builds fixed.toml --jobs 3` |
| A branch without a fix inherits no closure, and a descendant does | In triples of unmodified NATS and etcd releases, 14 of 14 descendants contain the accepted change, and 0 of 14 ancestors. The comparison was corrected on those NATS releases. [Some kinds of fix](../docs/known-issues.md) escape it. | 5682888f | See [the decision](decisions/closures.md#smaller-fixes-and-reverts) |
| A closed bug that returns blocks | Yes | CI | `pytest tests/cluster/test_closures.py tests/gate/test_fixes.py` |
| No item names only a correct client, in 20 campaigns | 0 of 162 items; 14 name nobody. 7df98ba had 3 of 66 in the first 10 draws. Each campaign had 30 s on 2 executors, at a load of about 190. | 668ab439 | `python -m benchmarks.blame --parallel-campaigns 2` |
| Stored data of earlier releases opens whole | Yes | CI | `pytest tests/cluster/test_stored_waivers.py tests/gate/test_stored_data_directory.py tests/formats` |
| `make demo` passes 20 times in a row | 20 of 20 passed on the source of 57af1a60, in up to 10 loops at once, and then one from a wheel. **They were not repeated** after b949fc3a, which makes the test of an undecided report stricter again. A run takes 22 core-minutes. Before it, 2 of 8 failed at 668ab439 and 5682888f, both for [a broken reversal](bugs/broken-reversal-beside-a-second-culprit.md), and 1 of 18 at e00db23f, for [a shadow's condition](bugs/condition-that-only-a-shadow-reached.md). A survey of 296 items found [one more cause](bugs/report-minimized-into-a-lag-of-the-protocol.md). | 57af1a60 | `forkhunt demo --data-dir D --jobs 4`, or 8 |

## The fleet

| Target | Result | Commit | Command |
|---|---|---|---|
| Where the time goes, at full size | [The tables](decisions/where-the-time-goes.md), on 500 real machines: 4.1 and 2.07 times the limit. Forty real workers of 8 cores in three zones answer the scale study's other questions, that of a 64-core worker only by extrapolation. A slow coordinator recurred, and followed its machine's steal time. | a0901964, 296b4f11 | `benchmarks/fleet_timeline.py record` |
| 1,000 x 64 executors, in hours 1, 8, 32 and 72: 95% useful work, and 70% search | Met with simulated workers, on a quiet machine: 100% is unrepeated search in each of those hours, and after a year, in two runs each. | 668ab439, b7357f06 | `python benchmarks/cluster_fleet.py --hours H --steps steady --seconds 30 --no-peers` |
| The gate's p99 is under 100 ms in those hours | Met with simulated workers, on a quiet machine, without a refusal. The worse of two runs had 23, 72, 21 and 31 ms on a standby, which clients ask first, and 41, 37, 32 and 47 ms on the scheduler. After a year: 47 and 46 ms. In the ten seconds in which all workers connect, it is 75 to 576 ms. Busy machines [missed it](checks/earlier-figures.md#1000-simulated-workers-on-a-busy-machine). | 668ab439, b7357f06 | The same |
| Costs do not grow with age | **Partly met** ([plots](decisions/costs-against-age.md#final-figures)). From hour 1 to 72, a result, a pass and a verdict are flat at 0.7, 1.2 and 0.6 ms. Over 27 candidates, a new release's verdict grows from 0.4 to 2.3 ms, and the state from 32 to 131 MiB. Its reruns level off at 36 core-hours if a `clean` release follows each candidate, and then grow by 0.1 for each. | 668ab439, b7357f06; e39fe466 | `python benchmarks/fleet_costs.py`, also with `--histories 27 --hours 72 --fixes` |
| The next release spends at most 5% of its CPU on earlier items | Met for a campaign of that size: 4.5 core-hours after hour 72 (computed from its tasks), and 122 after 27 candidates without a `clean` release (simulated workers), or 36 with them (computed). That is at most 0.003% of 72 hours on 1,000 x 64 executors. The release after that year was `clean` after 140 s and its waivers. **A campaign under 90 core-hours misses it** after a frequent bug, [by design](decisions/skipped-hits.md#what-it-does-not-change): on 320 real executors, reruns were 28% of the first 13.5 core-hours. | 668ab439, b7357f06; 296b4f11 | `python benchmarks/cluster_fleet.py --hours 72 --releases 27 --checks 182500 --steps steady restart next-release` |
| After 27 candidates and 182,500 checks, a coordinator needs under 2 GiB and 60 s | Met: at most 1,006 MiB with 1,000 simulated workers, and ready after 3 and 18 s from a checkpoint. After an upgrade that changes the checkpoint's version, at 446b05b5: 1.8 to 2.9 s, if `coordinator --prepare` has run beside the old release. That took 314 s for the generated year, whose earlier hours have few units. A real year that is never pruned would take about 60 hours (extrapolated). | 668ab439, b7357f06; 446b05b5 | The same, also with `--steps upgrade` |
| A storage node is ready in 60 s, whatever the log's size | 2.0 to 2.1 s for 2 GB, where 7df98ba takes 33.5 s for 0.75 GB. At 26a246ba, 1.1 s for 0.01 GB, and 8.3 s with empty files for the segments of 2.9 TB. **Not met** by the first start on an old store: 56 to 67 s for 1.5 GB. | 668ab439, b7357f06; 26a246ba; e00db23f | `python benchmarks/storage_restart.py DIR --gigabytes N` |
| The exclusion of a storage node passes the model check | No violation with 1 exclusion and 1 or 2 faults. With 2 exclusions, the search was incomplete after 81.5 million states. | 60cf9395 | `pytest tests/test_model_check.py`; [exclusion.md](decisions/exclusion.md) |
| 80% of 1,000 x 64 executors vanish, and the scheduler is killed | Met with simulated workers, twice: no refusal, survivors 100% busy, and all 90% busy 48 and 53 s after their return. On 40 real workers: no refusal in 1,246, survivors at least 90% busy, and all 94% after 6 s. | 668ab439, b7357f06; 296b4f11 | `python benchmarks/elastic_fleet.py --hours 72 --steps preemption --seconds 20` |
| A check answers within its budget and 60 s at p95, on at most 20% of the fleet | Met twice at 1,000 x 64 simulated executors after 27 releases and 182,500 checks: the budget and 17 s, on 4.6%, with 99.5% of the fleet busy. Met by all 32 checks on 40 real workers, also under pre-emption: the budget and 2 s at most. **A daemon [misses it](decisions/check-against-base.md#on-a-daemon)** on two contended executors: 149 to 669 s for budgets of 15 and 30 s. | 668ab439, b7357f06; 296b4f11; e39fe466 | `python benchmarks/elastic_fleet.py --hours 72 --releases 27 --checks 182500 --steps checks --check-count 40 --burst 30 --seconds 10` |
| An overloaded cluster recovers by itself | Yes, within 5 s, with 200 simulated workers. No work advances during [a deep overload](decisions/costs-against-age.md#overload). With 1,000 workers, half a core for each coordinator costs nothing. With a quarter, the fleet fell to 71%, and its recovery was not measured. | defda46e; 668ab439, b7357f06 | `python benchmarks/elastic_fleet.py --steps overload --overload-share S` |
| Tasks run with 2,000 and 3,500 stored sets of builds | 99.8 and 99.9% busy; gate p99 49 and 57 ms; `/metrics` 0.1 s. The workers were simulated. | 1500ae50 | `python benchmarks/cluster_fleet.py --build-sets N --findings 20 --no-bug --agents 100 --no-peers --seconds 10 --steps steady next-release` |
| The long history check exits with 0 | Exit code 0 on eight reserved cores: no violation in 136,289 requests and 200 faults, and a worst failover of 0.23 s. On four cores, or beside a CI run, it has missed the failover time of 1 s ([this round's last runs](checks/tester-promises-final.md#runs), [earlier ones](decisions/history-check.md)). The short form once failed at 9e02b85d, because a storage node exited without a log line under a wrong clock. The cause is unknown, and 420 further changes of the clock did not repeat it. | 8351644f | CONTRIBUTING.md, "The history check" |
| Its second workload, with checks, closures, retirement and pruning, exits with 0 | Exit code 0 on the same cores: no violation in 120,892 requests and 200 faults, and a worst failover of 0.24 s. A run at 668ab439 was aborted by [an error of the test](bugs/history-check-waited-for-a-pruned-build.md). | 8351644f | `python -m history retention DIR` |
| The final independent check finds no broken promise | None in 31,696 requests and 63 faults, with real builds, events, webhooks, checks, a closure and prunes. Earlier runs found two bugs that cost no evidence, and both were fixed. **1 of 14 kept bugs still read `fixed`,** which is a known issue; 5 of 12 did at e00db23f. Only that one ran again on this commit. | ed340da2 | Scripts outside the repository: [the check](checks/tester-promises-final.md) |

## Real bugs

| Target | Result | Commit | Command |
|---|---|---|---|
| 80% of the set `real`, in 2 core-hours each | **Missed, and not measured at that budget or with three seeds.** Ten of the 16 bugs had one trial with seed 1, and 6 were saved: 3 forks and 3 failures. The other four were stopped at 362 to 1,622 core-seconds, and 1950495f had saved two of those. [docs/benchmarks.md](../docs/benchmarks.md#real-bugs) has each trial. With 8 core-minutes each, 7df98ba saves 1 of 16. | 92b6e04e | `python -m benchmarks.score real --bugs NAME --jobs 1` |
| Half of 6 unseen bugs, in 2 core-hours each | **Missed:** 0 of 6, in 0.68 to 0.85 core-hours each. The attribution of both ZooKeeper trials did not end ([the check](checks/real-bug-trials.md)). | e00db23f | `python -m benchmarks.score real-unseen --bugs NAME --jobs 1` |
| Coverage halves the median time to a bug | **Missed:** for three etcd bugs and two seeds of 360 core-seconds, 3 first hits with coverage, and 4 without, which were no later | 56dfddfa | `python -m benchmarks.first_hits --search feedback.coverage=false` |
| The fixed function is among the first three locations, for half | **Missed:** 1 of 6, by a backtrace | 92b6e04e | `python -m benchmarks.score real` |
| Edited messages find both CometBFT advisories | Saved at 846 and 364 core-seconds, with 100 of 100 replays. The stage alone reported nothing in 420 runs of CometBFT 0.40.1. | 3083a9a4 | `python -m benchmarks.score real --bugs cometbft-asa-2024-011 cometbft-asa-2025-003 --jobs 2 --core-hours 0.6` |
| Suspensions find races | A Go and a C fixture: found and minimized, and 0 of 100 seeds without. etcd 13766 was saved at 942 core-seconds. 20271 was never hit. | 606feb2f, 1950495f | `pytest tests/native/test_thread_suspensions.py`; `python -m benchmarks.score real --bugs etcd-13766` |
| Ordinary campaigns with request templates, on etcd 3.5.4 and 3.5.5 | Pull 14685 and issue 18667 with both seeds, and issue 14370 with one, in about 15 core-minutes. Issue 17780 was missed. The hits are model-labelled, and not scored. | 21c06f5e to a4071ca2 | `forkhunt run` on the bundled description |
| No report of the latest releases comes from the simulator | CometBFT 0.40.1: 3 false reports in 2,182 core-seconds, and none in 1,861 after their fix. NATS 2.15.3: 2 lags in 2,451, which its log attributes to the software. Neither campaign is `clean` ([the check](checks/tester-daemons.md)). | 804ca638, fdb9ecb8 | `forkhunt run CAMPAIGN --duration 11m --jobs 3` |
| 20 core-hours on the latest releases, all traced | **Not met:** 400 core-seconds of the search alone for each of four daemons. etcd 3.7.5: 3 forks, all the withheld one, and a stall from etcd issue 22442. NATS 2.15.3: 2 lags, one of them [only partly traced](checks/latest-daemon-releases.md), and a stall at the start, in which servers keep closing duplicate routes. CometBFT 0.40.1: 2 failures to open a database, which the real executable has too. hashicorp/raft 1.8.0: nothing. | Just before e386207a | `python -m benchmarks.first_hits --set DIRECTORY` |
| Coverage leaves digests unchanged | Equal for etcd, and for Go, Rust and C programs | a0901964 | `pytest tests/native/test_native_coverage.py`; [breakpoints.md](decisions/breakpoints.md) |
| No false `busy loop` with `GOMAXPROCS=4` | 0 of 20 etcd runs; 7df98ba has 5 | 63a2cc42 | [spin-loops.md](decisions/spin-loops.md) |

## The speed of daemons

Each row is the median and range of three alternating runs on one core, against 7df98ba. The commands are those of `benchmarks/daemon_speed.py`.

| Target | Result | Commit | Command |
|---|---|---|---|
| A search takes 3 times less CPU | **Missed:** CometBFT 1.37 (1.08 to 1.67), etcd 1.55 (1.42 to 1.66). [The roofline](decisions/daemon-profile.md) leaves at most 2.7 more to a free supervisor. | 84f8ae80 | `record`, then `replay` |
| A branch at height 50 takes 6 times less | **Missed:** 5.37 (5.28 to 8.34) | 84f8ae80 | `branch --heights 50` |
| 16 CometBFT nodes take half of the CPU of the bare host | **Missed:** 0.61 (0.59 to 0.73) on the loaded host, and an estimated 0.85 on a quiet one | 7e561aae | `plain --nodes 16` |
| 64 nodes take 3 times less | **Missed:** 2.25 (2.21 to 2.57) | 84f8ae80 | `plain --nodes 64` |
| Minimizing takes 2 times less | **Missed:** 1.97 (1.11 to 2.62) over seven forks, with one alternation each | Just before 7e561aae | `minimize` |
| Cached and uncached runs are equal | Yes | CI | `pytest tests/daemons/test_step_cache.py tests/native/test_cached_hooks.py` |

## The cost of triage

[cost-of-triage.md](decisions/cost-of-triage.md) has the profile and each change's gain.

| Target | Result | Commit | Command |
|---|---|---|---|
| Triage takes 25% of 2 core-hours on set E | **Missed:** 49, 54 and 49%, against 66, 63 and 61% at 7df98ba, in three alternating runs on 32 idle cores | 8351644f | `python -m benchmarks.score e --jobs 32 --seeds N` |
| Set E: 29 of 30 saved, with 1.3 findings each | **Missed** in those runs: 28, 27 and 28, with 1.56 to 1.79 findings each. 7df98ba saved 27, 27 and 27, with 1.56 to 1.78. | The same | The same |
| `make demo` takes half the time of 7df98ba | **Missed:** 95 s (91 to 98) against 110 (99 to 113), in three alternating runs on 32 idle cores at 42ce52ed. On 3 cores its tasks took 1,184 s, of which reruns had 435. [Its chain of dependent tasks](decisions/cost-of-triage.md#the-demo) alone exceeds the target. | e00db23f | `make demo` |
| A daemon's analysis takes less CPU | 1.2 and 1.7 times less for two forks of NATS, and no less for four other forks, against this round's earlier commits | Just before 6f0bd66c | A script around `LocalEngine.analyze` |
| Replays never starve the search | Beyond their first 10 core-minutes, the search gets half of the CPU | CI | `pytest tests/cluster/test_confirmation_tasks.py` |

## The depth of the search

| Target | Result | Commit | Command |
|---|---|---|---|
| Counts beyond the generators' limits are reached | With a comparison: 36 of 60 trials of 55 core-seconds, against 2. **Not shown** for a count that wraps: 0 of 36. | 8eb6bad1 | `benchmarks/bugs_alone.py --patches benchmarks/patches/counters/*` ([details](decisions/counter-solver.md)) |
| More for `lift` | 58 of 96 trials fork in 60 core-seconds, against 43 | 6b924b0e, before its rebase | The same, with `--strategies no-counters` |
| A new set of 20, reported once and untuned | Set F: 19, 19 and 19 saved, with 1.2 to 1.4 findings each and 29 to 32% in triage. 7df98ba saved the same 19, with 1.2 to 1.4 findings and 40 to 49%. The runs alternated on 32 idle cores. Unsaved hits were not labelled. | 84f8ae80 | `python -m benchmarks.score f --jobs 32 --seeds N` |
| A campaign of 16 core-hours on the hard bugs | **Only 12.6 core-hours**, on a loaded machine: 13 of 16 saved, 12 of them within 11 core-minutes. Two more have blocking reports. | e00db23f | [long-hard-campaign.md](checks/long-hard-campaign.md) |
| 1,000,000 deliveries for each core-second of the large clusters | **Missed:** 472,000 (463,000 to 473,000) on 32 idle cores, and 465,000 (407,000 to 491,000) at 7df98ba, in three alternating runs. The command took 57 to 59 s against 55 to 58, since [its last units](decisions/last-units.md) start no long loop. | 668ab439 | `benchmarks/throughput.py --jobs 32 --duration 40s`; [one-core-speed.md](decisions/one-core-speed.md#the-roofline-of-a-million-deliveries) |

## After a finding

| Target | Result | Commit | Command |
|---|---|---|---|
| An exported test fails on the faulty build, and passes on the correct one | For 10 of 10 seeded bugs | See [the decision](decisions/from-an-image-to-a-debugger.md) | `forkhunt regression-test export`, then `run` |
| A tester goes from two images to `blocked`, the commit, a breakpoint, a regression test and `clean`, with only the docs | Yes. The one bug gave five findings, and four of them needed a closure after the exact fix ([the check](checks/tester-manual.md)). | e00db23f | The commands of the manual, on raftkv |
| From a bundle to the commit among 30, in at most 5 minutes | raftkv, on 4 shared cores: 194 s for a bug in one variant of ten, of which 17 s compiled ([the check](checks/tester-manual.md)). Another bug took 60 s ([the earlier check](checks/tester-workflow.md)). | e00db23f, d5a97a72 | `forkhunt bisect` |
| The manual's commands work as written | **The installation for a deployment failed,** and is fixed. Step 5 of the daemon guide ended `incomplete` where it promised `clean`, and is corrected. The others that were run worked. [The check](checks/tester-manual.md#the-other-pages) lists those that were skipped. | e00db23f, 6bd3bce7 | The commands of the manual |
| Progress within 5 s, and times on a small and a large input | A line every 3 s in the first minute, and later after 5% of the elapsed time. `findings list --json` of 100,000 findings was silent for 6.4 s, and was not measured after its fix. With a budget of 10 s at e39fe466, `check` took 40 s, and 149 s for a build of 500 MB ([the decision](decisions/progress.md)) | 65ef9feb to 79f3893a | `python benchmarks/commands.py` |
| Webhooks deliver at least once across a failover | Yes, with the scheduler and the sender killed during a delivery, in 10 of 10 runs | f77fe918 | `pytest tests/cluster/test_webhooks.py` |
| What `clean` is worth does not slow the gate | 0.1 ms of CPU for a query with 60,000 changed functions, after 204 ms for the first. No p99 was measured under a fleet's load. | f7e238a2 | [The decision](decisions/worth-of-a-verdict.md) |
| Each reason for `incomplete` has an owner, and an action that works | Yes, in 25 browser cases for the 17 codes | CI | `pytest tests/web/test_next_steps.py` |
| F4 and F6 to F11 of the users' trial | [Fixed](decisions/owners-and-next-steps.md#the-faults-of-the-trial). An invalid access is described on the second line of its report. | 33abec15 | The trial's two release candidates |

## Ethereum

| Target | Result | Commit | Command |
|---|---|---|---|
| Both clients propose finalized blocks, and recover from crashes | Yes, on 4 nodes: 209 core-seconds, 4.5 GiB | 6793849b | `forkhunt simulate`, with the faults of docs/ethereum.md |
| 16 nodes with 1,200 validators, and 64 nodes, finalize with equal digests twice | Met: 355 and 320 core-seconds with 2.7 GiB. The 64 nodes had 128 validators: 731 and 683 core-seconds with 5.9 GiB. | About a778284c | A script around `Simulator.run` |
| A 16-node scenario takes at most 100 core-seconds | **Narrowly missed:** 99.9 and 113 with a shared start-up, and 103 and 120 without, at a load average of 50 to 150. It was 162 and 170. | Just before 0d0cf9c6 | `benchmarks/ethereum_costs.py` |
| A 4-node minimization takes at most 4 minutes | Met for reports: 57 to 134 core-seconds. **Missed for a divergence of 3 nodes:** 296 with its analysis, and 269 for one of its violations, at a load average of 90 to 220. | 03fa00af, aecee710, 3430219e | `forkhunt run`, `campaign submit` |
| 8 of 10 unseen bugs are saved with the right client, in 2 core-hours each | **Missed: 4 of 10, with 0.14 to 0.67 core-hours each.** A fifth gave a blocking lag that named both clients; a later check names the right one ([the check](checks/ethereum-unseen.md)). | e00db23f | The trials of `python -m benchmarks.score ethereum-unseen`, stopped early |
| Each of them reads `fixed`, or can be closed | **Not measured on that set.** Its reports' scenarios pass on the unpatched builds. Another bug of Prysm was `inconclusive`, and `clean` after a closure. [That cause](bugs/ethereum-fix-was-inconclusive.md) is fixed, but no whole test ran since. | aecee710 | The commands of docs/ethereum.md, with `--scenarios 4` |
| A finding replays 100 of 100 times | Met. A submitted divergence became a finding that named Lodestar, after 100 replays in 2,660 core-seconds, and the verdict was `blocked`. | 3430219e | `forkhunt campaign submit ID tests/ethereum/split.toml`, on `low-justification-threshold` |
| 300 unpatched scenarios give no report from the simulator | **Missed:** 183 ran, without a verdict. They had no divergence, violation or failure, and one lag that was traced to Prysm ([the check](checks/ethereum-unpatched.md)). On later source, 7 more and one with an edit of gossip had no report. That campaign was stopped, which was the only reason for its `incomplete`. | 03fa00af, a5ff83d5 | `forkhunt run --scenarios 300`, and `--scenarios 20` |
| An executor starts no scenario that its memory cannot hold, and such a campaign says so | Met. Both give the sizes; the verdict did so only with `--details` or `--json` before caac5243. | caac5243 | `FORKHUNT_MEMORY_MIB=1000 forkhunt run`; `pytest tests/native/test_memory_admission.py` |
| CI runs a mixed scenario with a planted bug | A divergence, with equal digests twice | CI | `pytest tests/ethereum` |

## The tests

| Target | Result | Commit | Command |
|---|---|---|---|
| A quick subset runs in 2 minutes on 8 cores | 84 s for 2,487 of 5,466 tests, with a warm cache, on cores that a CI run shared | 4b8a9e00 | `make test-quick` |
| The full CI passes three times in a row | **Not shown.** 75ef24f3 passed. e00db23f passed once, and failed once beside three demos, for [a test without its precondition](bugs/history-test-without-its-precondition.md). 8351644f had 5 failures at a load of 120 to 200, none of them by chance. 5682888f, 63e0e114 and 0b8a0203 fix three. Two tests changed: one to the minimizer's new order, and one to [a closure](bugs/partial-fix-behind-a-new-condition.md#costs). Another model read both. It found the first as strict, and the second too weak, which now also asserts its reason. ca0e5eb6 failed a test of a kept bug, for [a rule that was too wide](bugs/broken-reversal-beside-a-second-culprit.md). | 75ef24f3, e00db23f, 8351644f | `.ci/run` |
| The demo passes in a fresh clone with an empty cache, from a wheel, and from a git URL | The clone and the git URL passed. The wheel's demo failed with the reason of [the broken reversal](bugs/broken-reversal-beside-a-second-culprit.md), which that commit still had. It passed at 984ac2a1. `make test` did not run with an empty cache. | ed340da2; 984ac2a1 | `make demo`; the commands of docs/commands.md, then `forkhunt demo` |
| Every open bug has a strict expected failure and a known issue | **Partly met.** Each row of docs/known-issues.md has one. Four cases within rows have none: an edit within a message's bytes, over 16 new native conditions, a budget that ends before the check of guards, and a fix beside a larger edit in a large release. | CI | `pytest -rx` |
| Every figure is measured again on the final source | **Not met.** The figures in docs/ name their commits, most of them from the last two hours of changes. Older ones moved to [the journal](checks/earlier-figures.md). | | |
