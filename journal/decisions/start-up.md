# Start-up: compilation, build transfers, long confirmations and executor memory

Date: 2027-01-08

The local machine had 32 cores and a load average of 30 to 60 throughout, so its wall times are inflated.

## An empty cache

numba optimized and emitted every function by itself, with two wrappers, again inside each caller, and again for each
combination of literal arguments. Now a callee is only translated to LLVM IR, once. Each entry point links the IR that it
reaches, and is optimized and emitted as one module (`runtimes/linking.py`). The first miss also starts processes that
compile all entry points (`runtimes/precompilation.py`), under one lock for each function.

| `forkhunt simulate` with an empty cache | Wall seconds | CPU seconds |
|---|---|---|
| Before, three runs that alternated with the third row | 54, 43, 74 | 51, 37, 49 |
| Linking alone, one run at a load average of about 12 | 22 | 26 |
| Linking and parallel processes | 15, 20, 17 | 32, unknown, 31 |
| The same, with the rewriter's two functions as entry points; one run | 16 | 28 |
| After `make setup` has filled the cache (12 s); one run | 4.2 | 7.1 |

In one run the CPU time of the parallel processes was not counted. About 6 core-seconds of each row are wasmtime's.
**The target of 5 s is missed with a really empty cache.** The kernel is one entry point of 57 functions, and takes 6.9 s
alone. After linking, the 18 core-seconds of numba were: lowering 5.0, type inference 3.2, the untyped passes about 3.5,
LLVM's optimization 3.3 and code generation 1.6. The profile is flat below that: no Python function has more than 6%.

- A lower optimization level first could gain at most the 4.9 s of LLVM, and needs a second compilation. Not built.
- Translating one entry point's callees in parallel needs their types before the caller is typed. See below.
- Compiled code in the wheel would need a generic CPU and numba at build time. Not built.
- A narrower cache key needs a digest of every global that compiled code can reach. Not built.

The cost: `linking.py` extends numba's internal classes, so numba is pinned to a minor version.

Steady state is unchanged. 80 generated scenarios gave equal trace digests. Alternating runs took 1.7 to 3.8 s for either
version, which showed nothing. Running both versions at once on one core cancels that noise: 4.55 and 4.56, 3.09 and 3.10,
3.93 and 3.89 core-seconds, old and new.

### Callees in parallel

The kernel and the monitor each still took one process 5 to 7 s. A callee's types need not be inferred first: its annotations
predict them. So the processes now translate every callee for its annotated types, and cache the IR. A caller that passes other
types misses the cache and translates its own, so a wrong prediction costs only time.

| `forkhunt simulate`, empty cache, 32 cores at a load of 27 to 35; one run each | Wall seconds | CPU seconds |
|---|---|---|
| Before | 9.2 | 38 |
| Cached callees, and 15 processes instead of 7 | 6.3 | 32 |
| Narrow integers are passed as int64 | 4.9 | 28 |
| The rewriter first, since wasmtime waits for it | 4.3 | 25 |

On 32 idle cores, three alternating runs took 5.4 s (5.2 to 5.5) and 33 core-seconds, against 6.6 s (6.3 to 8.1) and 23 for
bd9548c. **That still misses the 5 s.**
On three shared cores, two alternating runs took 20.0 and 17.4 s before, and 16.1 and 12.8 s after. A first campaign of 20
scenarios took 37 s there, 13 of them after numba had ended, while it read and compiled the probed builds.

- In numba, `int(value)` keeps an int16, so `push_event` was translated seven times. The cache's files showed that.
- numba's symbols contain two counters of the process. Two processes could give one symbol to two signatures, so each
  translation now has a random id.

## Builds between workers

The three coordinators sent 504 GB in 686 s. Now the scheduling coordinator leases a source for each download, and a worker
serves one at a time, so copies double with each transfer. Whole files suffice: ten doublings take 16 s at 1.6 s each.
Random peers without leases were rejected on reasoning: a thousand workers would handshake with the first few holders.

| Real machines: 97 one-core workers, one run each | Seconds until all have five builds of 100 MB |
|---|---|
| No peers | 73 of 97 after 171 s, with a head start: some still had tasks of the run before |
| Each coordinator tracks the workers that read from it | 73. The three swarms ended after 26, 46 and 73 s. |
| One tracker, which leases the slots of all coordinators | 48. The median was 28, and 90% had ended after 34. |

A swarm most likely waited for its coordinator to fill its cache from storage nodes that shared one core with it. The
tail of the last row probably has the same cause. The upload took 25 to 48 s there. Its hedge after 5 s sends a build
to several coordinators, which was not changed.

