# Snapshots and a step cache for daemons

Date: 2027-01-10

## Problem

Every run of a daemon booted every node and executed every height again, although a search extends its scenarios and a minimizer changes one
rule at a time. [The profile](daemon-profile.md) shows that a faster supervisor alone gains less than a factor of 2.

## Options

| Option | Result |
|---|---|
| `Checkpoint`, as for WebAssembly | It needs an equal header and genesis, and an added trigger changes the genesis. It also restores all nodes, even those that a fault never reaches. |
| Copying dirty pages | Not tried. The kernel of an earlier prototype had no soft-dirty tracking. |
| **A fork of each process, and a cache from each node's inputs to its outputs** | Chosen. A prototype was exact in 948 of 948 runs, and made the search 1.23 (CometBFT) and 1.50 (etcd) times cheaper. |

The kernel reruns each scenario from time 0. A step's key is a hash chain over the node's start and inputs, so an evicted step becomes
reachable again once it has been executed.

- **A cached step charges the work that it first took.** Charging less would stretch the budgets, but a unit would then depend on what its
  executor had run before, such as the first comparison of a build with and without breakpoints. As it is, nothing depends on the cache. It can
  outlive a task, and decide by the host's clock and memory. The cost is that the search's scheduler cannot see which stages are cheap.
- **Pending calls are values.** The prototype pickled closures, cell by cell. Now a closure in a node's state is an error, and blocked calls
  are bound methods. A rule's request is still a generator while it is in flight, and its node is not saved meanwhile. That cost 50 to 67
  of the 210 to 270 saves in a unit of etcd.
- **The last height and the triggers on files are not part of the key.** Triggers are matched outside the node. `LastHeight` records the
  highest height that the node has compared with the last one. The prototype guessed that from the finalized height, which a query that skips
  heights can exceed.
- **Forks share one seccomp listener**, since a filter chain can have only one. After `SIGSTOP`, the kernel repeats a parked process's
  notification, and another process's listener could answer it. Notifications are therefore routed by process id.
- **The bound is in bytes.** A new snapshot counts the private dirty pages of its original. Those sums are too low once an older snapshot is
  evicted, so an eviction measures the proportional sizes again.

## Costs

For a node of etcd or CometBFT, pickling takes 2.5 ms, a fork 1.3 ms, unpickling 2.6 ms, the measurement of a size 0.7 ms, and the exit 2 ms.
With the later page faults, a save and a restore take 14 to 19 ms together. The JVM and Node.js continue from snapshots with equal digests.

The interval between saves is Young's, with a branch in the role of a failure. It matters little:

| Interval of new; repeated steps; at a branch | Saves in 48 runs of etcd | Repeated share of the cached work | CPU time over that of the new steps |
|---|---|---|---|
| 1; 0.5; none | 177 | 26% | 1.30 |
| 0.5; 0.3; none | 398 | 17% | 1.28 |
| 3; 0.4; 0.15 | 103 | 32% | 1.31 |
| 1; 0.5; 0.15 | 206 | 24% | 1.29 |

Where scenarios share little, saves are pure cost. In one comparison the first row made 20 scenarios of CometBFT 9% dearer than no cache, and in
another 2% cheaper. The shipped 2.5; 0.5; 0.15 was 10% cheaper in the second.

## Results

[performance.md](../../docs/performance.md#daemons) has the comparison with 7df98ba. The cache alone made 20 scenarios of etcd 1.17 times
cheaper, and a branch at height 50 about 4 times cheaper than its parent.

The search misses its target of 3 by far, because most of its work is new. In the scenarios of a unit of 7df98ba, 14% (CometBFT) and 43% (etcd)
of the work was cached. With the present generators it was 23 to 34% and 29 to 39%. Each series draws a new seed and cluster, and a run goes on
for several heights after its last fault. With a cached share of 40%, no cache can gain more than 1.7.

A branch at height 50 spends a third of the supervisor's time on the final query of all 50 heights, which is always new.

## The minimizer

For a daemon it first cuts the heights and removes rules, from the latest, with the same seed and cluster. Later passes remove only single rules,
and try no further seeds. Seven forks of seeded bugs, in core-seconds on a loaded host:

| Rules before | 7df98ba; rules after | The cache and the faster runs, with the old order | With the new order; rules after |
|---|---|---|---|
| CometBFT, 11 | 124; 3 | 82 | 52 and 58; 4 |
| CometBFT, 14 | 85; 2 | 69 | 50 and 59; 2 |
| CometBFT, 9 | 88; 4 | 76 | 77 and 78; 6 |
| etcd, 20 | 39; 3 | | 15; 3 |
| etcd, 7 | 51; 2 | 24 | 24; 2 |
| etcd, 5 | 29; 1 | 16 | 17; 1 |
| etcd, 2 | 12; 1 | | 6; 1 |

Both orders gave forms of the same size in all five comparisons. The two larger forms than in 7df98ba thus come with the other schedule, in
which the old order ends at 4 and 6 rules too. Removing rules to a fixed point before any other pass was tried first, and saved no run.
