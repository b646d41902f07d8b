# A script's violation beyond the fault budget was dropped

Date: 2027-01-09

**Found by** a model developer who read every place between a run and its result.

**How it showed.** With `lock-round-zero` and no comparable build, a single-node script broke the lock rule. Unless lifting brought it within the fault budget,
nothing was stored. The same held for a violation that all builds shared.

**Cause.** Unpatched Malachite had once broken rules in such scripts, so a violation counted there only if a shadow differed.

**Fix.** It counts at any Byzantine share, as it already did in every other kind of run. Each rule relates a node's outputs to its own inputs, so no
behavior of the other nodes excuses it. The one traced cause of the old false alarms was a commit for an invalid block, which the adapter has dropped since.
Unpatched CometBFT and Malachite had no violation in 51,073 single-node scripts.

**Failures.** Correct builds failed in 2,468 of those scripts, nearly all by a panic of CometBFT. The traced ones followed a quorum for an
invalid block. So a failure there needs a shadow that goes on. Without one it was dropped, and now its script is repeated within the fault budget, where any failure counts.
Correct Tendermint builds had 471 such repetitions in 10,958 scripts, and none failed.

**Cost.** A client that breaks a rule only after a quorum for an invalid block now gets a blocking report.

**Tests.** `test_violation_beyond_the_fault_budget_is_stored_without_shadows_or_lifting`, `test_failure_beyond_the_fault_budget_is_stored_without_shadows`
and `test_exploration_passes_on_a_failure_beyond_the_fault_budget`.
