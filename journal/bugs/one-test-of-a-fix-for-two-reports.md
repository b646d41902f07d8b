# One report's test of a fix stood for another bug's

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** a model developer who read the path from the records to the verdict.

**How it showed.** Two bugs had one symptom, and shared a switch or the first line of a failure. Later builds got only the first one's minimized form.
The second then had no comparison of timings, so a timing shift could pass for its fix.

**Cause.** A minimized form was kept only if `compare_causes` saw a new cause. That function groups reports for display, and accepts any shared switch.

**Fix.** A form is left out only if a stored one also has equal switches, the same code and, without switches, the same backtrace.

**Found on the way.** A sample of the search that waited for an analysis was marked as the hit of whichever rerun ended next, so what its analysis saw was dropped.
A sample now carries its origin.

**Cost.** More comparisons of timings for failures of native builds.

**Tests.** `test_each_cause_of_one_symptom_gets_the_test_of_a_fix`, `test_sample_of_the_search_that_waited_for_a_rerun_is_still_of_the_search`.
