# `clients check` dropped a reference build named `candidate`

Date: 2027-01-09

**Found by** an independent model tester of the clients.

**Symptom.** With `--builds`, a build passed `finalizes with the reference clients`, although it could not finalize with the campaign's build `candidate`.

**Cause.** The checked build has that name in the check's scenarios, and replaced the reference.

**Fix.** Such a reference gets the start of its digest as a suffix, unless it is the checked build.

**Cost.** None.

**Test.** `test_reference_named_candidate_is_still_compared` in `tests/daemons/test_candidate_check.py`.
