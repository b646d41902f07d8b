# Costs, budgets and memory of Ethereum runs

Date: 2027-01-10

## Problem

A scenario of [the Ethereum target](ethereum-target.md) took about 200 core-seconds, and the budgets of the search and of triage assumed
runs of a second. Nothing kept an executor from starting a cluster that its machine's memory could not hold.

## Evidence

Single measurements, most on an overloaded machine.

| Run | Before | After |
|---|---|---|
| A scenario of the search | About 200 core-seconds | About 90, from 47 to 239 |
| Lodestar's start | 40 core-seconds, 2 GiB | 11, 0.45 GiB |
| 16 nodes, 1,200 validators | 406 core-seconds, 6.1 GiB | 355, 2.7 GiB |
| 64 nodes, 128 validators | 1,298 core-seconds, 9.8 GiB | 731, 5.9 GiB |

Lodestar's start went into the KZG setup, its signature workers and module resolution. A sync committee with 6 of its 32 seats in use
about halved a run. Node.js's compiler flags gained nothing. With 4 nodes, the step cache repeats a run in up to 2 seconds and branches
one in 3 to 25. With 16 nodes and 3 GiB of cache it gained nothing: 170, 155 and 174 core-seconds, against a target of 100.

Second runs at 16 and 64 nodes had equal digests. A campaign on a wrong whistleblower reward in Prysm named Prysm in its second scenario, and had
minimized the report within 1,430 core-seconds. Starting from the smallest cluster, the minimizer reached 2 nodes and 1 rule in 97 seconds,
and ended after 321.

## Decision

- Budgets come from one measured run, which is cached on disk for a daemon with a slow start.
- Each budget allows a minimum number of runs, however costly. For such a daemon, the minimizer first tries one node for each client.
- An executor reserves `limits.resident_mib` for each node before a run. A declared size is known before the first process starts.

## A second profile

`perf`, and the CPU clock of each process, for 2 Prysm and 2 Lodestar nodes up to epoch 2. The run took 56 core-seconds on a loaded host.

| Process | Own time | Supervisor's time | Of both, start-up |
|---|---|---|---|
| Lodestar's beacon node | 10.8 | 3.6 | 7.1 |
| Lodestar's validator client | 4.1 | 1.5 | 3.6 |
| Prysm's beacon node | 2.8 | 1.1 | 0.6 |
| Prysm's validator client | 0.8 | 0.5 | 0.2 |
| The sidecar | 0.2 | 0.1 | |

The reference model took about 3 core-seconds. BLS was a tenth of Lodestar's own time and a quarter of Prysm's, far less than I had guessed.

| Change | Gain by itself, from one run each |
|---|---|
| One process for both of Lodestar's commands, and one bundle for each of its threads | A node's start fell from 10.6 to 3.8 core-seconds, and its whole run from 20.1 to 11.9. |
| V8 without its own threads and TurboFan, and with a larger first heap | From 11.9 to 10.8, and from 50,000 supervised calls to 31,000 |
| Go's monitor thread sleeps in packed builds too | 12 Prysm nodes fell from 69 to 61 core-seconds. |
| The minimizer tries only equal stakes | Roundings of the stakes had been about two thirds of the runs of two minimizations. |

- [The monitor's sleeps](go-monitor.md) had never applied to a packed build, because the test for Go code searched the compressed bytes. A trace of
  the calls showed that.
- Lodestar 2.2.0 has no option to run without its network thread.
- The first bundle connected to no peer. A package loads its CRC-32C code by a computed path, and logs the failure only at the debug level.
- Without Maglev too, a short run gained 10%, and one of 80 slots lost 20%. `GOGC` changed nothing.
- Not built: ADX and SHA instructions for the clients, which by the profile would gain about 8% and tie bundles to newer processors. A code cache
  for V8 would gain half a second for each start, but a build must be reproducible, and that was not checked for such a cache.

The cheaper start had a cost of its own. Its work fell below the threshold for shared clusters, so each unit had two scenarios and an audit. A
description that raises `limits.startup_seconds` now always shares them.

## Shared start-up

A second run of 16 nodes, with a partition in slot 0, took 105 core-seconds against 106 for the first. Young's interval saves a node rarely while no run has
branched, so often no snapshot had its start-up. A node with a costly start-up is now saved before its first message, and its later snapshots do not evict that one.
With 3 nodes, the second run then restored 3 nodes instead of 2, and took 21.9 core-seconds instead of 23.6. With 16 nodes it took 113 and 99.9, against 103 and 120 for the
first, so **the target is still missed**. The host's load varied by more than the start-up's share of a fifth. The last of those runs restored all 16 nodes, but repeated
46% of its cached work, from the first message to slot 0. It also made 31 further snapshots.

## The test of a fix

The unpatched builds were `inconclusive` for a wrong consolidation in Prysm, although the old builds showed it in every timing that ran and the new ones in none.
[The cause](../bugs/ethereum-fix-was-inconclusive.md) was the tie to the old run.

## Coverage of Prysm

Prysm had no coverage because a process with executable memory of its own counted as an interpreter, like the JVM. A Go program is now exempt. Prysm has 727,500 blocks,
whose analysis takes 26 core-seconds for each build, and 2 from the cache. Each executor also runs its first scenario twice. One scenario ran 19.6% of 432,891 lines.

Locations were tried too, on the wrong consolidation. All five were unrelated, such as `selectgo` and `GossipSubRouter.heartbeat`, and had medium confidence. The
runs that find the common blocks are limited to 4 seconds of work, a fraction of one run of Prysm. Longer ones would not help with a bug that needs no fault. So a daemon with a slow start-up is not traced.

## A divergence in a campaign

`tests/ethereum/split.toml` was submitted to a campaign on `low-justification-threshold`, at 3430219e. The search had not found it: it ran one scenario. The verdict was `blocked`, by one
finding that named Lodestar and had both violations under it. The host's load average was 90 to 230.

| Step | Core-seconds |
|---|---|
| The submitted scenario and its checks | 222 |
| Analysis, with the minimization to two Lodestar nodes and one rule | 296 |
| 100 confirming replays, in 7 processes | 2,660 |
| The minimizations of both violations | 398 |

The analysis of a second candidate had not ended when the cluster was stopped.

## The memory guard

With `FORKHUNT_MEMORY_MIB=1000`, `simulate` refused a scenario of 1,300 MiB with both sizes. A campaign ended as `incomplete`, but without `--details` it said only that a task had
failed three times. Its test had read the JSON output. An error of the host is now part of the public verdict.

## Budgets of triage

- The work clock counts calls. It had a fifth of a run's CPU time, so the 12 core-minutes of the test of a fix were an hour. With
  `limits.work_factor`, a run of 29 core-seconds has 21 seconds of work.
- Each concurrent unit stored its own report of a frequent bug, and each report cost a minimization. Native builds now store three for each symptom.
- A finding of such a daemon has only its minimized form, so it needs 100 replays of two nodes instead of a further 100 of four.

## Not done

Admission does not correct a declared size that is too small. `limits.work_factor` is declared, and nothing checks it.