| 1,000 simulated agents; each transfer waits 1.6 s | All have the builds after | Agents that search after 21 s |
|---|---|---|
| Peers | 64.5 s | 68 |
| And idle workers prefetch | 48, 48, 46 s | 0 and 2, in the two runs that were read |
| And workers with a task go first (chosen) | 55, 44, 32 s | 32 and 47, likewise |

I had not expected the slow start to matter, but only 64 workers got a task, and each round waited for its own
downloads. Prefetching fixed that and starved the first tasks, hence the priority. Neither was run on real machines.

## Long confirmations

Two tasks of 50 replays made each 2-million-event finding wait 127 s, on any number of cores. An occurrence now records
its number of tasks, one for each 30 million events, so stored occurrences keep their two. Only two tasks avoid the
finder's machine: in a local cluster of two agents, the others could otherwise use only half of the cores.

Four such findings make 56 tasks of 7 or 8 replays. At the earlier 2.5 s for both forms, and 2.5 s to start a process,
that is two rounds of 20 to 23 s on 32 cores. **This is computed, not measured**, and leaves out the analysis.

## Executor memory

A thread in the executor logged `smaps`, `mallinfo2` and object counts once a minute. It found no leak, but several
high-water marks, which rise ever more rarely. From minute 5 to minute 27 of the old code:

| Part | Growth | Change |
|---|---|---|
| Pooled instances, 272 to 347 slots | About 20 MiB of private pages, and a part of the next two rows | Slots that 16,384 starts did not need are freed. The count now moves between 237 and 307. |
| Anonymous memory beside them: Python objects, the corpus (711 to 1,362 entries), bounded caches | About 10 MiB | None |
| The C heap | 14 MiB; 246 MiB of it were free but resident | `malloc_trim` after each task. Thread arenas fell from 220 to 108 MiB. |
| The kernel's records | 12 MiB, in two steps | Freed every 1,024 runs |

The split of the first two rows is an estimate. A run of the newer search, with the first and third changes, had 903 MiB
at minute 5, 929 at minute 25 and 989 at minute 28, so it is not shown to be flat. The last rise was mostly in the
anonymous and image-backed mappings that hold the instances, at a steady number of slots. Its kernel went from 218 to
256 MiB in steps, as its runs are longer, which prompted the fourth change.
That change has a unit test only. **No run of two hours was made.** The corpus still grows to its limit.

### After the new stages

Executors of the next release held 1.9 to 3.4 GiB after 72 minutes. That run was not repeated with instrumentation. On
later code, the same logging showed these causes:

| Cause | Evidence | Change |
|---|---|---|
| Cyclic garbage | On correct builds, the size between tasks moved between 749 and 1,112 MiB within 14 CPU minutes. A full collection ran every 5 CPU minutes, and with 20 bugs none ran in 8. Each simulator is in a cycle. | The young generations are collected after each task, and all every 30 CPU seconds. |
| Pools of rarely used runtimes | Up to 15 runtimes each kept up to 96 instances, because only their own starts trimmed them. | All starts count for all pools. |
| Bounded caches and the corpus | The caches were full after 10 CPU minutes, at about 70 MiB. | None. The corpus limit is now 64 MiB instead of 256. |

The two changes were not measured apart. An executor also keeps data for each build that it has loaded, so one above
1.5 GiB is replaced between tasks.

With 4 MB of probed code in one build, the peak of a search and one analysis was 2,464 MiB, and 1,657 stayed. About 900 MiB
were the baseline's dense table of sites and traces. With a sparse one, the peak is 1,649 MiB, and 1,137 stay. The
remaining peak is Cranelift, in the one executor of a machine that fills the cache. Memory still grows with the code.

### 107 minutes at aa7c7cf

One executor on correct builds, which was never replaced. Medians of ten samples, one a minute, in private MiB:

| Up to minute | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|
| Executor | 443 | 438 | 453 | 502 | 493 | 511 | 506 | 499 | 513 | 504 |

The largest sample was 594 MiB private, and the largest resident size 893. Shorter peaks fall between the samples.
A separate process ran 300 units. From unit 10 to unit 200, its corpus grew from 2 to 15 MiB, and the bounded address caches from
about 6 to 26. Pooled instances held 159 to 203 MiB. Without them, the size after a full collection varied between 196 and 361 MiB,
which was not traced.

### 125 minutes at c914a88

The same measurement gave private medians of 417, 456, 463, 463, 484, 497, 506, 501, 488 and 535 MiB up to minute 100. That sample had
1,589 MiB, so the worker replaced the executor. The peak was not traced. Its successor held 423, 460 and 463. So the private size
still gains about 1 MiB a minute while the corpus fills, and the resident size shows no trend. The replacement bounds both.
