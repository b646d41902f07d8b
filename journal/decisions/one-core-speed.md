# Speed on one core

Date: 2027-01-08

## Problem

The baseline ran at a quarter of the clients' own limit. The machine's speed varied by a factor of 2 between equal runs, so
each step was judged by its `perf` shares on one fixed search of 368 scenarios, and checked by equal results on 150 scenarios.
docs/performance.md has the alternating end-to-end comparison: 1.21 times the baseline on 32 cores.

| Share of CPU, after | Clients | Python and numpy | Compiled kernel and reset | libc | Linux |
|---|---|---|---|---|---|
| The baseline | 37% | 29% | 15% | 7.5% | 9% |
| Array entry points; compiled record selection; cached history, votes and hashes | 43% | 22% | 16% | 6% | 9% |
| `memset`; chunked event queues; huge pages for the kernel's state | 44% | 22% | 11% | 9% | 10% |

The changes within a row were measured together. The profile gives what each removed:

- **numba converts a bare record through the buffer protocol**, and formats the whole dtype at each call: about 20 µs for
  this state, 6% of the profile. An array of one record takes the fast path.
- **A loop of 8-byte stores became AVX-512 scatters**, because addresses are integers and LLVM cannot see that they are
  consecutive. That was 4.3%. `memset` then showed up as 3 to 4% in libc, so the time was mostly cache misses, and the gain
  is about 1 point. I had expected all of it.
- **A linked list of events** missed the cache three times for each delivery, 2.3% in all. Chunks of 15 events left about 1%.

## What did not pay

Dropping idle private pages sooner, after 6, 16 or 32 resets instead of 64, moved time from `memcpy` to page faults. The clients'
share stayed between 43.3 and 43.9%, against 44.0%.

## Why 70% in client code is out of reach this way

- A scenario starts 55 instances: 31 nodes, 17 restarts and 8 shadows. A Go instance has about 300 private pages to rewrite, a
  pagemap to scan and two `mprotect` calls. Avoiding those calls means not trapping just past the memory's end, which hides bugs.
- The remaining Python is spread out: forgeries, transaction prediction and crash recovery take 3 to 5% each, and each starts with
  cold caches.
- The clients themselves run at half their replayed speed, since 16 to 64 instances take turns in a 1 MiB L2 cache. With 20 ms
  batches and a 10 ms minimum latency, a node has no second step that it could take early.

## After the new stages

The large stages made 437,000 deliveries per core-second on 32 busy cores, 588,000 and 699,000 in two campaigns on two
executors, and 766,000 in one warm process. Without probes, `perf` gave: clients 41%, Python and numpy 30%, the compiled kernel
and monitor 12%, Linux 8%, libc 7%. No function of the kernel had more than 1.5%.

Each variant ran the same work at once with its control on one core, with equal digests or counts. Two equal processes
differed by 0.1%. "Large" is a third of about 390 recorded scenarios; "all" is six whole units. Parentheses give the range of the batches.

| Change | Work | Speedup | Kept |
|---|---|---|---|
| No coverage probes | Large | 1.11 (1.10 to 1.12) | |
| Probes in every node, not a quarter | Large, 4 units | 1.05 (1.04 to 1.06) | No: it doubles the pool |
| Probes in one large run of 8 | Large | 1.10 | Yes |
| Merging synced writes before a crash; `get_address` and scalars without ctypes and numpy | Large | 1.01 | Yes |
| Go maps its second heap arena while it boots: 186 private pages instead of 268 | Large | 1.02 | Yes |
| The three kept rows | Large | 1.13 (1.10 to 1.17) | |
| Also dropping truncated appends, and widening callees' integers ([start-up.md](start-up.md)); not measured apart | Large | 1.20 (1.18 to 1.23) in all | Yes |
| Keeping verified votes between runs of one cluster; a vote pattern that starts with a byte class | All | 1.02 (1.00 to 1.06) | Yes |
| Prefetching the next node's control memory, inbox and outbox | Large | 0.96 | No |
| Non-temporal copies and `rep stosb` for resets, by glibc's tunables | Large | 0.99 | No |
| Huge pages for `malloc`, and no trimming | Large | 1.01 | No |
| Python's collector only between units | All | 1.00 | No |
| 2 cached ledger predictions instead of 16; untracked prediction records | All | 1.00 each | No |
| Sampling idle pages every 32nd reset | All | 0.98 | No |

I had expected the reset and Python to lead. The largest single cost was the mix of probed and plain nodes, which is slower
than probing all of them, presumably because a run then alternates between six modules instead of three. Earlier,
unpaired runs had put it at 1%. The price is that a line which only large clusters reach needs 8 times as many runs to be listed.

