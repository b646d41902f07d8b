# One description for all releases of a daemon

Date: 2027-01-10

## Problem

A recipe listed each release with its own copy of the build commands, so old releases needed scripts and edited descriptions. etcd 3.5
refused the flag `--snapshot-catchup-entries`, and NATS had only an example that started the `nats` command for each request.

## Decisions

A recipe has one `[release]` table, whose commands get `$RELEASE`. Go's checksum database verifies a download. The default releases stay
pinned in the repository as well.

| etcd's renamed options | Assessment |
|---|---|
| Flags | A release refuses one that it lacks. |
| Environment variables of both names, for all releases | Unknown ones are ignored, but 3.6 knows both names, and is expected to refuse them together. Not tried. |
| **The new name for all, and the old one in an override for releases before 3.6** | Ran on 3.5.2 to 3.7.5. |

| NATS's client | Assessment |
|---|---|
| The `nats` command | A process for each request took 70% of a scenario's CPU time. |
| Raw TCP steps | They cannot tell an expired message from a gap, which takes two requests. |
| **A gateway process on nats.go** | Any JetStream request is one HTTP template. |

The NATS templates use only the API of 2.10, because a newer feature in a cluster with older servers is an operator's error. A checked
write has a subject of its own, and its check skips a message that is older than the stream's first. So limits can remove messages,
and a gap or another message at that sequence number is still a lost write.

## What failed

- raft-boltdb 2.3.1 does not build with hashicorp/raft 1.8.0, whose go-metrics lacks the package `compat`. raftkv uses 2.3.0.
- NATS 2.14.11 needs Go 1.27, so the defaults are 2.14.10 and 2.15.3.
- One `--release` gave a campaign of one build, and four gave clusters smaller than the number of builds. Both files were refused.
  The builder now adds `VERSION-copy` to the first, and raises `node_counts` for the second.
- Two NATS trials got the blocking report "every build halts without any fault". Triage confirmed a stall of three nodes in a
  cluster of six, and NATS refuses six replicas. It now keeps a daemon's cluster of three or more nodes at its size.

## Campaigns on the default releases

| Daemon | Scenarios | Result |
|---|---|---|
| NATS | 195 and 228 | `clean` |
| CometBFT | 208 | The two known failures: the block times of 0.40.1, and a crash during the creation of a database |
| hashicorp/raft | 203 | One blocking stall |

That stall is the library's. With `TrailingLogs` 0, a follower had uncommitted entries up to index 17, a snapshot at 14, and no entry 14.
It rejected each append after 14 with "log not found", and the leader sent the same snapshot again. The open report
https://github.com/hashicorp/raft/issues/697 has the same loop, from a stale entry instead of a missing one.
