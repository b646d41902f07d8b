# The WebAssembly runtime

Date: 2027-01-08

A scenario starts 16 to 64 instances and runs for about 20 ms. Prototypes (one AMD EPYC core, toy clients) showed what
that rules out:

| Way | C | Go |
|---|---|---|
| One empty call through wasmtime-py | 19 µs | 20 µs |
| One empty `wasmtime_func_call_unchecked` through ctypes | 0.56 µs | 0.57 µs |
| Create 64 instances through wasmtime-py | 15 ms | 220–370 ms |
| Restore 64 instances by copying all memory | 0.8 ms | 13 ms |
| Pages changed by a run | 3 of 48 | 39 of 656 |

Fuel cost 0–17%, and `fork` 15–60 ms. So instances are pooled, only written pages are reset, and compiled code makes
every call.

## Results

`python tests/runtimes/benchmark_wasm.py BUILD...` replays a fault-free run of 32 nodes and 10 heights: 20,000 steps of
one record each. The table has the median and range of three invocations on an otherwise idle 32-core AMD EPYC VM
(wasmtime 51, numba 0.68). They ran before the last change to idle pages, described below.

| | C | Rust | Go |
|---|---|---|---|
| `start` + `stop`, µs | 11 (11–16) | 12 (11–15) | 115 (100–140) |
| The same, in 32 processes at once | 21 (20–22) | 19 (12–20) | 179 (164–223) |
| Step, client included, ns | 251 (247–261) | 292 (290–304) | 757 (704–875) |
| The same, in 32 processes at once | 413 (411–416) | 491 (293–510) | 1,503 (1,362–1,665) |
| Step time added by coverage | 8% (7–10) | 15% (15–16) | 12% (11–16) |
| `collect_edges`, µs | 1.1 | 1.6 | 2.8 |
| `save`, µs | 43 | 42 | 195 |

A process imports the runtime, loads the three cached builds and steps each in 0.69–0.77 s; the imports are over half of
that. Single runs on a busy machine gave these:

| | C | Rust | Go |
|---|---|---|---|
| Empty step, ns (a WASI call adds about 20) | 31 | 38 | 37 |
| `start` + `stop` with no step between, µs | 3.1 | 3.3 | 11 |
| Page faults per start, mean | 0.03 | 0.03 | 1.9 |
| Edges in the build | 1,455 | 3,018 | 4,544 |
| Rewrite and compile, s | 0.08 | 0.12 | 0.7 |

Rewriting a 102 MB module took 5.3 s. Resident memory was the same before and after 2 million starts.

**The targets were 20 µs for C and Rust, and 60 µs for Go. Go misses.** A run leaves 206 of its pages private, and only 89
differ from the image: the rest, most likely heap that Go clears, hold what they held before. Rewriting those 824 KB in
every instance is bound by memory bandwidth (a large `memcpy` ran at 4 GB/s on the busy machine). Reading the pagemap of
cold page tables took 39 µs there, and a profile put `mprotect` slightly below that. A Go client that allocates less
at `START` would gain more than any change here.

## A second memory for the host

The rewriter adds a second linear memory that holds clocks, the log, saved globals and the edge map. The original is
validated with multi-memory off, so the client cannot address it. Injected code reaches it at constant addresses, and
its host address serves as the step's `context`. Functions, types, a table and a global are only appended, so no index
shifts and the name section stays valid. `memory.grow` reaches the host through the appended table, as a new import
would renumber every function.

## Memory growth

wasmtime cannot shrink a memory, so the module gets a fixed 256 MiB and a logical size.

- Considered: leave everything accessible, and clear stray writes with `madvise` at each reset. It is deterministic,
  but hides a client's out-of-bounds accesses, and a snapshot would have to scan 256 MiB.
- Chosen: `mprotect` everything past the logical size. Accesses trap exactly as the specification says. It costs one
  call per growth and one per reset after growth. Bulk instructions run as host code, where a protected page would kill
  the process, so the rewriter checks their ranges first.

## Reset

Memory is a private mapping of a shared image. `/proc/self/pagemap` shows which pages have private copies, and a reset
rewrites them in place. Four ways, alternated 60 times in one process on a busy machine (median µs per start):

