# Correct Tendermint builds were blamed for a stall

Date: 2027-01-09

**Found by** `benchmarks.fixed_releases`, once, without a scenario. A model audit listed it as untraced.

**How it showed.** After buggy builds, correct ones were `incomplete`, with a stall at height 0 that named both. Running exported
scripts on the correct builds, as a rerun does, reproduced it in 1 of 128.

**Cause.** The script took the nodes through 746 simulated seconds of rounds, so that their timeouts exceeded the simulator's 8 seconds.
The mixed cluster needed 21 seconds more, and finished. Each build alone finished at once.
A script has no jitter, so all 20 trials agreed.

**Fix.** A stall names no build if the cluster finishes with one more second for each round that it has reached, up to the time
that the run has had. The first attempt doubled the run's time whatever the round. A model tester showed that this excused a build that
ignored all messages for a minute after a long downtime. Another showed the same in a late round. So the exception also
requires that either all builds or none stall alone. Correct builds of which only some do can still be named.

**Cost.** One more run for each stall after round 0.

**Test.** `tests/tendermint/test_late_round.py`, and `test_late_recovery_of_one_build_is_a_stall_in_any_round` in `tests/simulator/test_stall_blame.py`.
