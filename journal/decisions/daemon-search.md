# Searching daemons: events, planned rounds and series of faults

Date: 2027-01-08

## Problem

A CometBFT daemon that resets its lock at each round was missed in 1,042 scenarios. In only 5 of 400 did a locked node prevote in
the next round. Streams are encrypted, so a rule could select traffic only by time, link and height. Crashes counted file operations,
and so fell on the most frequent ones.

## Events

| Option | Result |
|---|---|
| Tag each segment with its sender's last vote | Not built. It changes stored digests, and does nothing for files. |
| A message to no receiver, as for logged votes | Not built. It flushes the streams, so removing a rule would change the run. |
| A record outside the trace digest | Chosen. Two stored scenarios of the previous release keep their digests. |

The runtime matches patterns and globs, which it gets in the genesis. The kernel compares only a checksum of the trigger, which does
not depend on the other rules. A key that ends a rule at an event was not needed: the generator knows times from the previous run.

## Planned rounds

Nodes relay votes, so one vote cannot be withheld. Two sides each form a quorum with the same pivots, and a twin is on each side. One side
is cut off at a vote. The other must vote nil, and must not learn the locked block. How it was kept out decided the yield:

| The excluded side's traffic from the pivots | Lock-reset forks | What went wrong |
|---|---|---|
| Dropped | 0 of 76 scenarios | It got the quorum with the retransmissions, and precommitted the block. |
| Dropped both ways | 3 of 64 | Retransmissions come in one burst, in which a quorum claim overtakes the votes. |
| Held | 1 of 74 | A pivot's prevote and precommit often left together. |
| Held, with 40 to 80 ms of delay on all links, and sides chosen by the proposer order | 11 of 625 | The burst still taught it the block, which it then proposed. |
| Delayed by a constant (shipped) | 32 of 944 | |

With the bug on every node, 11 of 24 one-round plans fork. The proposer order alone had no measurable gain: 1 of 68 scenarios
with it, and 1 of 81 without, although the latter had the bug on every node.

## Series of faults

Each further scenario repeats the last one with a fault at one of its events. The event is drawn by directory and kind before occurrence.
The fault is a crash, or a change to a quorum that shares few nodes with the last one.

- The first etcd trial bug was an equivalent mutant: an empty hard state always differs from the previous one, so every entry was still synced.
  A search test failed until the log showed that.
- Low snapshot thresholds sent a snapshot to nearly every lagging member, which replaces its log. Descriptions therefore have variants.
- Without a crash before the planned faults, and pivot crashes before a sync, cometbft#6031 was missed in 7,338 scenarios with the WAL on a
  second disk. With both, 9 of 17,154 scenarios (6 core-hours) equivocate. In the 6 that were traced, a power loss undid the rename of the
  signing state, and one disk prevents it.

## Trial bugs

`python benchmarks/daemons.py search CAMPAIGN` on one patched and one unpatched build, without triage. The patches are in
`benchmarks/patches/daemons/`. They were written before the generator, by its author, and it was tuned on them. Each cell has
scenarios with a fork, with a rule violation, and in all. The ordinary generator had 5 core-minutes.

| Bug | Ordinary generator | Daemon stage | Its core-minutes |
|---|---|---|---|
| cometbft-lock-reset | 0, 0, 171 | 32, 38, 944 | 20 |
| cometbft-quorum-rounding | 0, 20 or more, 182 | 19, 286 or more, 989 | 20 |
| cometbft-replay-skips-parts | 0, 0, 178 | 7, 11, 1,111 | 20 |
| cometbft-timeout-unlocks | 0, 0, 200 | 11, 12, 1,079 | 20 |
| cometbft-wal-unsynced | 0, 0, 203 | 12, 21 or more, 1,153 | 20 |
| cometbft-stale-unlock | 0, 0, 198 | 4, 5, 30 selected two-round plans with the bug on every node | |
| cometbft-relock-round | 0, 0, 185 | 0, 0, 685, before the constant delay | 15 |
| etcd-entry-applied-twice | 116, 0, 243 | 184, 0, 952 * | 15 |
| etcd-entry-unsynced | 11, 0, 257 | 33, 0, 852 * | 15 |
| etcd-heartbeat-commit | 0, 0, 262; panics | 13, 0, 937 *; panics | 15 |
| etcd-vote-not-loaded | 0, 0, 249 | 1, 5, 214 | 5 |
| etcd-vote-unsynced | 0, 0, 250 | 1, 8, 242 | 5 |
| etcd-early-ack | 0, 0, 275 | 0, 0, 1,144; one panic | 20 |
| etcd-longest-log-wins | 0, 0, 263 | 0, 0, 620 | 15 |

Unpatched etcd forks in 24 of 1,831 scenarios. The rows with * include such forks, so heartbeat-commit shows none of its own. The stage's other
etcd rows used builds in which that fork is fixed. At first this was overlooked, and early-ack and longest-log-wins seemed found.

Three bugs do not fork:

- relock-round needs four rounds without a decision. Most three-round plans decide in their second round.
- longest-log-wins probably needs the deposed leader to learn the new term from a follower, while the new leader cannot reach it. A quorum
  change never cuts a single link.
- early-ack probably needs the thread schedule to send the acknowledgment during a sync of at most 100 µs.

## Unpatched builds

`forkhunt run --duration 880s --jobs 8`, with seeds 15 to 20 for each target. Every saved scenario was traced to the software, and none
to the harness or a description.

| Builds | Core-hours | Scenarios | Findings | Blocking reports | Other reports |
|---|---|---|---|---|---|
| CometBFT 0.38.11, 0.38.21 | 12.3 | 28,823 | 0 | 41, all a crash while goleveldb creates a database | 6 stalls after a backward skew |
| etcd 3.6.18, 3.7.5 | 12.2 | 21,254 | 19, all the known fork | 4 panics | 2 stalls |

Details of etcd's fork and panics are withheld. The fork gives 2 to 4 findings in a campaign, because no logged vote breaks a rule, and so only the
builds and the kinds of rules identify it.

Both stalls are a reported safety bug, etcd#22442. `ReadAll` skips entries up to the snapshot's index, and with them the truncation of
later ones. A restarted member had a snapshot of term 4 and a last entry of term 2, and voted for a candidate without its committed
entries. With that truncation patched in, both scenarios finish. No revision differed, also in 12 edits of one scenario, so the gate
sees only a stall that does not block. Comparing the terms of committed entries would show it, but etcd does not log them.

## Cost

Audits take 3 to 6% of a campaign's CPU time, because units are longer, against 18 to 25%. A campaign runs 0.6 to 0.9 scenarios for each
core-second of search. For 4 CometBFT nodes and 10 heights, on a machine with a load average of 35 to 65:

| Change | Core-seconds |
|---|---|
| None | 1.33 and 1.39 |
| No transaction index, and `timeout_commit` of 300 ms (shipped) | 1.07 |
| Also `GOGC=400` | 1.04 |
| Also twice the timer slack, instead | 1.16 |

The queries and the ten log patterns use that gain up. In alternating runs, the old description had a median of 1.23 (1.08 to 1.33), and the new
one 1.27 (0.87 to 1.38). The goal of 1 is missed. Half of the time is the daemons' own, and they log 8,400 lines, because votes appear only at debug level.
