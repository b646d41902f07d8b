# Where the CPU time of daemons goes

Date: 2027-01-10

## Profile

Ten fault-free heights of CometBFT 0.38.21 and etcd 3.7.5 at da0dfd44, on one core of a loaded host
(`python benchmarks/daemon_profile.py CAMPAIGN --nodes N`). The rows in percent are shares of the CPU time.

| | CometBFT, 4 nodes | 16 nodes | etcd, 4 nodes | 16 nodes |
|---|---|---|---|---|
| Core-seconds | 1.17 | 14.2 | 1.23 | 7.7 |
| Supervisor, user mode | 44% | 45% | 46% | 46% |
| Supervisor, kernel | 9% | 6% | 11% | 12% |
| Daemon, user mode | 33% | 38% | 29% | 27% |
| Daemon, kernel | 13% | 12% | 14% | 15% |
| Calls that reach the supervisor | 12,822 | 78,816 | 19,575 | 108,389 |
| `epoll_pwait` | 2,656 | 19,932 | 3,654 | 21,292 |
| `nanosleep` | 1,254 | 8,941 | 5,302 | 28,953 |
| `futex` | | 2,000 | 2,864 | 13,605 |
| `read` | 642 | 10,544 | 1,466 | 7,296 |

An earlier profile of 7df98ba with `perf` split the daemon's share further. On 16 CometBFT nodes, logging took 13% of all CPU time,
signatures 5%, Go's scheduler and gossip loops 3%, and garbage collection 2%. The supervisor spent a further 17% on the 201,737 log
lines. Boots took 15% of a run on 4 nodes, and 5% on 16.

## Roofline

| Limit | CometBFT, 4 nodes | 16 nodes | etcd, 4 nodes | 16 nodes |
|---|---|---|---|---|
| Speed-up if Python were free | 1.8 | 1.8 | 1.9 | 1.9 |
| If only the daemon's own instructions remained | 3.0 | 2.6 | 3.4 | 3.7 |

No faster supervisor can therefore reach a factor of 3 for CometBFT. That needs the daemon to execute less: fewer log lines,
and no second execution of the steps that two scenarios share.

## The search, with all its stages

A unit of etcd 3.7.0 at e32d3e75, replayed under `perf`: the supervisor had 50% in user mode and 13% in the kernel, and the daemon 24% and 13%. A free supervisor would thus give a
factor of 2.7 at most, on top of the 1.55 so far. No function of the dispatch has more than 5% of Python's time, so that gain needs all handlers of frequent calls compiled, with the scheduler. That was not tried.

The one peak was the survey of the `threads` stage, with 24% of Python's time in that unit. Half of it reads the function table, once for each process. The other half hooks every function, in every node.
The list of those functions is now made once for each build, which takes a node's share from 0.12 to 0.045 s. That is about 2% of the unit, and three alternating replays
could not show it: 0.80 to 0.86 core-seconds for each run before, and 0.77 to 0.99 after, at a load of 200.

`py-spy` misleads on a loaded host. It put 70% of the samples into the wait for the daemon, which includes the wait for a core.
