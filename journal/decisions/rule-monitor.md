# The rule monitor

Date: 2027-01-08

**Problem.** Blame and grouping compared builds on equal inputs. CometBFT and Malachite vote differently on equal inputs, so 10
bugs that were all hit became 2 findings named "forks", and `explain` followed a correct node.

**Decision.** Check each honest node against the protocol's local safety rules. If all honest nodes follow them, there is no fork
within the fault budget, so every fork has a violation, and its node is the faulty one.

## Where it runs

| Option | Cost for each run, 4 to 10 nodes | Result |
|---|---|---|
| Python, on the step callback | Nerova 4.4 to 28 ms; Tendermint 24 to 44 ms | Named the patched client in all 317 forks, and saw a bug 4.4 times as often as it forked. Too slow for every run. |
| Inside the event loop | Not built | The kernel would know a protocol, and each checkpoint would copy the tallies. |
| A log in the kernel, checked by compiled code after the run | Nerova 1.3 of 12 ms (long runs included); Tendermint 0.6 of 36 ms; Raft 0.18 of 5.3 ms | Chosen. |

The log is one `int32` for each input and 24 bytes for each step. It only grows, so checkpoints need no copy, and it is outside
the trace digest. A resumed run is checked from its start; an incremental check was not needed for the budget of 10%.

| `python -m benchmarks.rule_monitor`, correct builds | Share of the CPU |
|---|---|
| Nerova, default stages, 16 runs of 1,000 core-seconds | 7.6% to 8.3% |
| Nerova, cluster stages only | 4.6% |
| Nerova, both script stages at weight 100 | 11.0% |
| Tendermint, default stages | 3.3% to 5.6% |
| Tendermint, cluster stages only | 0.7% |
| Tendermint, both script stages at weight 100 | 6.6% to 8.0% |
| Raft | 2.6% |

Compiled code cannot call a plug-in's signature function. It trusts a client's own votes, Python verifies the injected ones, and a
relayed vote must equal one of those. Every message of a script is injected, which is why scripts cost most.

## False alarms

| Cause | Frequency on correct builds | Remedy |
|---|---|---|
| Both Tendermint adapters reorder a step's outputs. | Not counted | Register all outputs of a step, then check them. |
| A node counts its own vote, whose send a crash cut. | 12% of Nerova runs | Infer the vote, and check it too. |
| A precommit that was logged before a crash is first sent after a later prevote. | 2.3% | Allow it, and apply its lock to those prevotes. |
| A certificate entry has corrupt fields, but its signature fits the certificate. | 0.09% of Tendermint runs | The codec lists the rebuilt vote. |
| A list's count and first entry read as a vote of height 515. Skipping past that match hid the real entry. | 9 of 29,646 runs, all deep | Skip no offset. |
| A daemon logs a vote before it is durable. | Every crash at that point | A crash voids the votes of the last two steps. |

1,500 ordinary scenarios did not show the fifth. A false-alarm test needs every stage. After that fix, 811,000 Nerova runs
(4.5 core-hours) had no violation.

Unpatched Raft had none in 326,000 runs.

In 559 of 411,000 Tendermint runs, unpatched Malachite equivocated or broke the round order. All 9 saved scripts have one cause.
Malachite enters the round of a catch-up certificate without
logging the certificate. If it cannot decide, it votes on, and a restart returns it to an earlier round. Here that needs a quorum
for an invalid block, which is over the fault budget, so the adapter now drops such a commit. Whether a peer can cause the same
in Malachite's engine, with a valid certificate and a bad payload, is untested.

If an inferred vote breaks a rule, the violation is that of the output which needed it. Otherwise a short certificate would read as
a precommit without prevotes. With several rounds that could hold the unsent vote, nothing is inferred.

## Daemons

Deliveries are encrypted, so every logged vote counts for every node. CometBFT 0.38 releases a lock on any other quorum. With only
that exception, most forks of a lock bug had no violation: the node's own nil prevote completed the quorum that released it. A
client that unlocks this way never prevotes nil while locked, so the quorum must now come first, and without the node's vote.

## Raft

Tracking each node's configuration would repeat the libraries' hardest logic. A majority of any configuration that the scenario's
commands allow is accepted instead. That is exact without membership changes, and misses bugs that only choose the wrong one.
On the missing sync of the crate 0.4.2, 4,000 scenarios gave 20 forks. A floor from acknowledged entries gave 262 runs with a
violation and explained 11 forks; with applied entries too, 294 and 13.

## Releases of one client

`release_of` is in the build's settings trailer, so workers and bundles need no new field. Only the other release has the key, and
the build under test keeps its digest. A node of each of four builds would leave no Byzantine node in a cluster of four, so other
releases have nodes in a quarter of the scenarios. Shadows and replays need their node's seed: CometBFT's adapter draws its blocks
at random.
