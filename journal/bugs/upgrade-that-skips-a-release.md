# The upgrade from a skipped release passed for a fix

Date: 2027-01-09

**Found by** a model review of the code, and at the same time an independent model tester of the verdicts, whose finding was `fixed` and `clean`.

**Symptom.** The third release of a client trapped on the files of the first. The next campaign declared only the upgrade from the second,
and the report passed its test of a fix, although the third still trapped on those files.

**Cause.** The [old source restarts into the new target](upgrade-between-rebuilds.md) only if no current source descends from it. That compared a current source
with the old source and the old target alone, so the unchanged second release passed for the first.

**First fix.** It must be closer to the old source than to every other old build. The tester showed that this is not enough: any later release without the faulty code is closer to the old source.

**Fix.** A changed source stands for the old one only if that is a suspect, and the target is unchanged. Without the first condition, the tester's
retest still got `fixed` for the unchanged faulty file beside a new point release. The target must be no suspect either: a finding of two daemons names both,
and another model tester got the same wrong `fixed` there.

**Cost.** A release that stops reading the files of the first on purpose needs a waiver. So does the fix of a source that wrote wrong files, if the target still fails on those, and is changed or a suspect.

**Test.** `test_upgrade_from_the_skipped_release_is_no_fix_of_one_that_skips_it` and the next test in `tests/triage/test_report_doubts.py`.
