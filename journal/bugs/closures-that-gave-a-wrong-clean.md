# Closures and fixes that gave a wrong `clean`

Date: 2027-01-10

On a fleet, a report that still occurred on the new builds read `inconclusive`. Asking what `findings close` would do with it led to five cases. Each was
reproduced with the fake engine, in `tests/cluster/test_closure_limits.py`.

| Case | Cause | Fix |
|---|---|---|
| The symptom still occurs, and an admin closes the item | `same_symptom` is a run that gives no report, so nothing else blocks. The closure accepted its key for all later releases. | `close` refuses it. A waiver, which holds for one set of builds, remains. |
| The faulty file of a finding is unchanged, and the verdict suggests `close` | `unchanged_culprit` was closable. Only reports follow their file. | `close` refuses it, and the next step is `findings blame`. |
| The symptom returns after a closure, and the next release inherits the closure | Only `reproduces` marked builds as affected. | `same_symptom` does too. |
| The bug returns on builds that a restore then loses | The campaign that registers them again had the sequence number 0, so they seemed older than the closure. | It stores `restored_sequence_number`. A real sequence number would make it the latest campaign, and supersede the reruns of the true one. |
| 1.9.1 inherits the fix of 1.10. Or 1.9.5 never had the bug of 2.0, is `fixed`, and clears 2.1. | "Later" meant only the order of campaigns. An inherited `fixed` is not even listed. | A campaign stores the declared `release` of each client. Nothing is inherited across a lower release of the culprit's client. |

Declared releases only restrict. They could also keep a closure when the bug shows on a lower release, which would save a decision. That was rejected: a bug
that a backport introduces on the old branch can be merged into the next release.

## What remains

- Without `release`, and for a higher release that branched off before the fix, the coordinator's input equals that of a true successor. Such builds get the replay
  and the search, but no test of evidence. No test can expect otherwise without contradicting the test of inheritance.
- Builds that a restore has lost are ordered by when a worker registers them. A campaign that starts between the restore and that moment counts as earlier.
- `repeated_output`, `shadow_dispute` and `substitution` stay closable, because another bug of an old build can cause them. The verdict does not suggest `close` for them.
