# What a verdict is worth

Date: 2027-01-10

## Problem

`clean` looked the same after a minute and after three days. Its only hint, "no longer growing", concerned lines of code, and appeared while the search still reached
new protocol states. Nothing said that the very code that a release had changed never ran.

## States

The timeline already has the size of the corpus at each unit's start. The verdict gives the gain over the last buckets that hold a tenth of the scenarios.
The size after the last unit would be more exact, but it depends on the order of records, so coordinators would disagree. With one bucket the verdict says
that it cannot tell. Reading that case as "no new state" would have reassured exactly the shortest campaigns.

## Changed functions

The first unit of a campaign hashes each source function of each build, from the basic blocks that coverage counts. So the names match those of the coverage in
both runtimes. The table is a record that no prune frees: 2.6 to 8.9 KB for the bundled clients. A coordinator compares two tables once, and a query only subtracts the executed functions.

| Option | Why not |
|---|---|
| Compare the two files in `forkhunt gate` | It would download and disassemble builds, for seconds to minutes, and the dashboard could not. |
| A task with both builds | A prune frees the earlier release's files, and a verdict would wait for one more task. |
| `code_features.compare_code`, which tests fixes | For native builds it names symbols, not the inlined functions of the coverage. It also needs both files. |
| Compare with the previous campaign | After a blocked candidate, that shows only the fix, and hides the release's other changes. |
| Ignore field offsets and local variables | It is less noisy, but misses the use of a wrong field or swapped operands. A function that is listed in vain costs less than one that is missed. |

The start of a campaign stores the release to compare with. Deriving it in each query visited all campaigns, which the test of costs on a long history caught.

| Measured, in CPU time on one busy core | Result |
|---|---|
| Hashing an etcd 3.5 of 14,779 functions, once for each machine | 4.2 to 4.7 s besides the 7 to 9 s for its blocks. The table has 157 KB. |
| etcd 3.5.4 with the fix of issue 14370, which edits `raftNode.start` | 4 changed functions: that one, and three that are inlined into it |
| etcd 3.5.4 to 3.5.5, with its dependencies | 1,309 changed functions, compared in 24 ms |
| A verdict with 3 builds of 20,000 functions, all changed | 204 ms once for each coordinator, and then 0.1 ms. Without a cache of the result, each query took 12 ms. |

The price is noise. Ten seeded bugs of the WebAssembly clients, each of which edits a few functions, changed 1, 3, 3, 5, 6, 8, 20, 37, 48 and 123 of about 200 functions.
I read the patches of 37 and 48: one changes what is inlined, and the other adds a field to a central structure. Only those that never ran are listed, which is about 1% of these clients' functions.
Whether the edited function is always among the changed ones was checked only for one bug, in both runtimes.
