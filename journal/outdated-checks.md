# Stored rechecks and reruns rested on a weaker test

**Found by** the model that fixed the test of a fix.

**How it showed.** A wrong `fixed` or `clean` that an earlier release had stored would have survived the upgrade.

**Cause.** A completion did not say which test it had passed.

**Fix.** Completions and failures have a `check_version`. With an earlier one, a recheck, rerun or submitted scenario stays open. Failures are ignored too, since their waiver covered a whole chunk.

**Cost.** After the upgrade, every set of builds that is not blocked repeats this work, and is `incomplete` until then. An earlier release cannot read the new records.

**Test.** `tests/cluster/test_outdated_checks.py`, on a log that b9eb912 wrote.
