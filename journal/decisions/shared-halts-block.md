# A halt that all builds share blocks by default

Date: 2027-01-10

## Problem

`is_stall_allowed` returned true by default, so a halt of all daemons was `clean` unless a default cluster of honest nodes had it too. The same held for
plug-ins without that method, and for Raft after any membership command. A shared livelock was `clean` if injected votes or latency excused more
rounds than 50 simulated minutes reach. Five tests were expected failures.

## Options

| Question | Option | Result |
|---|---|---|
| The default | Never allow a stall | Timeouts that do not grow make every election fail on a slow network. Three of eight stalls in 31,205 generated Raft scenarios had no membership command, and all three had over 340 ms of latency. |
| | Allow it only on a slow network or with a wrong clock, and retry without that | Chosen. Daemons get 200 ms, and unknown protocols the default network. |
| Wrong clocks | Allow every stall after a skew | A halt after a skew of 1 ms stays `clean`. |
| | Move the clocks back to the true time | A correct client can wait until its clock passes a stored timestamp. |
| | Move all clocks forward to the latest | No clock is then behind anything that was stored. But correct CometBFT blocked: started before its genesis time, it sleeps for the difference, whatever the clock does later. |
| | The same, with skews of at most 30 s, or with a restart of all nodes | Chosen. The first finds a halt in memory, and the second a stored one. |
| Raft | Allow any stall after a membership command | As before. |
| | Allow it only while nodes have applied different entries | Nodes with equal entries agree on the membership, so the voter with the most recent log can win. But one stall of that sample then blocked: a node had applied a removal, lost its unsynced commit index in a crash, and needed the removed node's vote. |
| | The same, or after a crash | Chosen. None of the eight blocks. |
| Excused rounds | Count them anyway | Correct builds fail them too. |
| | Wait until the cluster is past them | Chosen, with two more waits of up to 11 hours. Only a cluster that has already failed 40 rounds gets them. |

A described daemon reports no state, so all its nodes seemed to stay in round 0, and a minute of failed elections would have blocked. Its round is now that
of its last logged vote. The first wait also grew by the length of the run, because delays before a reconnection grow with an outage.

## Correct builds

Campaigns ran at de9d77e9, or a few commits later, on a machine with a load of about 100 on 32 cores. Those of etcd and CometBFT were stopped during the triage
of their known findings and failures, and continued as search units alone.

| Builds | Scenarios | CPU seconds | Stalls | Blocking stalls | Verdict |
|---|---|---|---|---|---|
| Raft | 2,685 large, 4,349 small | 379 | 1 report | 0 | `clean` |
| raftkv, 1.7.3 and 1.8.0 | 595 | 601 | 2 | 1 | `incomplete` |
| etcd, 3.6.18 and 3.7.5 | 344 | 730 | 0 | 0 | Not `clean`, as before |
| CometBFT, three releases | 187 | 770 | 4 | 0 | Not `clean`, as before |
| Nerova | 695 large, 1,255 small | 148 | 1 report | 0 | `clean` |
| Tendermint | 369 | 214 | 0 | 0 | `clean` |

These samples have few stalls, so etcd and CometBFT also ran directed scenarios: skews of an hour, outages of half the nodes for 30 to 40 s, a crash of all nodes, a start
before the genesis time, and for CometBFT a twin. Only CometBFT's early start stalled, and it led to the last row on clocks above.

The new stall of raftkv is the library's. A follower that has compacted its log up to its snapshot, and has later entries, refuses an append that follows
that snapshot (`failed to get previous log`). The leader goes back to index 1, and has no snapshot to send. Upstream discusses the missing check in
https://github.com/hashicorp/raft/issues/86 and https://github.com/hashicorp/raft/issues/205. The cluster stayed halted for 300 s. With the library's default
limits the scenario finished with 5 of 5 seeds, and with 8 trailing entries with 3 of 5. The description keeps its low limits, which are what reaches snapshots.

## What remains

A livelock does not block if it needs a fault which fails every reachable round. Correct builds have that too. [raft-halts.md](raft-halts.md) replaces the rule for Raft.

## Tests

`tests/simulator/test_forbidden_stalls.py`, `tests/simulator/test_shared_bugs.py` and `tests/daemons/test_shared_halts.py`.
Two tests in `test_stall_blame.py` used the old default to get a plug-in that allows every stall, and now say so themselves.
