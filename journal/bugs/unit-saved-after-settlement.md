# A cut-off coordinator added a unit to a settled campaign

Date: 2027-01-09

**Found by** an independent model tester of the cluster. **Not fixed.** No fix was built; the options below were only reasoned through.

**Symptom.** A coordinator is cut off from storage while it saves a new unit. The workers move to another, and the campaign ends `clean` and settled.
After the cut, the unit is saved: the campaign is `incomplete` until that unit has run, and exceeds its scenario limit. No evidence is lost, and its repeated scenarios
[count once](minimums-counted-too-much.md) toward the minimums.

**Cause.** A write that timed out can still take effect, and the record does not say that no worker got the unit.

| Option | Why not |
|---|---|
| Drop the queued record when the pass fails | A request in the network, or a copy on one storage node, still saves it. |
| Ignore a unit that is concurrent with the close | Such a unit can be running, so `clean` would be stale. |
| Append a withdrawal | Another coordinator can hand the unit out before it reads that. |
| Close in two rounds: the second record lists the valid units, and no unit is handed out between the two | This can work. It changes the log's format and the rule that keeps `clean` fresh, and there was no time to check that. |

**Test.** The expected failure in `tests/cluster/test_settlement.py`.
