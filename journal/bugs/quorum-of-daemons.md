# A true violation named a quorum that the node had

Date: 2027-01-09

**Found by** an independent model tester of the fixes for daemons.

**Symptom.** A report said "power 20 of 30, where a quorum is 20". The monitor, like CometBFT, requires 21.

**Cause.** `bft-daemon` inherited the general formula, which is lower by one if the total is a multiple of 3.

**Fix.** Its quorum is more than two thirds. The search's planned rounds and partitions use that number too.

**Test.** `test_message_of_a_daemon_names_the_quorum_that_the_monitor_requires` in `tests/simulator/test_rule_monitor.py`.
