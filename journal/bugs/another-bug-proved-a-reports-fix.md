# The fix of a frequent trap passed for that of a rare one

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** A release fixed a frequent trap, kept a rare one and changed every timestamp. It was `clean`. Without the frequent trap in the earlier release, it was `incomplete`.

**Cause.** The comparison of timings counted any report of the same kind, or any stall, as a hit of the old builds.

**Fix.** A variant counts only if it shows this report: a failure with its frames and functions, a stall that is not attributed to other builds, and nothing once the report's exact interventions are applied.

**Cost.** This withdraws the rule that any failure counts (`test-of-a-fix.md`). A torn write with many messages has a report for each, which now needs its own 10 hits. That takes longer, and can end as `inconclusive`.

**Test.** `test_fix_of_a_frequent_trap_does_not_prove_that_of_a_rare_one`.

## Two bugs without an intervention

A model tester of this fix gave one build two stalls with one symptom, and without a branch. The next release kept the rare one and changed every
block, so neither the old inputs nor any variant reached it. Two conditions of one assertion had the same effect.

The first attempt concluded that no run of that release differs from one of a complete fix. That holds only for runs from the genesis.

**Fix.** Once the timing variants pass, the old builds run up to their last heights, and their nodes then restart into the successors, which so get
the old chain. A stall or failure there is a doubt. A build that cannot read the old files stops on any chain, so the same restart must pass in one of 8 timing variants.

**Cost.** Two to twelve further runs for each such report and binding.

A model tester of this fix showed that it doubted the true fix of a daemon that had stored an invalid record. Only protocols with comparable outputs now get this test, since their
shadows show such a fix first. It stays `inconclusive` if the release also leaves the old run.

A control with erased disks failed, and was removed. An erased node catches up past the faulty height, and erasing all nodes erases the chain, so it excused true bugs.

**Tests.** `test_fix_of_a_frequent_stall_does_not_prove_that_of_a_rare_one_without_interventions`, and `..._of_a_rare_one_of_its_assertion`.

**What has no fix.** A release can change every block and also refuse the old files, or the bug can need state that no file has. Then nothing
leads the new build to the trigger, and its runs equal those of a complete fix. The only safe answer would be `inconclusive` for every fix of a report without an
intervention. Daemons, and scenarios with crashes or twins, have [another control](restart-on-faulty-files.md). `tests/triage/test_report_doubts.py` has an expected failure.
