# The true fix of a change that was tested beside its unpatched release never got `clean`

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**Symptom.** A Tendermint campaign with `--keep-unpatched` found a lock bug in the changed build. After the patch was corrected or dropped, the findings were
`fixed`, but two deviations stayed `inconclusive`: "one suspect is unchanged, and another was removed instead of fixed".

**Cause.** A deviation between two releases is a tie. A fix that restores the earlier code resembles the unpatched build more than the faulty one, so the
faulty one counted as removed. That rule exists because the removed build can be the correct one.

**Fix.** The old scenario runs with each side's builds on the deviating node. If exactly one side breaks a safety rule in that step, it is the faulty
one, and its removal raises no doubt. Removing the other side still does. Exempting all releases of one client was rejected: dropping a
patch that fixes a bug would then be `clean`.

**What remains.** A revert is still `inconclusive` if neither side breaks a rule in that step. It equals the removal of a correct build, and is an expected failure.

**Cost.** Three more runs of the old builds for each such doubt.

**Tests.** `tests/tendermint/test_corrected_change.py`, and `test_revert_to_the_other_suspect_is_a_fix` in `tests/triage/test_reports.py`.
