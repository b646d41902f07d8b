# A longer timeout passed for a fix

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** C computed a wrong state root after its pause timer had fired 1,237 ms late. The next release kept that line, and its timer was 130 ms
instead of 100. The finding was `fixed`, and the verdict `clean`.

**Cause.** The bug depends on a time of the scenario minus a constant of the build, and neither test varied such a difference. The shadows' clocks had
a constant offset, which keeps every interval. Timing variants kept the durations of rules, so nearly all hit the old build and none the new one.

**Fix.**

- In four of the five confirming runs, the shadows' clocks run at 1/64, 1/2, 2 and 64 times the rate. The old build must make the faulty output in each,
  so an output that depends on a measured interval goes to the timing variants.
- A step that proposes keeps the node's wall clock. If a timer starts and expires in such steps, its lateness is not varied, as on a sole proposer.
  The kernel records those timers, and shadows show no fix if the successor had requested another delay than its predecessor.
- Every timing variant multiplies all times of the rules, and the latency, by one factor from 1/2 to 2. One factor keeps the order of the rules.
- A timeout can change by more than that. So after the tenth old hit, the new builds get 12 variants with factors from 1/16 to 16.

**What remains.** A release can change another constant, so that the bug needs another *payload*: another amount, size or count. No general test exists.

| Option | Why not |
|---|---|
| More runs | The unfixed build acts as a fixed one on every input but its new trigger. For any finite set of inputs, some constant puts the trigger outside it. |
| A release that changes only constants is no fix | The true fix of `memo-size-cap` changes one constant, 200 to 256. It would never be `fixed`. |
| Look for an intervention that makes the successor repeat the output | Inverting the corrected comparison does that to a true fix too. |

Only the search around the finding, or the campaign, can find the new trigger (`test_other_constant_is_no_fix_for_a_bug_of_one_amount`, an expected failure).
The same holds for a timeout that moves a bug beyond or between those factors (`test_timeout_that_moves_a_bug_beyond_all_variants_is_no_fix`, another).

**Cost.** Up to 12 more variants for each timing test. The true fix of a bug that needs one exact lateness is `inconclusive`, since the old build rarely shows it
in the variants. Scaled variants also hit less often. For a raftkv fork with a second leader, 11% diverged instead of 18%, and 3 of 373 with that rule instead of 11 of 268,
which made its true fix `inconclusive`. So for a daemon's fork, ten scaled forks without any broken rule also suffice, and unscaled variants then give the ten hits with the rule,
within a work limit of their own (`test_variants_keep_their_times_after_enough_similar_hits`). Other findings and reports just need more variants. No stored scenario runs differently.

**Tests.** `test_longer_timeout_is_no_fix_for_a_bug_of_one_lateness`, `test_longer_timeout_is_no_fix`.
