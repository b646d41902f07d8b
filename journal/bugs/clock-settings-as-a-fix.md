# Other clock settings passed for a fix

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** C computed a wrong state root for one block interval. The next campaign had the same three files and `timer_slack_ms = 100`.
The finding was `fixed`, and the verdict `clean`.

**Cause.** A run has one clock, so builds with other clock settings were never shadows. Timing variants then ran the old builds with the old clock,
and the current ones with a clock that never meets the bug.

**Fix.** Both comparisons have one clock. With comparable outputs, the current builds shadow the old run with its `time_scale` and `timer_slack_ms`.
In timing variants,
the old builds get the current ones, so a clock that hides the bug gives no old hits. The same holds for reports.

A second model tester found that a masked run of a variant still had the old clock, from the build with the switches. Its other timing removed the hits of any bug,
which then counted for the finding. That build now gets the clock of the one that it replaces.

**Cost.** One more load of each build if the settings differ. Without comparable outputs, a true fix is `inconclusive` if the new settings also hide the bug.

**Tests.** `test_other_clock_settings_are_no_fix`, `test_hits_of_another_bug_do_not_show_a_fix_under_a_smaller_slack`.
