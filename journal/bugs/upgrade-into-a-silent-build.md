# An upgrade into a build without vote lines accused the correct one

Date: 2027-01-09

**Found by** an independent model tester of the clients.

**How it showed.** Two of four CometBFT nodes restarted into a release that only rewords its vote line. The other two, which ran the unchanged release,
then broke the precommit and finalize quorum rules.

**Cause.** A node that logs no vote counts for every vote. That was decided for the whole run, and these nodes had logged votes before their upgrade.

**Fix.** A node also counts for every vote of a type if it sends anything with a build of which no node logs that type.

The first version did that for the whole run. An independent model tester of it showed that an upgrade at height 4 then hid a violation at height 2, and that
a stored bundle of it no longer replayed. An honest node now counts only from the last height that it had finalized (`test_upgrade_into_a_build_without_vote_lines_hides_no_violation_of_an_earlier_height`).

**Cost.** From that height on, the quorum rules are weaker, also after a later restart into a build that logs its votes.

**Test.** `test_node_that_restarts_into_a_build_without_vote_lines_counts_for_every_vote` in `tests/simulator/test_rule_monitor.py`.
