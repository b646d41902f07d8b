# The monitor judged later heights by the initial weights

**Found by** `test_build_that_never_finalizes_is_incomplete`, once earlier violations had to be shown fixed.

**How it showed.** A build that reports no finalization got a false `precommit_quorum` violation. Correct builds cast the same
vote, so their next campaign was `incomplete`.

**Cause.** A node that had never reported weights kept the initial ones at every height, although the stakes had changed.

**Fix.** Once any node reports weights, those of a node that has not reported the previous height are unknown. That already held
for a node that skips a later report. Taking another node's weights was not enough, because the node can be ahead of all others.

**Cost.** The quorum and lock rules do not judge such a node until its first finalization. A build that never reports one is
blocked by its stall. A cluster of only such nodes can still get the false violation, which is a known issue.
