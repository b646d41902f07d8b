# The upgrade from a skipped release passed for a fix

**Found by** a model review of the code. A test confirmed it.

**Symptom.** The third release of a client trapped on the files of the first. The next campaign declared only the upgrade from the second,
and the report passed its test of a fix, although the third still trapped on those files.

**Cause.** The [old source restarts into the new target](upgrade-between-rebuilds.md) only if no current source descends from it. That compared a current source
with the old source and the old target alone, so the unchanged second release passed for the first.

**Fix.** It must be closer to the old source than to every other old build.

**Cost.** A release that stops reading the files of the first on purpose needs a waiver.

**Test.** `test_upgrade_from_the_skipped_release_is_no_fix_of_one_that_skips_it` in `tests/triage/test_report_doubts.py`.
