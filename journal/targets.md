# Targets and their measured results

Unless a row says otherwise, it ran once, on a 32-core machine with a load average of 60 to 160, so times are upper bounds. Some rows ran on a
work tree or on a commit that was later rebased, and name that commit. Targets that no row lists have not been measured.

## Verdicts, blame and fixes

| Target | Result | Commit | Command |
|---|---|---|---|
| No kept bug is `fixed`, in 200 pairs of releases | **Missed:** 1 of 110, a partial fix. There were 255 pairs: 225 WebAssembly, 22 raftkv, 8 through a cluster. A first run passed 5 of 12 partial fixes, and two mutations were then added for them, so this is a tuned result. [A tester](checks/tester-fixes.md) then found more kept bugs that passed: four kinds were fixed, and two remain. | 046857b8, 89becf25, b2fbb964 | `python -m benchmarks.releases` |
| 95% of true fixes of WebAssembly builds need no closure | 83 of 86 (96.5%). Through a cluster, 1 of 2. This precedes a stricter rule for timing evidence, which can lower it. | The same | The same |
| The daemons' share | raftkv: 3 of 8. The real fixes of etcd 3.5.6, etcd 3.5.14 and NATS 2.10.29 were all inconclusive. | The same; ff4cf203 | The same; `replay --builds` |
| No second decision | 0 of 49 | The same | The same |
| No test of one fix takes over 30 core-minutes | At most 69 CPU s in the benchmark, and 558 for NATS | ff4cf203 | `replay --builds` |
| The fix of raftkv's race, within 5 minutes on 8 cores | `Fixed` in 36 s on 4 cores | 89becf25 | `replay BUNDLE --builds new.toml --jobs 4` |
| A closed bug that returns blocks | Yes | CI | `pytest tests/cluster/test_closures.py tests/gate/test_fixes.py` |
| No item names only a correct client, in 20 campaigns | 0 of 167 items; 17 name nobody. 7df98ba had 3 of 66 in the first 10 draws. Each campaign had 30 s on 2 executors. | 6793849b | `python -m benchmarks.blame` |
| Stored data of earlier releases opens whole | Yes | CI | `pytest tests/cluster/test_stored_waivers.py tests/gate/test_stored_data_directory.py tests/formats` |
| `make demo` passes 20 times in a row | **Not shown.** Three early runs passed. At 6293baf3, 2 of 4 failed, for [one wrongly blamed report](bugs/blame-for-a-later-fault.md). After that fix, 5 of 5 passed. | 04fa1e55 to 56b0c329 | `make demo` |

## The fleet

| Target | Result | Commit | Command |
|---|---|---|---|
| Where the time goes, at full size | [The table](decisions/where-the-time-goes.md), on 500 real machines: 4.1 and 2.07 times the limit | a0901964 | `benchmarks/fleet_timeline.py record` |
| 1,000 x 64 executors: 95% useful work, gate p99 under 100 ms | **Not shown.** With simulated workers on 4 contended cores, hours 1, 8, 32 and 72 were 91.5, 80.5, 93.2 and 97.7% busy. A standby's gate had a p99 of 258, 623, 614 and 242 ms, and the scheduler's refused 83% in hour 8. 7df98ba refuses all queries in hour 32. | 1500ae50 | `python benchmarks/cluster_fleet.py --hours H --steps steady --seconds 20 --no-peers` |
| Tasks run with 2,000 and 3,500 stored sets of builds | 99.8 and 99.9% busy; gate p99 49 and 57 ms; `/metrics` 0.1 s. The workers were simulated. | 1500ae50 | `python benchmarks/cluster_fleet.py --build-sets N --findings 20 --no-bug --agents 100 --no-peers --seconds 10 --steps steady next-release` |
| The long history check exits with 0 | Exit code 0: no violation in 146,163 requests and 200 faults, and a worst failover of 0.79 s. Two earlier runs (b1666fd0, 858a3f3c) exited with 1, for unfinished cycles and once a failover of 99 s, without a violation. [checks/cluster.md](checks/cluster.md) has every run. | 361107f5 | CONTRIBUTING.md, "The history check" |

## Real bugs

| Target | Result | Commit | Command |
|---|---|---|---|
| 80% of the set `real`, in 2 core-hours each | Measured only at **8 core-minutes** each, with one seed: 1 of 16 (forks 1 of 11, failures 0 of 5) | 7df98ba and 3d1dd1ad | `python -m benchmarks.score real --core-hours 0.1334 --jobs 1` |
| The fixed function is among the first three locations | 0 of 1 | The same | The same |
| Ordinary campaigns with request templates, on etcd 3.5.4 and 3.5.5 | Pull 14685 and issue 18667 with both seeds, and issue 14370 with one, in about 15 core-minutes. Issue 17780 was missed. The hits are model-labelled, and not scored. | 21c06f5e to a4071ca2 | `forkhunt run` on the bundled description |
| Coverage leaves digests unchanged | Equal for etcd, and for Go, Rust and C programs | a0901964 | `pytest tests/native/test_native_coverage.py`; [breakpoints.md](decisions/breakpoints.md) |
| No false `busy loop` with `GOMAXPROCS=4` | 0 of 20 etcd runs; 7df98ba has 5 | 63a2cc42 | [spin-loops.md](decisions/spin-loops.md) |

## Ethereum

| Target | Result | Commit | Command |
|---|---|---|---|
| Both clients propose finalized blocks, and recover from crashes | Yes, on 4 nodes: 209 core-seconds, 4.5 GiB | 6793849b | `forkhunt simulate`, with the faults of docs/ethereum.md |
| 16 nodes with 1,200 validators, and 64 nodes, finalize with equal digests twice | Each finalized **once**: 406 core-seconds and 6.1 GiB; 1,298 core-seconds and 9.8 GiB | Before 23cc31a5; 448ec380 | `forkhunt simulate` |
| A 16-node scenario takes at most 100 core-seconds | 406. Start-up is not shared yet. | The same | The same |
| 300 unpatched scenarios give no report from the simulator | Only 10 ran: `clean`, in 3,451 core-seconds | 448ec380 | `forkhunt run --jobs 2 --scenarios 10` |
| CI runs a mixed scenario with a planted bug | A divergence, with equal digests twice | CI | `pytest tests/ethereum` |
