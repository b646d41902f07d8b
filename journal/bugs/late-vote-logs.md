# A vote that was logged after its send accused a correct peer

Date: 2027-01-09

Partly superseded by [votes-before-their-quorum.md](../bugs/votes-before-their-quorum.md).

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon sent its prevote and logged it in a later step. A peer that precommitted in between got a
`precommit_quorum` violation.

**Cause.** The monitor cannot read a daemon's traffic, and counted a vote only from its log line.

**Fix.** A logged vote counts for the other nodes during the whole run. A line can also be lost, at a crash or at the end of the
run. The node then counts for the votes after its last logged one, up to the next height, unless it logs another vote in that
position. At the end of a run that applies only to the checks of the last second.

A fixed delay of the log was rejected: a pause can separate the send from the line for any time.

**Cost.** A vote that precedes its quorum is no longer reported if that quorum is logged later: the records of such a run equal
those of a correct daemon with a late log. The search has to find a run in which the quorum never forms.

An independent model tester of this fix showed that cost on CometBFT with half a prevote quorum: a run without faults lost its
violation, and its stored report no longer replayed. CometBFT logs a vote before it can leave, so the `cometbft` plug-in keeps the
exact rule (`test_vote_of_cometbft_counts_only_from_its_log_line`).

**No fix is possible for `bft-daemon`.** The expected failure has a peer that sends an opaque segment, and logs its prevote 2 seconds
later. If that segment held the prevote, the run is correct: a daemon can buffer its log until it decides. If not, the precommit was early.
The harness sees the same records in both. A bound on the delay that leaves out pauses was considered, and rejected: a partition can
postpone that decision for any time, so a correct build would block the gate. A fork that the early vote causes is still a finding.

**Test.** `test_rules_on_logged_votes` and `test_vote_of_the_last_second_can_be_missing_from_the_log` in
`tests/simulator/test_rule_monitor.py`.
