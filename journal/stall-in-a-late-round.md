# Correct Tendermint builds were blamed for a stall

**Found by** `benchmarks.fixed_releases`, once, without a scenario. A model audit listed it as untraced.

**How it showed.** After buggy builds, correct ones were `incomplete`, with a stall at height 0 that named both. Running exported
scripts on the correct builds, as a rerun does, reproduced it in 1 of 128.

**Cause.** The script took the nodes through 746 simulated seconds of rounds, so that their timeouts exceeded the simulator's 8 seconds.
The mixed cluster needed 21 seconds more, and finished. Each build alone finished at once.
A script has no jitter, so all 20 trials agreed.

**Fix.** A stall names no build if the cluster finishes once it has as much time again as the run had before its timeout began. No
timeout that grows with the rounds exceeds that.

**Cost.** One more run for each stall. A build that recovers late, but within that time, is no longer named.

**Test.** `test_timeout_beyond_that_of_the_simulator_is_no_stall_after_a_long_fault` in `tests/simulator/test_stall_blame.py`.
