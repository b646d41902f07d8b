# Command speed, large builds, long runs and worker memory

Date: 2027-01-08

The problem: nobody had timed the commands on inputs that they were not written for. `benchmarks/commands.py` does.
All numbers here come from a shared 32-core machine under load.

## Current timings

`taskset -c 27-28 python benchmarks/commands.py` at 54be47b, on 2 cores of an AMD EPYC VM at a load average of 30 to 48. The
servers share those 2 cores, so `cluster up` and uploads are slower than in [earlier-timings.md](earlier-timings.md). Medians of
three runs, or one run for a command that changes state. `--help`, the demo and the large builds are from ca91805, and the
empty cache had one core.

| Without a cluster | Seconds |
|---|---|
| `--help`; `COMMAND --help` | 0.09; 0.13 to 0.31 |
| `clients build`, cached; `clients pack` | 0.38; 0.32 |
| `run --jobs 2 --scenarios 100` | 21 |
| `demo --jobs 4` | 386, and 722 core-seconds; tests shared the cores for part of it |
| With an empty cache: `replay`; `clients build` | 39; 95 |

| Seconds | 4 nodes, 6 rules | 60,000 more rules | 500 MB WebAssembly build | 500 MB native build |
|---|---|---|---|---|
| `simulate` | 1.2 | 4.8, with `--output` | 1.6; 7.5 the first time | 3.0 |
| `simulate --output` | | | 9.0 | 12.5 |
| `replay` | 1.3; 1.7 with `--repeat 100` | 1.6 | 4.5, at 72f214a | 6.4 |
| `explain` | 1.3 | 4.4 | | |
| `minimize` | 7.7 | | | |
| `clients check` | 1.2 | | 1.4 | 7.6 |
| `campaign start` | 1.1 | | 17 | 22 |
| `gate FILE` | 0.23 | | 1.8 | 0.9 |

| Seconds | 10 findings | 100,000 findings, 10,000 reports |
|---|---|---|
| `gate ID` | 0.19 (0.18 to 0.22) | 0.16 (0.15 to 0.24) |
| `campaign list`, `status`, `stop`; `findings show`, `export`, `merge`, `split`, `waive`; `cluster init`, `certificate`, `status`, `down` | 0.19 to 0.34 | 0.18 to 0.35 |
| `campaign submit`, 1,000 files | 1.6 | 2.4 |
| `findings list`; with `--json`; with `--campaign` | 0.18; 0.18; 0.20 | 2.0; 2.8; 3.8 |
| `cluster up`, without a checkpoint | 2.8 | 22 |
| `cluster backup`; `restore`; `replace` | 0.7; 0.3; 1.0 | 2.7; 1.1; 5.1 |

| Milliseconds, median of 50 requests | 10 findings | 100,000 findings, 10,000 reports |
|---|---|---|
| `GET` health, gate, a campaign, a report or a finding | 3.5 to 5.8 | 2.8 to 4.6 |
| `GET /v1/campaigns`, with 1 and 51 campaigns | 6.4; 15 | 6.2; 8.5 |
| `GET /v1/findings`, one page | 4.0 | 12 |
| `GET /v1/campaigns/CAMPAIGN/reports` | 4.1 | 29, at 72f214a; 381 before |
| `GET`; `PUT /v1/builds/DIGEST`, 2.5 MB | 12; 45 | 12; 36 |
| `POST /v1/campaigns` | 65 | 53 |
| `POST` stop, scenarios or a decision | 9 to 11 | 4 to 12 |
| `POST /v1/work/poll`; `results`; `payloads`; `feeds` | 4.4; 11; 8.3; 0.7 | 2.3; 8.5; 12; 2.4 |

### What had regressed

Nobody had run the benchmark since reports got causes and waivers. Each row is one change, with old and new code run alternately
three times (`replay` four). The figures are the medians of each run.

