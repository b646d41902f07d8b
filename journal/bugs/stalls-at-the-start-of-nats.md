# Correct NATS releases could be blocked for a stall at their start

Date: 2027-01-10

Three runs of NATS 2.15.3 had stalled at height 0 without a fault. All three logs had duplicate routes, so the guess was that the simulator provokes
collisions by starting all nodes at one moment. That was wrong for one run, and incomplete for the others.

## Two joining servers

A new JetStream cluster expects as many servers as its configuration has routes. The description gave each node a route to every other one. With five nodes of
which two join later, three servers waited for a fourth: 40 of 40 seeds stalled, although in the one log that was read the routes had settled within 9 seconds of the daemon's clock. With both joins at height 1, the report
was a blocking `no recovery`. The search generates such scenarios.

| Option | Assessment |
|---|---|
| Routes to the other initial members | Four members would expect three servers, and two of them would be a quorum. |
| `nodes = "members"` | Two joining nodes would have no configured route to each other. |
| Two lines of routes, one of which `initial_variables` turns into a comment | It worked, but `membership = false` then removed those variables. |
| **`nodes = "seeds"` (chosen)** | An initial member lists all initial members, itself too, and a joining node lists all nodes. |

## Collisions

The two other runs had latencies of up to 1.6 and 2.9 seconds on the daemon's clock, against 100 ms of jitter before a reconnect. Both finish with today's runtime.

| Network, three nodes, 30 seeds | Slowest first height with one start | With starts 330 ms apart |
|---|---|---|
| Default | 1,635 ms | 1,428 ms |
| 40 ms and 20 ms of jitter | 1,989 ms | 1,530 ms |

None of those 120 runs stalled, so they cannot show that staggered starts prevent it. Two servers also redial together after a partition, and staggered starts would
change every daemon's runs. They were not built.

Such a stall could block, however. `incompatible` needed only one stalled run of the mixed cluster and one finished run of each build, and `halt` only
one seed of the default cluster. Both now require that the stall recurs with three other timings, or outlasts the recovery timeout.

## Joins in a mixed cluster

Of 36 scenarios without faults, 21 had a join.

| Description | Nodes | Stalls | Lags |
|---|---|---|---|
| Routes to all others | 2.14.10 and 2.15.3 at random | 1, with two joins | 8 |
| `seeds` | The same | 0 | 9 |
| `seeds` | One of the two releases | 0 | 0 |

In the two lags whose logs were read, the joining server had another release than the metadata leader, was confirmed as a replica, and never served the stream.
That was not confirmed outside the simulator. Those reports remain.

A join at `height = 1` without `type = "finalize"` fires before the stream exists, and NATS can then place the stream on the wrong servers. The search generates no such rule.

**Tests.** `test_nats_starts_without_its_two_joining_servers` in `tests/daemons/test_operations.py`, and
`test_halt_without_a_fault_in_one_timing_blocks_only_if_it_lasts` in `tests/simulator/test_stall_reasons.py`.
