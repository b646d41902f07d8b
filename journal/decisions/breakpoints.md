# Coverage of native builds, by breakpoints

Date: 2027-01-10

## Problem

Daemons had no coverage, so nobody could see what a description never reached. A prototype showed that etcd's bundled description ran 26%
of etcd's own blocks, and none of `defrag`, `Revoke` or `AuthEnable`. Users bring released executables, so recompiling is no option.

## Design

Each basic block of the executable gets an `int3` in the image that all of the build's processes map. The first hit restores the byte
there, for all nodes at once, and takes no simulated time, call or random number. Blocks come from a linear decode of each function,
and a function is skipped if it has an invalid instruction or a branch into one. The readers of DWARF and of Go's table are those of
WebAssembly builds, which moved to `runtimes/debug_info/`.

| Choice | Why |
|---|---|
| A hit stays removed for the whole campaign | In the prototype, a run with all breakpoints took 1.80 core-seconds instead of 1.35, and one after their hits 1.28. A search that uses coverage as feedback must instead insert them again for each unit, from its corpus, to stay repeatable. |
| Breakpoints are in the image only during a search run | Triage must not count, and confirmations must run the unchanged executable. |
| A build's first run is compared with and without breakpoints, as is each run with a failure or divergence | A program can read its own code. The run with breakpoints is then never published, so it cannot become a report. |
| A JIT is recognized by executable anonymous memory | Names of symbols would need a list of runtimes. |

## What failed

The first version gave etcd other digests, and the comparison switched its coverage off. Go's protobuf library hashes `/proc/self/exe`,
and chooses the whitespace of its JSON from that hash. The simulated file shared its pages with the image, so it showed the breakpoints.
It now has its own copy of those pages.

## Measurements

Four etcd nodes (3.6.18 and 3.7.5), eight heights, on a loaded host, one run each:

| | Core-seconds |
|---|---|
| Finding 209,796 and 162,874 blocks with their lines, once for each build and machine | 7.4 and 6.6 |
| The first scenario of an executor: loading both tables, two runs and all first hits | 6.6 |
| The next five scenarios, with breakpoints | 1.09 to 1.26 |
| The same, without | 1.05 to 1.19 |

All digests were equal.

## Breakpoints that stay

[message-edits.md](message-edits.md) adds those, in one process's own copy of the page. Go's sweeper needed no breakpoint (spin-loops.md).
