# Speed on one core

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

## An empty cache

Each executor compiled the kernel for itself, 35 core-seconds apiece, which on 32 cores is 15% of a 2 core-hour campaign. With a file
lock, a 60-scenario campaign on six executors fell from 208 to 80 core-seconds.
