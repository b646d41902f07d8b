# Every verdict waited for minimizations that had the smallest share

Date: 2027-01-10

**Found by** [the long history check](../decisions/history-check.md) at 858a3f3c, whose correct builds had no final verdict at its end.

**Cause.** The test of a report's fix needs its minimized form, so a verdict now waits for the minimizations of all other builds. The scheduler did not know that. In the log of the run,
one release got its first three blocking reports in second 61. Its first minimizations, of 15 to 21 CPU seconds each, ended in seconds 426, 598 and 718, and four were still open after 800 s.
For most of that time they took turns with ten other blocked sets in one share. Each then added a recheck of 8 to 11 s to the correct builds.

**Fix.** While the verdict of other builds is undecided, the oldest set with minimizations gets the half of the fleet that [the checks](check-backlog.md) otherwise get. Only the order changes.
In `test_minimization_priority.py`, they had 2 of 16 executors before.

| Other option | Why not |
|---|---|
| Let the verdict not wait | It would be `clean` before the fix of a known report is tested. |
| Another half beside that of the checks | Together they could stop every search. The verdict waits for the minimizations anyway. |
