# Timing variants passed because the new daemon never met the fault

Date: 2027-01-09

**Found by** an independent model tester of the daemons (two cases). The gate was `clean` in both.

| How it showed | Cause |
|---|---|
| A release kept a torn write, and made it one height later. The finding was `fixed`. | One retargeted scenario showed that the rules still fire, but timing variants had the old trigger. The new build never crashed in any. |
| A release kept wrong execution results, and answered `pruned` for all results. The finding was `fixed`. | The node only had to reach a later height, and a pruned report takes the results of the others. |

**Fix.** Without comparable outputs, a hit of the old builds counts only if each successor had a run of that variant in which the same rules fired. For a daemon, a node of
each side must also have reported that height, with results if those differed. Variants run with the retargeted triggers too, so the true fix of a write that has moved is `fixed`.

**Cost.** One more run for each variant if a trigger was retargeted. More variants if a rule fires only at some timings. A true fix that also prunes the results is `inconclusive`.

**Tests.** `tests/daemons/test_daemon_fixes.py`.
