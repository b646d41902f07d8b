# Probes, source locations and coverage

Date: 2027-01-08

## Problem

Grouping by intervention, operand feedback and a coverage report all need evidence from inside a build, with source
locations. The old edge map was never switched on, had no counts, wrapped at 16,384 edges, and named no source.

## Probes

- **Insertions, not a second rewriter.** A planner in Python returns code to insert at offsets of the original module,
  and the one rewriter writes it. Frame sizes and Go's jump resolution still see the original, so the stack limit and
  the outputs are equal. The rewriter's offset map also gives backtraces their lines.
- **One table for all instances.** A memfd is mapped over the end of each slot's control memory. There is nothing to
  collect, and clearing takes 2 µs. Go boots lazily and its boots are cached, so a boot runs on zeroed tables that are
  then restored. Otherwise a switch would stay in every later instance of that boot variant.
- **Fuel.** The ordinary runtime charges 3 units a block so that the old edge probe cost the same. That charge stays,
  because stored scenarios depend on it. Probes cannot be free, so a probed runtime has a higher limit by default. The
  coverage sample uses the ordinary limit instead: success with probes then implies success without, and a run in which
  a probed node runs out of fuel is repeated without probes.
- **Which functions.** Names are not enough: Rust's `core::slice::sort` holds the client's inlined comparator. A function
  is probed if any of its frames is in a client file. That makes the first probed build wait 2 s for the debug information.

docs/coverage.md has each probe's cost.

## Locations

- Go's program counter on WebAssembly rises only at resume points, calls and inlining boundaries. The dispatch table gives
  each block's range of counters, and the return address that each call stores pins the rest. Other lines do not exist.
- Go's `-gcflags=-trimpath` would put the temporary directory into the build information. The module path is now the
  directory, `clients/go`.
- zig compiles its C library with absolute paths in DWARF unless `-s` is given, and `-s` strips the whole module. The
  Makefile runs zig's link command again without `-s`. The code sections have the same size as before: 46,094 bytes for C
  and 134,025 for Rust.
- Wrong guess: a DWARF row with line 0 has a usable file. It keeps the previous row's, which made `Vec::from_iter` client code.
- Wrong guess: every function has a DWARF entry. With line tables only, one without inlined callees has none. A build
  without optimization showed it: it had no lines at all.
- pydemumble needs Python 3.12, so the demangler is pycxxfilt.

## Sampling

CPU time of equal units, relative to no coverage. The machine was shared, and single units vary by 40%.

| Option | Time | Memory | Result |
|---|---|---|---|
| Last quarter of each unit, and every new corpus entry again | 1.19 (12 units) | PSS 233 to 425 MB, in one process before and after | In the first minutes 10 to 25% of the runs are corpus entries. Both pools of instances grow to 64 nodes. |
| Every node | 1.03 (25 units); 1.07 on fault-free runs | Not measured | Exact, but audits and analyses would still fill the ordinary pool |
| **A quarter of the nodes of every run** | 1.01 (25 units) | Peak RSS 403 to 460 MiB | The same line counts as with every node, after 30 small units |

A quarter of the nodes sees every scenario, so a rare transaction is seen, and it splits the pool instead of doubling it.
Paired runs later put its cost at 11 to 12% of a large cluster, so only one such run in 8 is sampled now
([one-core-speed.md](one-core-speed.md#after-the-new-stages)).

Records name files and lines, not block indexes, so a release that finds other blocks still reads them. A worker leaves
out what it has submitted, and a coordinator what is stored.

## What a campaign misses

5 minutes on 3 cores, 16,094 scenarios. The last new line came after 622 scenarios in C, 1,767 in Go and 87 in Rust.
The classes are model-labelled, from reading the code.

| Class | C: 958 of 964 core lines | Go: 1,020 of 1,031 | Rust: 867 of 880 |
|---|---|---|---|
| Invalid genesis or node index, which the harness does not send | | genesis.go 48, 51; node.go 60 | node.rs 45-52 (6 lines) |
| A file with a valid checksum and invalid content. Reachable only by a restart from another, faulty build. | ledger.c 76, 164; validators.c 79 | storage.go 130, 134, 137, 141; validators.go 86, 91; recovery.go 59, 160 | |
| Out of memory, or a message above the ABI's limit | codec.c 10 | | message.rs 101 |
| Probably executed, but its remaining instructions are on an error path | codec.c 57; validators.c 12 | | genesis.rs 45, 49; node.rs 115; validators.rs 37, 66 |

So no listed line is reachable on correct builds, and that flatters the search. Against builds without optimization, on
142 corpus entries, the optimized builds listed 26 of the 47 unexecuted core lines. 20 had no instruction of their own, and
1 counted as executed. At least these of the 20 are reachable (3 in C were not read):

- c/core/catch_up.c 23: a BLOCKS message that would exceed 65,536 bytes.
- c/core/catch_up.c 35: a commit whose block does not decode.
- c/core/message.c 53 and rust/core/src/message.rs 119: an unknown message type.
- c/core/message_store.c 125: more proposals in a round than the store keeps.
- rust/core/src/mempool.rs 25: a full mempool, or a transaction that is too long.

Whether the 5-minute campaign reached them is not known. Counting the outcomes of comparisons would show them in an
optimized build, at 1.25 to 1.5 times the time of a probed node. It was not tried.

## What probes cost

Measured at bd9548c. Nothing ever read the `DISTANCES` probes, so they were removed.

| Probe | Records | Switch | Time of a run: C | Rust | Go |
|---|---|---|---|---|---|
| `BLOCKS` | Entries of each basic block | | 1.07 | 1.08 | 1.07 |
| `COMPARISONS` | Executions by comparison and operand relation | Inverts the result for one relation | 1.33 | 1.49 | 1.25 |
| `OPERANDS` | The last 8 operand pairs of each comparison | | 1.22 | 1.39 | 1.17 |
| `DISTANCES` | The least nonzero distance of each comparison | | 1.20 | 1.32 | 1.13 |
| `STORES` | Executions of each store | Skips it | 1.12 | 1.30 | 1.07 |
| `CALLS` | Executions of each call without a result; in Go, of any call of client code | Skips it | 0.99 | 1.08 | 0.99 |
| All | | | 1.93 | 2.23 | 1.52 |

These are medians of 7 alternating runs of 32 nodes, relative to the ordinary runtime, on a shared AMD EPYC machine. Single
runs differ from them by up to 45%. `python tests/runtimes/benchmark_wasm.py BUILD` times the steps alone.

| | C | Rust | Go |
|---|---|---|---|
| Reading the debug information, once for each build and machine | 2.1 s | 2.0 s | 1.9 s |
| Instrumenting and compiling, once for each combination of probes | 0.4 core-s | 0.9 core-s | 5 core-s |
| Clearing all counters | 1.3 µs | 2.0 µs | 1.9 µs |

The Raft adapters take 8 to 13 s to read. `python benchmarks/coverage_cost.py CAMPAIGN.toml` measures a search: with
coverage it takes 1.01 times as long (median of 25 units, range 0.64 to 1.36), and an executor's peak memory is 460 MiB
instead of 403. A worker sends each line once for each campaign, about 27 kB for the three clients.