| Way | C | Go |
|---|---|---|
| Compare up to the first difference, then copy the rest of the page | 30 | 214 |
| Compare and copy line by line | 35 | 220 |
| Copy line by line, without comparing | 29 | 171 |
| `memcpy` each page, without comparing (chosen) | 25 | 145 |

I expected comparing to win, as only 870 of Go's 13,000 private lines differ. It loses, presumably because each read of a
cold line stalls. Merging adjacent pages into one copy was not measured alone.

Without comparing, one large scenario would make all later resets slow. So every eighth reset compares, and a page that
is unchanged in eight such samples is dropped. Pages that each run rewrites with equal content then fault once in 64
runs, which accounts for Go's 1.9 faults per start. I first used exponential backoff to avoid those faults, and removed
it on reasoning, not measurement: the delay grows until it matches a page's reuse interval, so rarely used pages would
stay for good. Pages more than 8 MiB past the image are dropped at `stop`, and nearer ones past the last run's size
at every 16th reset ([command-speed.md](command-speed.md#worker-memory)).

Marking dirty pages in software was not tried, as it adds work to every store. A forked child must reopen the pagemap,
or it resets its parent's pages. With no usable pagemap, every page counts as private.

## Seeds

Go seeds its maps and `math/rand` in `_initialize`. A boot, with its snapshot, costs 200–390 µs, too much for each start,
and a few cached boots would give many nodes of one cluster the same timer jitter. A boot differs from the image in only
about 30 lines of 64 bytes, so the runtime keeps up to 1,021 boots as patches (2.2 MB), made on first use. The seed
selects the boot, and the whole seed drives every later `random_get`. Two Go nodes therefore share their `math/rand`
stream with probability 1/1,021. A build that draws nothing while it boots has one boot. Boots and snapshots are the
same kind of patch.

## Stack depth

Native frame sizes depend on the CPU and on instrumentation, so each call is charged an estimate (64 bytes, 8 per local,
and an eighth of the code size) against 2 MiB. wasmtime's own limit, 6 MiB, is only a backstop. In the three clients the
native frames were at most 0.93, 1.09 and 1.16 times the estimate, and the backstop allows 3. A handwritten module that
keeps thousands of operands live across a recursive call could reach the backstop first, at a depth that depends on the
host. Removing the check changed Go's step time by -12% to +1% in three comparisons, within their noise.

As a check, the three clients gave identical outboxes over 5,000 steps each when compiled for baseline x86-64 without
optimization. No other architecture was tested.

## Fuel and coverage

wasmtime 51 charges bulk memory instructions per byte, so the rewriter need not. WASI calls have a separate budget of the
same size: 100 per call and 1 per byte.

A probe is one byte store at the start of a basic block. Probes cost fuel, which would let the two forms of a build
fail at different points, so the plain form gets three dead constants at each site. Ids are sequential, so they collide
only past 16,384 blocks, and only the used prefix of the map is cleared and merged. That cut Go's `collect_edges` from
22–28 µs to 8–12 µs on the busy machine. Language runtimes, hash tables and sorts are skipped by name. Go's stack-growth
and write-barrier branches are inside client functions, and still count as edges.

## Go's jumps

Go compiles each jump to `PC = n; br loop`, then a fuel check and a `br_table`. The rewriter turns forward jumps into
direct branches. I guessed at 1.5 to 2 times. Alternated in one process, the unresolved build took 1.13 times as long
(quartiles 1.08–1.21) with each node's steps together, and 1.00 and 1.10 times in two noisy comparisons with nodes
interleaved. It stays. A fast path for `PC == 0` at function entry gave 0.91, 0.95 and 1.05, and was left out.

## What the tests caught

- A trap from `wasmtime_trap_new` comes back from the call as an error, so `proc_exit` crashed the harness. One from
  `wasmtime_trap_new_code` comes back as a trap.
- With a fixed-size memory, wasmtime accepted data segments past the logical size. The rewriter now checks them.
- The cache's checksum covered the machine code but not the metadata beside it.
- Of nine deliberate faults in the runtime, the tests missed one: a jump out of a dispatch loop resolved as a jump
  inside it. The program generator now produces those.
