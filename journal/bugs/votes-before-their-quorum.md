# A vote that preceded its quorum by any time got no report

Date: 2027-01-10

**Symptom.** With `bft-daemon`, a precommit passed if its peers logged the prevotes of its quorum at any later time, as after a partition.

**Cause.** A daemon can log a vote after it sends it, so each vote counted for the whole run. An earlier attempt rejected a bound on that
delay, because a daemon could buffer its log until it decides. But the check at the end of a run already assumes a bound of one second.
A daemon that buffers for longer was therefore never supported.

| Option | Outcome |
|---|---|
| Count a late vote only once a chain of segments from its sender has arrived | Sound without any bound, but peers exchange segments from their first handshake on, so it excludes almost nothing. Not built. |
| A key in the description for the delay | The default would still miss the violation. |
| **Count a vote from one second before its line (chosen)** | Each pause or isolation that fired extends the second by its duration. |

**What remains.** A vote less than a second before its quorum has the same records as a correct run with a late log. The search finds
such a build when a fault delays the quorum for longer, or prevents it.

**Tests.** `test_precommit_long_before_its_quorum_is_reported` and `test_pause_can_delay_the_line_of_a_vote` in
`tests/simulator/test_rule_monitor.py`, beside the expected failure.
