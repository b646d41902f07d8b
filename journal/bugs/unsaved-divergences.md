# A divergence whose triage failed did not reach the next release

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**How it showed.** Executor kills quarantined the replays of a divergence. The next release kept the bug, changed a timer, and was `clean` and settled.

**Cause.** Only a saved finding gets the test of a fix, and the gate read failed triage only on its own builds. Two neighbors had the same mistake: the waiver of a quarantined recheck covered later forms, and a finding read `fixed` before its omitted hits had run.

**Fix.** The reason `unsaved` counts the divergences of other builds that no task will save. The subject of a quarantined recheck has the number of forms, and omitted hits keep a finding `pending`.

**Cost.** One waiver, for all builds, if the triage cannot be repeated.

**Test.** The last two tests of `tests/cluster/test_occurrences.py`, and `tests/cluster/test_omitted_hits.py`.
