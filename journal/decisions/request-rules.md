# Requests as scenario rules

Date: 2027-01-10

## Problem

A description had one `submit`. The recipe of etcd reached 26% of etcd's own blocks, and none of its defragmentation, lease revocation or
authentication. Campaigns of 8 to 10 core-minutes missed three public bugs for that reason. A workload program in `processes` found
them (7 hits in 304 scenarios for pull 14685), but its requests could not be minimized, explained, or used to time a fault.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The rule | `submit`, with a table as its transaction | A new action. About 20 modules tell a workload from faults by `Submit`, and each would need a second case. |
| Who expands a template | The node, from its own build's description | The plug-in. It has no description, and a stored rule must also run on a release with a changed one. |
| Unique values | The node derives them from its seed, and the rule has only a size | Values in the rule. A mutation that repeats a rule would repeat its value. |
| Earlier replies | `before`, or else the node's latest capture | A reference to another rule. Removing that rule would break this one, and a reply would have to cross nodes in the compiled kernel. |
| Order within a burst | A delay after one shared trigger | Each request at the previous reply. Removing one would shift or disable all later ones. Absolute times depend on the start-up. |
| Wrong reply paths | A trial without faults, before the campaign | A schema of the replies, which no daemon here publishes in one form. |

## What failed

- The trial first sent the templates in the file's order. A build stores its description with sorted keys, so a role was deleted before
  its grant. It now shuffles them, and repeats a failed one after each other one.
- The trial started at a message of height 2, so it tested nothing for a daemon that sends none. It starts at the first finalization.
- With a few templates in each mix, `lease_revoke` succeeded in 0 of 326 scenarios, because no lease existed. Such templates now have a `before`.
- Issue 14370 needs a reply before a sync ends. On one node of 3.5.4, with a power loss at the reply, a write was lost in 2 of 6 runs with syncs
  of 100 µs, and in 3 of 6 with 400 µs or 3 ms. Only a quarter of the starts drew 100 µs, and the others less. So `genesis.sync_us` exists.
  That alone gave 0 losses in 106 generated runs of one node, since few crashes fell on the reply to a checked write. With a move for just
  that, it was 8 in 110.
- Each extension kept all earlier faults of its series, so many of its requests timed out. Half now extend the first run. This was not measured by itself.

## Results

The hits were assigned to bugs by a model, from the diverging node's requests and crashes. Other load shared the machine.
[lost-writes.md](lost-writes.md) has the check that reports issue 14370.

| Public bug | `forkhunt run` on 3.5.4 and 3.5.5: seed 1, 823 core-seconds; seed 2, 907 | The `daemon` stage alone, 541 scenarios in 802 core-seconds |
|---|---|---|
| https://github.com/etcd-io/etcd/pull/14685 | A finding in both, of 2 and of 8 atoms | 3 hits, the first after 115 s |
| https://github.com/etcd-io/etcd/issues/18667 | A `self_disagreement` report in both | 7 hits, the first after 89 s |
| https://github.com/etcd-io/etcd/issues/14370 | A `lost_write` report with seed 2. Seed 1 ran before the slow disk existed. | 5 hits of one series, after 108 s |
| https://github.com/etcd-io/etcd/issues/17780 | Missed | No hit. None either in 3,300 core-seconds on 3.5.13 and 3.5.14. |

- The finding of seed 1 replayed 100 of 100 times. Its trigger, written as three rules, forks in 9 of 10 seeds on 3.5.5, and in none on 3.5.6 or 3.7.5.
- A compaction and then a transaction that reads the compacted revision fork in 3 of 3 seeds on 3.5.5 and 3.5.6, and in none on 3.7.5.
- Issue 17780 seems within reach: after three puts, a delete and a compaction, 1 of 24 generated crashes forked 3.5.13 (3.5.14 was not tried). The search must also
  draw that order, with no write before the crash. Extending runs that reach new code should help more than further weights.
- One node of 3.5.4 or 3.5.5 never elects itself after a power loss during its first start, which gives a blocking stall. 3.5.4 also fails
  to restart after `alarm_list` and a power loss.
- Once in about 4,000 scenarios on 3.5, all members drew equal election timeouts for 28 terms. The likely cause is a generator that is seeded from
  the clock, which the simulator started equal on all nodes. That stall comes from the simulator, and was not traced further.

On 3.7.5, the first campaign saved one finding after 42 scenarios, and spent its remaining time on triage. A build with a private
correction of the withheld fork was then `clean` after 532 scenarios and 896 core-seconds, with no report of any kind. The `daemon` stage alone
had no hit on it in 777 scenarios.
