# Coverage as feedback for daemons

Date: 2027-01-10

## Problem

A daemon's coverage only filled a report. Every unit started from nothing, and a series of faults ended with its unit, after at most eight
scenarios. Faults fell on log events and file operations by kind, so code without either, such as most of a catch-up, was never aimed at.
An earlier prototype showed that coverage keeps growing: on two etcd builds, the first scenario hit 47,000 blocks, the next 39 added 10,643, and 27
of the next 40 still added something.

## What is recorded

| Option | Assessment |
|---|---|
| Insert the breakpoints that the corpus lacks at the start of each unit, and remove each at its first hit on any node | It says only that a run was new. It cannot say how rare a step is, or on which node, and a cached step would hit nothing. |
| All blocks, in each process | 22,000 blocks of etcd and 12,000 of NATS run in every start. They would cost about three times the run's other hits. Not tried. |
| **Each process's first hit of every block outside four runs without faults** | Chosen. The set depends only on the build, so a unit needs no state to be repeatable. |

The hits of a step are an event record in its outbox, outside the trace digest. They are thus a function of the node's inputs, have a node, a time
and a restart count, and a cache of steps can replay them. The record precedes the step's others, or a crash within the step would cut it off.

| 16 generated scenarios, on a loaded host | Hits in a run | Core-seconds without; with tracing | Equal digests |
|---|---|---|---|
| etcd 3.5.5 | 1,200 to 16,100 | 29.0; 31.8 | 16 of 16 |
| NATS 2.10.22 | 90 to 7,400 | 28.1; 29.5 | 16 of 16 |

These figures precede the exclusion of libraries. On etcd, generated protobuf code and gRPC had most of the new blocks after the fourth run,
and vary with sizes and timing. A list of such libraries now leaves them out. A rule by the main module's path was rejected: hashicorp/raft
is a dependency of its test daemon.

## What the search does with it

A parent stores its compressed set of features, so that each unit can count how many parents have each. A step's weight is the root of the sum
of its features' inverse cubed counts. The plain sum would prefer a rarely drawn request, with its 500 blocks of plumbing, to a rare branch in Raft.

- The first version weighed steps by rarity alone. It had no hit of etcd pull 14685 in 549 runs, where the old search had 3 in 541. The
  rarest steps were mostly read-only requests. Steps that write files, and those after the latest rule, now count three times each, and an
  extension that adds requests usually becomes the parent. Two campaigns then hit that bug within 72 scenarios. That is too little data to credit the change.
- A trigger on a function or an address was rejected, since a finding must replay on the release that fixes it.

## Two gaps that written scenarios showed

A scenario for etcd issue 14571 had no symptom in 5 of 5 seeds.

1. etcd 3.5.5 has no option for the entries that it keeps for slow followers, so it never sent a snapshot. After a restart of the other members it does,
   in 4 of 4 seeds. A graceful restart of the others does the same for NATS, in 3 of 3 seeds against 0 of 4. Before, 1 of 24 forking runs of NATS had a stream's catch-up.
2. The member then refused every write, and so only lagged. One later write by another user forked it. A lag is therefore followed up once.

## Does it pay?

Not shown. The search alone ran on etcd 3.5.4 at 57a06526, with and without coverage at the same time, for 300 core-seconds each. The machine had three to four
times as many runnable processes as cores, so only two seeds finished. Cells are the core-seconds to the first hit.

| Hit | On: seed 21; 22 | Off: seed 21; 22 |
|---|---|---|
| A lost write on one node, as in issue 14370 | 236; none | 55; none |
| A fork after a defragmentation that the patch of pull 14685 removes | None; 167 | 238; none |
| Runs | 278; 224 | 285; 139 |

Both bugs are two steps deep, and the unguided series aims at requests and file operations already. A small test daemon whose bug needs a crash within
its recovery took a median of 7 runs either way, over 11 seeds. Feedback can only pay on deeper bugs, and in campaigns whose corpus has stopped growing: at 300 core-seconds,
a third to a half of all runs are still new. The comparison needs trials of hours.

## Targets instead of parents

The weight of a parent was the rarity of its code. Every extension has all the code of its ancestors, and some incidental branch besides. So the newest
parent always won: in one search of etcd, half of 45 consecutive runs descended from one scenario, with up to 69 requests and 6 crashes. The cubed counts also made
a large operation worthless once a few descendants had it.

The search now draws a block first, by the inverse root of its count, and then a short parent that has it. A series returns to its first run in a third of its steps.

It still does not pay. These are the core-seconds to the first hit at 56dfddfa, in trials of 360 that ran at the same time. A model assigned the hits to the bugs.

| Bug | On: seed 11; 12 | Off: seed 11; 12 |
|---|---|---|
| etcd 14370 | None; 106 | 21; 112 |
| etcd 14382 | None; 169 | None; 30 |
| etcd 14685 | None; 109 | None; 111 |
| Runs on 3.5.4 and 3.5.5 together | 382; 728 | 620; 637 |

All three bugs run only code that passing runs have too, and [restart cycles](many-attempts-in-a-run.md) find them without feedback. A guided series takes
runs from those. The bugs that feedback could help with, such as etcd 20271, were hit by neither side in such short trials.
