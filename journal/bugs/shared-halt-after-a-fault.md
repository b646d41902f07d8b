# Builds that all halted after a fault did not block

Date: 2027-01-09

Partly superseded by [shared-halts-block.md](../decisions/shared-halts-block.md).

**Found by** a model audit of the code. Two stalls of etcd had been traced to a safety bug on which the gate did not block.

**How it showed.** If every build halted forever after a restart, the report had the reason `protocol`, and the verdict was `clean`.

**Cause.** A stall blocked only if another build finished, if it needed no fault, or if it needed the loss of unsynced writes.

**Fix.** The scenario's crashes, pauses and network faults also run on a default cluster of honest nodes. It blocks if it stalls with
two timings, with twice the time and a further minute, and finishes without the faults. The report names all builds.

Transactions are the hard part. Of about 5,000 generated scenarios each for correct Nerova and Raft builds, and 513 for Tendermint,
none stalled in this form without transactions. With them, one each of Nerova and Raft did, by changing validators. So transactions stay only
if the cluster needs them to advance, or reports weights that never change.

The two stalls of etcd were not tried again.

## Halts that a default cluster does not show

A shared halt that needs a Byzantine node, a wrong clock, a changed validator set or an unusual genesis still did not block. No experiment
can tell it from a stall of the protocol, because every build has both. Only the specification can, so a plug-in now says
which final states it allows, in `is_stall_allowed`. It is asked only if the faulty nodes were within the fault limit at every height.

| Protocol | Allowed | Why |
|---|---|---|
| Nerova, Tendermint | Some honest nodes lag, and the highest have no power. | Nothing that they send starts a catch-up. |
| | There is a faulty node, and the honest validators are in different rounds. | Its votes can move up to a third past a round, in which the rest then lack a quorum. |
| | The last round. | No timer starts another. |
| Raft | Any stall after a membership command. | All 12 stalls in 20,011 generated scenarios had one, and both libraries have such stalls. |

In any other state, Nerova must go on. Honest validators in one round are a quorum, resend their votes, and so reach the next. Without a
faulty node, a quorum has precommitted in the round before the highest, and resends that, so all others follow. A validator that is ahead always sends a vote.
Clocks affect only timestamps, which are clamped.

Rounds can still fail by chance: only a proposer with a recent lock convinces the locked nodes, and those have at least a third. So
the cluster gets another minute, and then ten, and must stay in one round or fail 40 more.
Each build then runs alone. If only some have the stall, one of those is named.
If none has, the report names those whose replacement ends it, and of several those that lag. Naming all builds instead failed `test_search_reports_a_broken_build`:
the rule also finds stalls of one build that are too rare for the other experiments.

An independent model tester of this change found three faults in that argument.

| How it showed | Cause | Fix |
|---|---|---|
| Builds that never leave round 0 were `clean` at 500 ms of latency. | A slow network was replaced first, since timeouts need hundreds of rounds to exceed it. | Only failed rounds need the default network. A cluster that stays in one round counts on any. |
| Correct Nerova blocked: 0.1% of the stake was locked, and a Byzantine node had voted nil for 100 rounds. | Then any locked stake prevents a quorum. | Each round that injected messages can affect is discounted. With twins, the smallest honest stake replaces the third. |
| Correct Raft blocked with `batch_ms = 500`. | Batching did not count as latency, and election timeouts do not grow. | It counts, and Raft allows any stall if a message can take longer than a tick. |

A third model tester then hid a Raft halt behind 50 ms of latency. An allowed stall on any network slower than the default is now tried on the default one too.

The first form of that discount counted injected bytes, and let twins excuse any round. The same tester hid a shared livelock behind three forged proposals, or one twin.
The cluster now gets another 40 minutes. If twins would need still more rounds, 40 failed ones block, because nothing shows that the twins failed them.
The scenario also runs without its injected messages.
A second tester hid a livelock of 8 and 16 nodes behind one irrelevant twin in that way, so the scenario now also runs without its twins.
A third tester showed that this run had only the default network, and that reaching the last round excused the 929 before it. It now keeps its network too, and
those rounds count.
A fourth showed that this missed Tendermint, whose nodes stop one round later, and a first run that already ends in the last round. Rounds now count
from the end of the last fault, whichever state they end in, if the plug-in forbids a stall in the round where they began.
A fifth hid such a livelock behind an irrelevant fault that outlasted the last round. A stall in round 40 or later now also runs with short faults, and with none.
A sixth showed that one limit also shortens a fault that the livelock needs, so there are five.
A livelock of seven nodes was still `clean`, because a run ended during a round change, which looked like a lasting split. Such a run is now repeated up to twice, with a later end.

**What remains.** The default of `is_stall_allowed` is true, which daemons and third-party plug-ins keep: nothing says what their protocols
promise with a wrong clock or a Byzantine node (`test_halt_that_all_daemons_share_after_a_clock_skew_blocks`, and for a change of Raft's membership
`test_shared_halt_of_raft_after_two_commands_blocks`; both are expected failures). A shared halt that only ever ends in an allowed state is not seen either,
nor a livelock that needs injected votes for nearly all the rounds that a run can reach.

In 32,332 generated scenarios with twins on correct Nerova builds, most with one honest stake of 0.1%, none stalled. Of 6,912 on Tendermint, one did,
without its twin, by [a fault of the adapter](false-justification-stalls-cometbft.md).

**Cost.** Three more runs for each stall of the protocol. A state that is not allowed takes up to three more, two of them long, and if it lasts, up to 12 for each build.

**Tests.** `tests/simulator/test_stall_blame.py`, `tests/simulator/test_forbidden_stalls.py`.
