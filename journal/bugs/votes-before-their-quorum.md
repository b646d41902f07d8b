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

**Less than a second.** Such a vote has the same records as a correct run with a late log, so no rule on one run can report it. A smaller bound would
blame a daemon that buffers its log, and peers exchange segments all the time, so causality excludes nothing. An experiment decides instead. If a run
fails only when each vote counts from its line, the sink repeats it with the inputs of the missing voters delayed by three seconds: first from just
before the vote, and then from the start of its height. A correct node waits for them. A faulty one now precedes their lines by more than the bound.
The unchanged monitor judges that run, so the experiment cannot blame a correct build.

A correct daemon with a late log suggests a violation in every run, so a task tests only its 1st, 2nd, 4th... such run. With leads of 15, 100, 500 and
900 ms, the scripted faulty node gets a report in 4 of 4 cases (none before), and the correct one with those delays of its log in none.

**Tests.** `tests/simulator/test_early_votes.py`, and `test_precommit_long_before_its_quorum_is_reported` and `test_pause_can_delay_the_line_of_a_vote` in
`tests/simulator/test_rule_monitor.py`.
