# An upgrade between two rebuilds of the faulty code passed for a fix

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester, as a lead.

**How it showed.** `c` trapped on the files of `c-previous`. In the next release, both were rebuilds of the faulty `c`. The report passed its
test of a fix, although `c` still trapped on those files. A divergence after an upgrade was `fixed` in the same way.

**Cause.** The rerun had an upgrade between two successors, but its source no longer wrote the old format.

**Fix.** Unless a current source is closer to the old source than to the old target, the old source itself restarts into each current target,
in the minimized form and its timing variants. A hit that needs this upgrade makes the result `inconclusive`. It is no finding, since no campaign
says that the new build must read those files.

A model tester of this fix found that undoing a format change no longer fixed a downgrade. Its source is a candidate that never shipped, so a pair that the old
`upgrades` or `release_of` show to be a downgrade is exempt (`test_undoing_a_format_change_fixes_a_downgrade`).
That holds only while the target's file is unchanged: `release_of` can also mark the later build, and then the exemption hid the bug again, as another tester showed.

**Cost.** A second comparison of timings for such bugs. A release that drops the old format on purpose needs a waiver.

**Tests.** `test_upgrade_between_rebuilds_of_the_faulty_build_is_no_fix_of_a_trap` and `..._of_a_finding` in `tests/triage/test_report_doubts.py`.

## Without `upgrades`

`release_of` has no order. Undoing the format of a downgrade's source, with a rebuilt target, gives the same builds and settings as two rebuilds of an upgrade's
faulty target. The gate takes the safe side, `inconclusive`, unless the old `upgrades` show the direction. Likewise, a stored restart whose campaign declared nothing
can be an upgrade or a downgrade. A reversed trial for both gave correct builds `rejected`, so it now also needs the reversed names in `upgrades`.
Both remaining cases are expected failures, in `tests/triage/test_report_doubts.py` and `tests/search/test_upgrades.py`.

**Open.** A model tester showed that the true fix of a downgrade is `inconclusive` if the new campaign lists only the upgrade, since no rerun then has
that pair. `test_undoing_a_format_change_fixes_a_downgrade_beside_a_declared_upgrade` is an expected failure.
Accepting the reversed [trial](omitted-upgrades.md) as evidence was considered and not built: a trial has no timing variants, so a release that only moved the bug would be `fixed`.
Listing the downgrade in `upgrades` gives it the full test.
