# Command speed, large builds, long runs and worker memory

The problem: nobody had timed the commands on inputs that they were not written for. `benchmarks/commands.py` does, and
docs/performance.md has the current figures. All numbers here come from a shared 32-core machine under load.

## Commands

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
- A campaign's reports have no pages, and every verdict counts them again.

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
