# Kept bugs that passed the new test of a fix

Date: 2027-01-10

An independent check of [the test of a fix](../decisions/test-of-a-fix.md) found six faults at 858a3f3c. Each has a test that failed there.

| Fault | Cause | Change |
|---|---|---|
| A shipped release hid a candidate that keeps its report's bug. After a waiver for the shipped release, nothing held the candidate. 7df98ba held it. | The test ended at the first build that reproduced, and the gate ignored the test of a report that still applied. | The engine repeats the test without the builds that keep the bug. If that is inconclusive, the reason `unverified_successor` stays open beside the report. |
| A bug that returned after its fix was `fixed`, if it needs an upgrade, or if all daemons of the campaign had it. | Later releases skipped the substitution, and only the old builds have the files or the reference. | Later releases repeat the stored scenario among the old builds. |
| The fix of a bug in 15 of 16 runs passed for that of a rare one. | Any fork with the same symptom counted among the 20 timings. | A hit does not count if a mask removes the recorded hit but not this one. |
| A daemon's bug that moved from height 4 to 6 was `fixed`, in a scenario of 5 heights. | Only scenarios with rules got more heights. | All scenarios get them. |
| `replay --builds` printed `Reproduced` for items that the gate called `fixed`. | Any fork at the recorded height, or any run with a report's symptom, skipped the test. | Only the recorded values skip it, or the height if the bundle has no cause. |
| `--timeout` could give `fixed`. | A callback from compiled code can lose the exception, and the test could end before the next alarm. A stub showed this; no real run did. | An expired timer always gives `timeout`. |

## Options

- The whole substitution at every release would hold each later release that differs from the old builds, for example in its block ids.
  So only the item's own symptom counts there. A bug that returns together with a shift in timing can still pass.
- Going back to 20 of 20 timings would not have been enough: a bug in 15 of 16 runs reaches that count in 27% of tests.
- An item that reproduces cannot be closed, so `unverified_successor` takes a waiver, as at 7df98ba. A true fix with weak evidence then needs
  that waiver beside the shipped release, and a closure afterwards.

## Limits

These stay as expected failures, in triage/test_kept_bugs.py and daemons/test_daemon_fixes.py:

- Without a mask, the frequent bug still supplies the evidence. Daemons and failures have no mask, and a hit that is only a broken rule is not tested with one.
- The same events prove nothing about state that no event shows, or about a height beyond the variants.

`python -m benchmarks.releases` did not run again after these changes.
