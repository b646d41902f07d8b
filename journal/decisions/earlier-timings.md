# Timings of the first two releases

Date: 2027-01-08

They were not repeated after the search and triage were rebuilt. The scripts are still in `benchmarks/`.

## Beside turmoil

`python benchmarks/turmoil_peer.py`. On both simulators, 64 hosts run the same Rust code: at each of 2,500 heights, each
host sends two 48-byte votes to every other host. Both deliver exactly 20,160,000 messages. The figures count the CPU time
of the whole process, start-up included. [Hardware](#hardware); three alternating runs.

| Millions of messages per core-second | forkhunt | turmoil 0.7.2, best setting | Ratio |
|---|---|---|---|
| 10 to 50 ms of latency | 8.47 (7.18 to 11.03) | 0.87 (0.70 to 0.94): 50 ms tick, multicast | 9.8 |
| A constant 1 ms | 8.88 (8.44 to 10.12) | 1.10 (0.79 to 1.21): 1 ms tick, unicast | 8.1 |

The target is a ratio of 2. forkhunt's start-up takes about a second, so a short run does worse: at 500 heights the
ratios were 4.3 and 1.6, in one run.

| | forkhunt | turmoil |
|---|---|---|
| A host | A WebAssembly instance with fuel metering | A native task on its own tokio runtime |
| Interface | One call takes all of a node's due messages | UDP sockets, one call for each message |
| A broadcast | Stored once, and copied into each inbox | One envelope for each link |
| Time | A timer wheel. Latency is uniform, and rounded up to 20 ms. | Each tick visits every host and link. Latency is exponential. |
| Also does | Keeps every message, hashes the trace, compares finalized values | Nothing: logging is compiled out |

turmoil is built with LTO, mimalloc and the host's instruction set. The voting client verifies and stores nothing, so
these figures compare simulators, and are far above those of real clients.

## Long runs

`python benchmarks/long_run.py --repeats 3`. 64 nodes of the Go, Rust and C clients run until a seeded bug makes them
diverge near the last height. [Hardware](#hardware), at a load average of 10.

| | 2,051,910 events | 20,186,784 events |
|---|---|---|
| The run alone, in seconds | 0.94 (0.55 to 1.01) | 8.6 (6.8 to 9.3) |
| Nanoseconds per event | 459 (270 to 491) | 424 (337 to 462) |
| The whole `forkhunt replay` process, in seconds | 1.54 (1.52 to 1.71) | 9.1 (8.1 to 9.2) |
| Its peak memory | 341 MiB | 1,282 MiB |

The targets for 2 million events are 2 s and 1 GiB. At a load average of up to 29, the whole process took 2.4 s (1.8 to 2.9).
Time per event is flat. Memory is linear, at 54 bytes for each further event, so 20 million events exceed 1 GiB.

## An empty cache

The first run on a machine compiles the simulator, in up to eight processes, and then the builds. `make setup` does the
first part ahead. [Hardware](#hardware), at a load average of 45 to 60, which inflates every time here.

| `forkhunt simulate`, 4 nodes | Seconds |
|---|---|
| With an empty cache | 17 (15 to 20), and about 30 core-seconds |
| After `make setup`, which spent 12 s on the cache; one run | 4.2 |

## Commands

`python benchmarks/commands.py`. Wall time, as the median of three runs, or of one run for a command that changes state.
The script also prints ranges, CPU time and peak memory. [Hardware](#hardware).

| Without a cluster | Seconds |
|---|---|
| `--help` | 0.13 (0.11 to 0.16) |
| `COMMAND --help` | 0.18 to 0.29; the slowest single run took 0.45 |
| `clients build`, cached; `clients pack` | 0.34; 0.36 |
| `clients build`, with no toolchains installed, on 2 cores | 60 |
| `run --jobs 2 --scenarios 100` | 6.5 |
| `demo --jobs 4` | 86 |

| Seconds | 4 nodes, 6 rules | 60,000 more rules | 500 MB WebAssembly build | 500 MB native build |
|---|---|---|---|---|
| `simulate` | 1.2 | 5.0, with `--output` | 1.7; 4.8 the first time | 3.2 |
| `simulate --output` | | | 8.3 | 12.6 |
| `replay` | 1.0; 1.2 with `--repeat 100` | 2.0 | 3.8 | 5.7 |
| `explain` | 1.2 | 3.8 | | |
| `minimize` | 1.4 | | | |
| `clients check` | 1.8 | | 1.5 | 7.0 |
| `campaign start` | 1.2 | | 7.1 | 7.6 |
| `gate FILE`, which hashes the builds | see below | | 0.6 | 0.6 |
| Peak memory of `replay`, in MiB | 188 | 223 | 188 | 659 |

The large builds are the Go client with 500 MB of debug information, not of code. A WebAssembly build's first load takes
twice its size in memory, and each executor holds its own copy of a native build. A build above the limit of 1 GiB is
refused in 0.2 s.

| Seconds, with six idle servers on the same machine | 10 findings | 100,000 findings, 10,000 reports |
|---|---|---|
| `gate ID` | 0.14 (0.14 to 0.14) | 0.18 (0.17 to 0.22) |
| `gate FILE` | 0.20 (0.16 to 0.26) | 0.26 (0.25 to 0.27) |
| `campaign list`, `status`, `stop`; `findings show`, `merge`, `split`, `waive`; `cluster init`, `certificate`, `status`, `down` | 0.18 to 0.29 | 0.15 to 0.29 |
| `campaign submit`, 1,000 files | 2.0 | 1.6 |
| `findings export` | 0.28 | 0.35 |
| `findings list`; with `--json` | 0.19; 0.19 | 1.8; 2.1 |
| `cluster up`, without a checkpoint | 0.9 | 7.0 |
| `cluster backup`; `restore`; `replace` | 0.4; 0.3; 0.7 | 4.4; 1.3; 4.0 |

The target for `gate` and `--help` is 0.3 s.

| Milliseconds, median of 50 requests on one connection | 10 findings | 100,000 findings, 10,000 reports |
|---|---|---|
| `GET` health, gate, a campaign, a report or a finding | 2.6 to 5.4 | 1.3 to 3.2 |
| `GET /v1/campaigns`, with 1 and 51 campaigns | 3.6; 5.5 | 4.6; 64 |
| `GET /v1/findings`, one page, with `campaign` | 3.4 | 8.6 |
| `GET /v1/campaigns/CAMPAIGN/reports`, which has no pages | 2.4 | 26 |
| `GET`; `PUT /v1/builds/DIGEST`, 2.5 MB | 10; 29 | 10; 23 |
| `POST /v1/campaigns` | 26 | 33 |
| `POST` stop, scenarios or a decision | 2.9 to 8.6 | 6.3 to 10 |
| `POST /v1/work/poll`; `results`; `payloads` (256) | 2.0; 6.6; 8.8 | 3.4; 6.2; 8.5 |
| `POST /v1/work/feeds`, one page | 0.3 | 23 |

Downloading a 500 MB build takes 1.5 s. The storage nodes' endpoints are timed only as part of these requests and of
`cluster backup` and `replace`.

## Hardware

A 32-core AMD EPYC virtual machine with 125 GiB, and Python 3.11. Other jobs kept its load average between 10 and 29,
and equal runs differed by up to a factor of 2.5. Parentheses give the range of the runs around their median.
