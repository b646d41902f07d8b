# The history check took an inherited fix for a stale `clean`

Date: 2027-01-10

**Found by** CI at 7bba2ea2, where the short form of the second workload reported a `stale_clean`. The same commit had passed CI once.
In 24 repeats, 4 runs had that violation and 1 had a `lost_write`. With a delay of 1 s in the rechecks of correct builds, 3 of 7 had it.

**Cause.** The checker was wrong, and the verdicts were right. One history, in seconds before the reply:

| Time | Event |
|---|---|
| 1.243 | The builds with the bug get their campaign. |
| 1.085 | The correct builds A get theirs. |
| 1.081 | The correct builds B get theirs. Their rechecks never have evidence. |
| 0.190 | B's recheck is inconclusive. |
| 0.146 | Builds that precede the bug have a conclusive recheck. B stays `incomplete`, as it must. |
| 0.038 | A's recheck is conclusive. |
| 0 | B is `clean`. |

A [fix with evidence holds for later releases](../decisions/closures.md), but the checker knew that only of closures. It usually did not show, because B's recheck
then got the accepted keys and recorded itself as conclusive. The `lost_write` was the same race after a closure: the verdict no longer relied on the
closure, and so did not list it.

**Change.** No limit, timing, workload or seed changed. `tests/history/fix_evidence.py` has the rule. It accepts the first case below, and is stricter than the old one in the others.

| | Old checker | New checker |
|---|---|---|
| A conclusive recheck on builds between the bug and these | Not accepted | Accepted, after a recheck on these builds |
| A recheck that passed with keys that the coordinator had accepted | Conclusive | Needs a closure or evidence behind it |
| A closure on later builds, or on builds that precede the bug | Accepted | Not accepted |
| A closure that the coordinator rejected | Accepted | Not accepted |

All 8 failed histories pass the new checker. A coordinator that inherits from any builds gave a `stale_clean` in 2 of 2 runs.

**The first version was too weak.** [An independent review](../checks/tester-history-checker.md) built seven histories that it accepted and the old checker rejected. Four are certainly wrong.
It knew the builds with the bug only from `blocked` replies. Executors now record each diagnosis, and a finding without one inherits nothing. A refused start is
bounded by the first reply or task that shows its builds. Where that leaves the order of two starts open, the checker accepts both orders, as it does for all concurrent requests.
It does not model `release` or the comparison of code, which only forbid further inheritance.

**Test.** `tests/history/test_fix_evidence.py`.
