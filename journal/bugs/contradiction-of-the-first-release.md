# A contradiction that 0.1.0 stored made correct builds `incomplete`

Date: 2027-01-09

**Found by** two independent model testers, of upgrades and of the cluster.

**How it showed.** After an upgrade, the true fix of a fork was `fixed`, but a `self_contradiction` report of the same run was `inconclusive`: "the old builds do not show it either".
`replay` of that report reproduced it.

**Cause.** A contradiction at or above a fork is no longer a report. The test of a fix found no evidence, and took that for a change of the simulator.

**Fix.** If the old builds still have that contradiction, there is no doubt on the report. The finding of the fork has its own test.

**Cost.** None.

**Test.** `test_stored_contradiction_after_a_fork_does_not_delay_the_fix`.
