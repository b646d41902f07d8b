# Graceful stops, membership and logins for described daemons

Date: 2027-01-10

## Problem

Public bugs of released daemons need what operators do. Of 15 reports that a study read, two needed a member to join or leave. In the set `real`, one
needs a stop by SIGTERM during a catch-up, and one needs authentication. A scenario had only crashes, and a fixed set of members.

## Graceful stops

A stop is a crash with `grace_ms`, and no action of its own. So every mutation, upgrade and minimization of a crash applies to it. The kernel does not
learn of the exit: the process loses its threads and descriptors, and the host stays until the crash. That also gives the case in which a shutdown takes too long.

## Membership

| Option | Assessment |
|---|---|
| Templates for adding and removing, chained by events | No new code. But the minimizer removes single rules. A daemon that starts without having been added exits, and every run is seen by the sink, so each such variant would be a false report. |
| An operator in the simulator's Python side | It needs new returns from the kernel for replies and timeouts, and state that checkpoints, shadows and recorded inputs would each have to know. |
| Removing a member, wiping its disk and adding it again | A wipe before the removal has committed is a Byzantine fault, and reusing an identity is unsafe in Raft. Both would give false forks. |
| **The changing node asks the others, from the list of members** | All state is in the cluster itself, so a crash or a lost reply only repeats an attempt. Every subset of the rules is a valid scenario. Nodes never lose a disk. |

A stored scenario is validated when it is decoded. A mutant with too many changes would therefore have been a hit that cannot be read. So such
changes are ignored by one function, and only a user's file gets an error.

etcd compares `--initial-cluster` with the cluster's members, so a joining daemon's arguments are expanded only after the confirmation. It exits if
that list has changed meanwhile, or if its release is older than the cluster's. Those exits are the description's `refusal`. Ignoring every exit before the
first value would have hidden a panic while installing the first snapshot.

etcd refuses changes until all members have been connected for five seconds. In the first run that delayed a join by ten heights, so two of the three
variants switch that check off.

## Authentication: a wrong guess

A token signed with a key of the description, and with a revision that no run reaches, seemed to need no mechanism. etcd accepts it for writes. But a read
requires the exact revision, so all 7 scenarios that enabled authentication stalled or lagged. Descriptions now have logins, which a failure of the query triggers. They cost nothing until then.

## Measurements

Generated series with a change forced into each, for 100 s on one core, before the logins:

| Daemon | Runs | With a join; a reply to it | With a leave; a reply to it | With a graceful stop | Did not finish |
|---|---|---|---|---|---|
| etcd 3.6.18 and 3.7.5 | 100 | 50; 42 | 35; 21 | 41 | 8 |
| hashicorp/raft 1.7.3 and 1.8.0 | 135 | 79; 76 | 42; 15 | 54 | 1 |
| NATS 2.14.10 and 2.15.3 | 39 | | | 23 | 1 |

With logins, six of etcd's eight finish. One is the public issue 18667. In the last, a joining member crashed four times during its first start, and then never caught up.
That was not confirmed outside the simulator. The stall of hashicorp/raft is its known snapshot loop. That of NATS had no fault: two servers kept closing each other's route as a duplicate.

## NATS and ZooKeeper

- The members of NATS are the replicas of its stream. A join sets their number to that of all nodes. Adding one to the current number was rejected, because two sponsors
  with old lists could scale the stream down again.
- A metadata leader of 2.14.10 that removes itself stays a replica, and the request gets no reply. The gateway then removes it from the stream. The trial
  before a campaign accepts a confirmed change without a reply.
- In 30 runs of 2.15.3 with a change each, 28 finished. Two runs of five nodes stalled before any change ([the causes](../bugs/stalls-at-the-start-of-nats.md)).
- ZooKeeper uses incremental reconfiguration, which 3.4 lacks. So `membership = false` removes the table from a build. Nine generated runs of 3.9.4 with a change finished, six of them with faults.
