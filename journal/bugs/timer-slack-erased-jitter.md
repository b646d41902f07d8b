# The timer slack of NATS erased its jitter

Date: 2027-01-10

One of 39 generated scenarios of NATS stalled without any fault. Two servers dial each other at once, and each closes one of the two routes as a duplicate, which
leaves none. NATS breaks that tie by adding up to 100 ms to its reconnect delay. The description's `timer_slack_ms = 10` with `time_scale = 10` rounded every timer up to 100 ms,
so both servers drew the same delay each time. The stall came from the description.

| `timer_slack_ms` | That seed | Slowest of 30 others | CPU seconds for all 31 |
|---|---|---|---|
| 10 | Stalls | 2,518 ms | 25 |
| 3 | 1,581 ms | 1,734 ms | 20 |

The slack is now 3. Rounding with a random carry would keep the jitter for every daemon, but it would also wake nodes at more distinct times, which is what the slack is there to avoid.
etcd and hashicorp/raft draw their election timeouts from a range of a second, against a slack of at most 50 ms.
