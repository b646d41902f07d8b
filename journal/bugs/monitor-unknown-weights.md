# The monitor judged later heights by the initial weights

Date: 2027-01-09

**Found by** `test_build_that_never_finalizes_is_incomplete`, once earlier violations had to be shown fixed.

**How it showed.** A build that reports no finalization got a false `precommit_quorum` violation. Correct builds cast the same
vote, so their next campaign was `incomplete`.

**Cause.** A node that had never reported weights kept the initial ones at every height, although the stakes had changed.

**First fix.** Once any node reports weights, those of a node that has not reported the previous height are unknown. That already held
for a node that skips a later report. Taking another node's weights was not enough, because the node can be ahead of all others.

That left two faults. A cluster in which no node reports anything still got the false violation. And a node that had not reported the
previous height could precommit or finalize without any quorum, unseen.

**Fix.** Before it reads the steps, the monitor takes each height's weights from the reports of the whole run, so the order of the nodes
does not matter. A node without a report of its own gets those. They are unknown only if they can change, and no node has reported the previous
height, or reports conflict. Nerova says so with `has_changing_weights`; for any other protocol, the first report with weights does.

**Cost.** One pass over the heights. Where the weights are unknown, the quorum and lock rules pass.

**Tests.** `test_build_that_reports_no_finalization_has_no_violation`, `test_a_node_without_a_report_has_the_powers_on_which_the_others_agree`.
