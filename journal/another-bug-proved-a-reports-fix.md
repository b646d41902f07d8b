# The fix of a frequent trap passed for that of a rare one

**Found by** an independent model tester of the verdicts.

**How it showed.** A release fixed a frequent trap, kept a rare one and changed every timestamp. It was `clean`. Without the frequent trap in the earlier release, it was `incomplete`.

**Cause.** The comparison of timings counted any report of the same kind, or any stall, as a hit of the old builds.

**Fix.** A variant counts only if it shows this report: a failure with its frames and functions, a stall that is not attributed to other builds, and nothing once the report's exact interventions are applied.

**Cost.** This withdraws the rule that any failure counts (`test-of-a-fix.md`). A torn write with many messages has a report for each, which now needs its own 10 hits. That takes longer, and can end as `inconclusive`.

**Test.** `test_fix_of_a_frequent_trap_does_not_prove_that_of_a_rare_one`.

## What has no fix

A model tester of this fix gave one build two stalls with one symptom, and without a branch. Nothing inside the build tells them apart, so
they are one bug whose condition is a union. The next release kept the rare half and changed every block, so neither the old inputs nor
any variant reached it. Every run of that release is then the same as one of a complete fix.

The only safe answer would be `inconclusive` for every fix of a report without an intervention, which includes all those of daemons.
Requiring the height of the original does not help, since the frequent stall occurs there too. `tests/triage/test_report_doubts.py` has an expected failure.
