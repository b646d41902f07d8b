# Hits of another bug made a timing test conclusive

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** C had a rare and a frequent bug with one symptom. The next release fixed the frequent one, kept the rare one, and changed every block.
Both findings were `fixed`, and the verdict `clean`. Without the frequent bug in the first release, it was `incomplete`.

**Cause.** Timing variants counted any divergence of the old builds with the finding's symptom. The other bug gave the ten hits, and its fix gave none on the new builds.

**Fix.** At the first such hit, the minimized form gets a diagnosis on the old builds. If its mask removes the original divergence, a hit counts only if the mask
removes that too. A fork must also break one of the original's rules, in the same client.

The first version gave correct builds a false `value_difference`, which a rerun of the tester's script showed. The diagnosis records the old builds through
a wrapper that did not name its build, so the sink took those runs for the current builds'. The wrapper names it now.

A second model tester showed the same with native builds, which have no mask, and the gate was `clean`. From outside, the hits of both bugs have one client and
symptom, so only the rare bug's own input can tell. The old run is now repeated, and one node restarts into each current build just before the height. That build
has the old chain, whatever it would have proposed. If the builds execute the block differently, the finding or report is
`inconclusive`. That does not count for a build that also differs after a restart at another height: it misreads the files
(`test_upgrade_between_rebuilds_of_the_faulty_build_is_no_fix_of_a_finding`). The test needs no shadow. Every stored form gets this test, so it also covers two bugs that share a finding, of which only the smallest form had evidence.

A model tester of this change found two faults. For height 2, the control restarted before height 3, which executes block 2 again and so cancelled a real difference.
And on a wrong snapshot of the suspect, a fixed build that discards it was accused. Height 2 now has no earlier control, and a node of the suspect has one on another chain
(`test_restart_shows_a_rare_bug_at_height_2`, `test_fix_that_discards_the_faulty_files_is_fixed`).

A further model tester showed that clocks 1 ms ahead kept that chain within the 10 ms window of a rare bug, which gave a wrong `fixed`. They are 1,000 s ahead now.
If the wrong snapshot needs certain block ids, the control has a correct one, and the fix that discards it stays `inconclusive` (an expected failure). Excusing every node on whose files a correct old build
is wrong too was rejected without a trial: a release that discards the files and keeps the rare faulty write would then be `fixed`.

For Tendermint, a successor that repeats the faulty vote as a shadow now rules out a fix, even if its other outputs differ.

**What remains.** Without a mask, two bugs with one symptom still count for each other if the release takes the successor off the old run, and no
[restart](restart-on-faulty-files.md) can bring it back, as where the bug needs state that a restart discards (`test_fix_of_a_frequent_bug_is_no_fix_of_a_rare_one_that_needs_uptime`, an expected failure).
The same holds for a second bug in a larger form of one finding.

| Option | Why not |
|---|---|
| Require the original's height | The frequent bug hits there too. |
| Restart a daemon or a Raft node into the successor, without a control | Its files can already have the old build's fault, and no other client can supply correct ones, so true fixes would be `inconclusive`. |
| Refuse every timing test without a mask | No daemon's fix would be `fixed`. |

**Cost.** One diagnosis, and one masked run for each old hit. Up to 15 core-seconds of restarts for each form that shadows do not decide.

**Tests.** `test_hits_of_another_fixed_bug_do_not_show_a_fix` and `..._without_a_mask`, `test_hits_of_its_own_bug_show_a_fix_beside_another_bug`, and
the tests of frequent bugs and of two forms in `tests/triage/test_moved_bugs.py`.
