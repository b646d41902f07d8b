# The true fix of a Tendermint script was inconclusive

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the test of a fix.

**How it showed.** One of four findings of `malachite-quorum.patch` stayed `inconclusive` on the unpatched builds: "other timings rarely show the bug".
So did two of three findings of `malachite-lock.patch`, whose bundles were not kept.

**Cause.** The form was a script. It injects the bytes of votes for a block that a CometBFT node draws from the seed. Every timing variant has another seed,
so none of 50 seeds diverged, while all of 50 clock offsets did. Without comparable outputs, shadows could only refute a fix.

**Fix.** If the faulty output is a vote or a decision, the rule monitor stands in for a correct build. Each successor must, as a shadow, cast the node's votes
at the same times up to the faulty step, and omit the faulty one, also with other seeds and clocks. It then replaces that node in the old run, and must break no rule.
Timing variants still run and must not diverge, but need no old hits.

A release can also postpone the vote, and a script moves on before it comes. So the successor must vote at the same times as its predecessor in a cluster without faults.
Keeping the seed in variants was rejected: a release that draws other random numbers would pass.

**What remains.** A script whose faulty node itself proposes a random block. Also a stall that needs one block id, such as that of `one-recipient.patch`: a stall names no
faulty output, and shadows do not compare receivers. Both stay `inconclusive`
(`test_fix_of_a_stall_of_one_block_is_fixed`, an expected failure). No fix was attempted for either.

**Cost.** Up to 12 more runs for each successor and violation.

**Test.** `test_rule_monitor_shows_the_fix_of_a_script_of_one_seed`.