| Measure | Before | After | Change |
|---|---|---|---|
| Gate with 10,000 reports, ms | 75 (48 to 93) | 3.8 (2.6 to 4.7) | The reports that apply to a set of builds are cached until one is added. |
| List of 51 campaigns, ms; one run each | 2,885 | 8.5 | The same. Each dashboard polls this list, and it held the event loop. |
| List of reports, ms | 328 (244 to 332) | 29 (27 to 38) | It sorted all findings and compared each with every report. It is cached until a report, cause or decision changes. |
| Peak MiB of `replay`, 500 MB build; not alternated | 1,128 | 227 | The change in the next row. |
| `replay`, s | 1.26 (1.22 to 1.33) | 1.08 (1.03 to 1.13) | A bundle's build was parsed and rewritten each time, even with its machine code in the cache. |

The first request after a new report still pays the old price. The cache is no field of the state, so checkpoints are unchanged.

`minimize` rose from 1.4 to 7.7 s, because it now also finds locations: in a profile, 56% is the baseline of passing traces,
and under 5% the minimization. That baseline is not cached between commands.

## Commands at the second release

Old and new code ran alternately, three times each, in seconds of wall time.

| Command | Before | After | Change |
|---|---|---|---|
| `campaign submit`, 1,000 files | 15.4 (15.1 to 16.1) | 1.77 (1.74 to 1.85) | One request for up to 1,000 scenarios, not one each |
| `gate FILE` | 1.74 (1.22 to 2.14) | 0.24 (0.19 to 0.26) | No plug-in |
| `replay --help` | 0.87 (0.78 to 1.09) | 0.14 (0.13 to 0.16) | The simulator is imported on use |
| `cluster status` | 0.74 (0.44 to 0.76) | 0.25 (0.17 to 0.28) | So are aiohttp and cryptography |
| `replay`, 64 events | 1.95 (1.62 to 2.36) | 1.13 (1.12 to 1.45) | BLAS threads and garbage collection, below |
| `findings list`, 100,000 | 2.81 (2.64 to 3.18) | 1.97 (1.87 to 2.28) | A regular expression finds the characters to escape |
| The same with `--json` | 2.81 (2.59 to 3.14) | 2.69 (2.67 to 3.14) | No text is formatted. It saves 41 MiB, and no measurable time. |
| `simulate`, 60,000 rules | 6.04 (5.81 to 7.83) | 4.74 (3.53 to 5.28) | A rule with an exact tag is case-folded once, not for each rule type. It includes the gain of `replay`. |
| `simulate --output`, 250 MB build | 6.98, 580 MiB | 5.20, 188 MiB | Digests and bundles stream |

The gain of `replay` in parts, as medians of three runs:

| Setting | Wall | CPU |
|---|---|---|
| None | 2.02 | 4.12 |
| `OPENBLAS_NUM_THREADS=1` | 1.74 | 1.74 |
| That, and a collection threshold of 50,000 | 1.94 | 1.93 |
| That thread limit, and `gc.freeze()` before exit | 1.50 | 1.49 |
| All three (chosen) | 1.20 | 1.20 |

The threshold alone is within the noise. The rest of a start is about 0.95 s at best: 0.13 for the command line, 0.21 to
import numpy and numba, 0.10 for the simulator, 0.24 for the plug-in (whose first cached function makes numba load its
registries), 0.06 for the bundle and builds, and 0.21 to load the kernel and run the first step.

### `gate FILE`

It loaded the plug-in only to compare its version with each campaign's. A verdict is keyed by the protocol's name and the
builds' digests, and `gate ID` never looked at the version, so the comparison is gone. The cost: after an upgrade of the
plug-in, `gate FILE` gives the verdict of the earlier campaign on those builds, where it gave `incomplete`. Caching the
version on disk was rejected, because nothing cheap says when that cache is stale.

### The size limit