Clients had 42% of the CPU of the recorded runs afterwards, at 897,000 deliveries per core-second. So 65% needs the harness
to be 2.5 times as fast. What is left is spread out: resets 9%, forgeries 7%, ledger prediction 6%, the monitor 4% and generation 4%.
Running a node's steps ahead, or nodes grouped by build, was not tried: an output can fire a rule on any other node, so
equal digests would need rollback.

**The gain is not shown on 32 cores.** `benchmarks/throughput.py --jobs 32 --duration 45s`, in three alternating runs each:

| Thousands of deliveries per core-second | That commit, all CPU | d4462ab, all CPU | d4462ab, large stages |
|---|---|---|---|
| bd9548c | 174 (157 to 194) | 237 (219 to 268) | 445 (410 to 505) |
| 30283d6 | 547 (524 to 583) | 230 (218 to 234) | 428 (406 to 436) |

The commit before these changes had 235 and 437, but was not alternated with d4462ab, and the search changed in between too.

## An empty cache

Each executor compiled the kernel for itself, 35 core-seconds apiece, which on 32 cores is 15% of a 2 core-hour campaign. With a file
lock, a 60-scenario campaign on six executors fell from 208 to 80 core-seconds.

## With five bugs, and against both releases

Thousands of deliveries per core-second, in three alternating runs. In the first two rows, both campaigns ran at once for 270 s on 32 cores.

| Workload | Earlier commit, all CPU | 54be47b or 70cd1fb, all CPU | Large stages |
|---|---|---|---|
| Correct builds, 8 jobs | 30283d6: 659 (623 to 776) | 311 (295 to 329) | 609 (573 to 643) |
| Five bugs, 24 jobs | 30283d6: 376 (365 to 478) | 168 (153 to 179) | 438 (406 to 479) |
| Correct builds, 32 jobs, 40 s | bd9548c: 161 (160 to 163) | 224 (219 to 228) | 418 (410 to 428) |

The five bugs gave 29 to 34 findings on 30283d6, and 8 or 9 now. With them the large stages get 38% of the CPU instead of 51%, and each
of their seconds gives 28% fewer deliveries. A run has 1.8 core-hours, so it says nothing about a whole hour on 8 cores.
A profile of 15 units is still flat: the kernel with the clients 42%, resets 8%, ledger prediction 8%, and no other function above 2% by itself.

## The roofline of a million deliveries

The target of 1,000,000 deliveries for each core-second allows 1 µs for each. These figures are from one warm process on a loaded host, at e5c21951, with only the two large stages.
It made 670,000 to 720,000, so a delivery took about 1.4 µs. `benchmarks/roofline.py` gave 2,180,000 for the clients alone, or 0.46 µs.

| Part | Share | µs for each delivery |
|---|---|---|
| The clients' code, by wasmtime's map for `perf` | 44% | 0.62 |
| The kernel, calls into clients, their page faults and growth | 13% | 0.18 |
| Starting instances: 59 in each scenario, half of them restarts | 13% | 0.18 |
| Forgeries | 7% | 0.10 |
| Ledger prediction, to encode transactions | 4% | 0.06 |
| The rule monitor and the result | 6% | 0.08 |
| Generation | 4% | 0.06 |
| Crash recovery of files | 3% | 0.04 |
| Everything else | 6% | 0.08 |

The first two rows take 0.8 µs. So all others would have to shrink from 0.6 to 0.2 µs, on a machine whose other cores leave the caches alone. No Python function has over 1% by itself.
The worst gap is the reset of an instance, with 9%:

| Client | Pages | Private | Changed | Reading the pagemap | The rest of the reset |
|---|---|---|---|---|---|
| Go | 990 | 240 | 90 | 56 µs | 109 µs |
| C, Rust | 105 | 55 | 30 | 12 µs | 30 µs |

Each variant ran at once with its control on one core, with equal counts:

| Change | Speedup |
|---|---|
| `memcmp` for each private page, and a copy only if it differs | 1.00 in three pairs. I had expected a gain, since 62% of Go's private pages are unchanged. The time is the latency of reading cold lines, and not the writes. |
| Cranelift without its Spectre mitigations | 1.00 |
| Functions aligned to 64 bytes, and a memory that cannot move | 1.00 |

| Not built | Gain at most |
|---|---|
| Reading the pagemap only for pages that are not known to be private | 1%. Go's private pages are in 28 runs, each of which would cost a call. |
| No collection of cycles between units | 1.3% of a campaign. It frees the simulators of triage. |
| A disk cache of Go's 1,021 boot variants | 4% of an executor's first minute, and nothing afterwards |
| Larger batches, or fewer shadows, restarts or forgeries | These raise the figure by searching less. |

**The target is missed, and nothing was changed.** What remains is a redesign: to run several steps of one node in a row, with rollback, which would approach the clients' 0.46 µs, and to
compile the adversary and the ledger model, which would take them out of plain Python.
