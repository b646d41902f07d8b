# The test of the checkpoint's version could not fail

Date: 2027-01-09

**Found by** an independent model reviewer of the path from an observation to the verdict.

**Symptom.** The state's fields had once changed without a new version. The test compared `None` with `None`, because its fixtures
were older than the header.

**Cause.** The version was raised by hand.

**Fix.** The header has a digest of the source of the state and the reducer.

**Cost.** After any upgrade, coordinators replay the whole log until they write a checkpoint.

**Test.** `test_checkpoint_of_other_sources_is_ignored` in `tests/cluster/test_stored_formats.py`.
