# An upgrade into a build without vote lines accused the correct one

**Found by** an independent model tester of the clients.

**How it showed.** Two of four CometBFT nodes restarted into a release that only rewords its vote line. The other two, which ran the unchanged release,
then broke the precommit and finalize quorum rules.

**Cause.** A node that logs no vote counts for every vote. That was decided for the whole run, and these nodes had logged votes before their upgrade.

**Fix.** A node also counts for every vote of a type if it sends anything with a build of which no node logs that type.

**Cost.** In such a run, the node counts for the votes before its upgrade too, so the quorum rules are weaker there.

**Test.** `test_node_that_restarts_into_a_build_without_vote_lines_counts_for_every_vote` in `tests/simulator/test_rule_monitor.py`.