Builds were limited to 256 MiB. An unstripped daemon can exceed that, and its debug information costs the runtime almost
nothing, so the limit is now 1 GiB for both runtimes. A campaign on a build of 1,070 MB found, minimized and exported a
seeded bug in 56 s, and its local cluster took 8.4 GiB of disk. A native image was assembled in a `bytearray` and then
copied. Writing it straight to its memory file cut the peak for 500 MB from 1,590 to 659 MiB.

A refusal took 1.1 s, because the plug-in was loaded before the builds were checked. The order is now the reverse.

### Not fixed

- An empty cache cost 39 s, and stripping literals alone gained 16%. [start-up.md](start-up.md) has the fix.
- Each bundle compresses its builds again, at about 75 MB/s, so a campaign with many findings on large builds exports slowly.
- `campaign start` reads a whole build into memory to upload it.
- A campaign's reports have no pages.

## turmoil

Its cost per tick covers every host and all 2,016 links, so its best tick delivers a whole phase at once: 50 ms was 1.5 to
1.7 times as fast as 20 ms. Multicast saves a copy for each receiver, yet won in only some settings, so the benchmark runs
both. TCP was not tried. At 500 heights forkhunt's start-up is most of its time, and it misses the target on a constant
latency (1.6). The benchmark uses 2,500 heights, and the documentation gives both.

## Long runs

I expected the kernel's record of all messages to dominate memory. At 20 million events, records and payloads are 162 MiB
of 1,280. Most of the rest is outside the kernel, presumably the chains that 64 clients keep. `perf` puts 57% of that
replay in client code, 13% in Linux, 12% in the kernel's compiled code and 12% in the Python interpreter, start-up included.

## Worker memory

The first hour-long run was not flat. `/proc/PID/smaps` showed a steady heap, and growing anonymous mappings, many of them
protected: pages past a pooled slot's current size. The idle-page samples look only below that size, so each of some 340
slots kept the pages of its largest run ever, up to 8 MiB. Now every 16th reset drops them.

| Executor, resident MiB at minute | 5 | 15 | 30 | 60 | Growth from 5 to 30 |
|---|---|---|---|---|---|
| Before | 749 | 862 | 957 | 1032 | 208 |
| After | 513 | 561 | 586 | Not run | 73 |

Compare the growth, not the levels: the first run's heap was 155 MiB larger, because it started on an empty numba cache.
In that hour the agent reached 63 MiB and the largest coordinator 79, and the storage nodes stayed at 54.

The change adds 47,000 page faults to 19 million deliveries (80,000 against 33,000). The search took 27.9 to 30.2 s with it
and 20.7 to 32.1 s without, so the noise hides its cost; the share of system time stayed at 10%. No other interval was tried.
The remaining growth was not broken down. The pool's high-water mark and the corpus are the known candidates.
[start-up.md](start-up.md#executor-memory) has the breakdown.

## Findings of two million events

`benchmarks/large_hits.py`, on 32 idle cores, in three alternating runs. The fork's Byzantine node has index 56 of 64, and its minimum has
33 nodes. `explain` traced a run twice. It decoded the steps of all nodes where it needed those of one, and a broadcast's header twice for
each receiver. The two changes were measured together.

| Core-seconds | Before | After |
|---|---|---|
| `explain`, minimized form | 8.5 (8.2 to 10.6) | 5.6 (5.4 to 5.7) |
| `explain`, original | 22.8 (21.9 to 23.9) | 13.1 (12.6 to 13.8) |
| `minimize`, which did not change | 23.1 (20.7 to 31.7) | 20.7 (20.7 to 21.8) |

What remains of `explain` is four runs, one with shadows of every node, and the decoding of one whole trace. Tracing only the last heights
was not built: a forged message for them can arrive at any earlier time. Shrinking is a seventh of `minimize`; most is the search for locations.

Four submitted hits were all listed after 46, 40 and 48 s. Confirmation took 638 to 680 core-seconds, and analysis 55 to 69.
A first version of the benchmark left one generated scenario in the campaign, which found two of the bugs at height 1.
