# Stored rechecks and reruns rested on a weaker test

Date: 2027-01-09

**Found by** the model that fixed the test of a fix.

**How it showed.** A wrong `fixed` or `clean` that an earlier release had stored would have survived the upgrade.

**Cause.** A completion did not say which test it had passed.

**Fix.** Completions and failures have a `check_version`. With an earlier one, a recheck, rerun or submitted scenario stays open. Failures are ignored too, since their waiver covered a whole chunk.

**Cost.** After the upgrade, every set of builds that is not blocked repeats this work, and is `incomplete` until then. An earlier release cannot read the new records.

**Test.** `tests/cluster/test_outdated_checks.py`, on a log that b9eb912 wrote.

## Stalls that an earlier release had excused

**Found by** an independent model tester of the operator's tools.

**How it showed.** b9eb912 stored a halt of all builds as a stall that does not block. After the upgrade the campaign stayed `clean`, although this release blocks on that scenario.

**Fix.** A report has a `check_version` too. One that did not block under an earlier version runs once more, on its own builds and on all others.

**Cost.** One rerun for each such report. b9eb912 stored only the first stall of each symptom, so only a new campaign tests the others.

**Test.** `tests/cluster/test_outdated_checks.py`.
