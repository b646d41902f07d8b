# Correct builds were inconclusive for a stall that only a bug had avoided

Date: 2027-01-09

**Found by** an independent model tester of the cluster.

**How it showed.** Rust ignored a bond, and so finished a scenario in which the protocol stalls. The report had several suspects. After Rust's fix, all builds stalled there,
and the rerun was `inconclusive`: "go and rust still stalls".

**Cause.** The test of a fix took an old build that finishes for a correct one, although a tie leaves open which side is at fault.

**Fix.** If most old clients stall alone, each of the others has a changed successor, and all current builds stall alone, the report needs no comparison of timings. The rerun
reports the shared stall, which blocks if the plug-in forbids it. This needs comparable outputs, since a daemon's plug-in forbids no stall.

A first attempt excused such a stall in each timing variant. Too few old hits remained, so the result was still `inconclusive`, after three minutes.

**What remains.** With two clients, or without comparable outputs, that fix needs a waiver. It equals a release that gives the stall to the last build without it
(`test_fix_of_one_of_two_clients_that_avoided_a_stall_is_conclusive`, an expected failure).

**Cost.** One run for each old build, and if most stall, for each current one.

**Test.** `test_fix_of_the_suspect_that_avoided_a_stall_of_the_protocol` in `tests/triage/test_report_doubts.py`.
