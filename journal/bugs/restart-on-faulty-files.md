# The fix of a frequent bug passed for that of a rare one in daemons, in Raft, and after a crash

Date: 2027-01-09

**Found by** independent model testers of the verdicts. It was a known issue without a test of its own.

**How it showed.** A build had a rare and a frequent bug with one symptom. The next release fixed the frequent one, kept the rare one, and changed every block.
The rare one read `fixed`: as a daemon's abort, hang or wrong value, as a panic of a Raft client, and as a Nerova stall or trap in a scenario with a crash or a twin.

**Cause.** Timing variants count the hits of both bugs. Only a [restart into the successor](hits-of-another-bug-as-a-fix.md) on the old chain tells them apart, and it was
skipped wherever the old build can have left a faulty file, since a true fix fails on that too.

**Fix.** The restart now runs there as well, with the old hits as its control. If they have the stored run's bug, they have its faulty files, and the successor fails on them too.
If the restart mends 20 of them and not the stored run, that has another bug, and the result is `inconclusive`. A finding without a mask gets the same test, just before its height.
A hit in which another crash takes the restart's trigger does not count.

**What remains.** The restart shows nothing if the rare bug needs state that it discards, if the release cannot read the old files, if the scenario has upgrades or a suspect's node finalizes nothing,
or if the frequent bug also leaves damage that outlasts the restart. Only the smallest form of a finding gets it.
`test_rare_bug_that_no_restart_shows_is_not_fixed` has four expected failures for these cases.

**Cost.** Two runs for each choice of successors. If the restarted run fails, variants run until a hit fails too, or 20 have passed.
A bug whose damage outlasts the restart in a share p of its hits makes its true fix `inconclusive` with a probability of p(1-p)^20, which is at most 1.8%. If the work limit allows only 10 hits, it is at most 3.5%.
Of 421 forks of four bugs in Raft and Tendermint libraries (41 minimized forms and their diverging variants), none gave a doubt on the true fix, nor did a fork of raftkv.
The 11 forms at height 1 and their variants cannot have the restart.

**Tests.** `test_fix_of_a_frequent_bug_is_no_fix_of_a_rare_one` in `tests/daemons/test_daemon_fixes.py`, `tests/raft/test_rare_bug.py`, and
`test_rare_bug_is_not_fixed_with_the_frequent_one_in_a_scenario_with_faults`.
