# Checking acknowledged writes

Date: 2027-01-10

## Problem

Nodes that all lose the same write still agree, and one node has no other to disagree with. So no oracle saw
https://github.com/etcd-io/etcd/issues/14370. A check must work for any API, and must never report a correct daemon.

## Options

| Option | Outcome |
|---|---|
| Find the write in the `query`'s value at the height that its reply names | Many replies name no height, and compaction removes the evidence. |
| A linearizability checker over all replies | It needs a model of each operation, and reports stale reads, which are out of scope. |
| Read each write back after a fixed wait | A lagging replica looks like a loss. Only linearizable reads would be safe, and NATS and raftkv read locally. |
| **Read each write back after the node shows a later one (chosen)** | In one ordered log, a node that has the marker has everything that was acknowledged before the marker was sent. |

A description declares the `keys` of each template. A write is checked only if every other request on those keys was acknowledged before it
was sent. A failed or unanswered request can take effect at any later time, so it excuses the write. On raftkv most requests fail on
followers, and so `rejected` names the failures that had no effect. The requests are compared again after the check, because rules can fire during it.

The result is a `Violation`, so the sink, the minimizer and the test of a fix needed no new kind of report, and no stored format changed. A run with
a divergence has none, since a fork loses the writes of one side. The test of a fix needed one addition: the heartbeat of `submit` counted
as an accepted transaction even if a release refused the template that showed the bug.

## Results

Two searches on etcd 3.5.4 and 3.5.5 had 13 lost writes, all on 3.5.4, which has the bug. There was none in 1,309 scenarios on
3.7.5, or in the 200 of the guide's raftkv. [request-rules.md](request-rules.md) has the campaigns.

## Limits

- A daemon with several independent logs needs its checked writes in one of them.
- A loss is not reported if the cluster no longer accepts the marker. That is a stall.
- A template with wrong `keys` gives a false report, whose minimized scenario has no fault. One without them [is refused](../bugs/marker-hid-lost-writes.md).
