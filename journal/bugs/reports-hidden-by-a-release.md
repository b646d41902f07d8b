# A daemon's report was fixed by renaming a file or rewording a log line

Date: 2027-01-09

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A release kept a failure or a lag after a crash at one file operation, renamed the file, and was `clean`. | Only `event` and `log` triggers had to fire again, and for a stall none. | `path` triggers must fire too, also for a stall. |
| A release kept an equivocation, reworded its vote line, and was `clean`. | The monitor saw no vote of the new build, so no variant could show the violation. | Each successor must log the kind of vote that broke the rule. |

A true fix often moves the operation too, such as to a temporary file. So a trigger that no longer fires moves to the nearest height of its own path,
and to each operation that is new at its old height, preferably of its type. Each timing variant runs with all of these.

The first version took its type on any new path. A model tester showed that a pid file then excused a bug that had moved beyond the run, and that
replacing a truncation by a rename was `inconclusive`. Another showed that a new write at every height still excused the bug. A new operation now
counts only if, up to that height, it is new only where the old run used the trigger's path. A third showed that an unchanged write passed for new
if the old run's crash had prevented it. The old builds now also run without the file triggers, and their operations there are not new.
A fourth moved the bug to such an operation, beside a new one. So they still serve as triggers if a new one exists.

A fifth hid the prevented write behind another file trigger's crash, which that run lacked. The old builds now also run with exactly the file triggers
that fired on the new ones. A model developer found two more cases with two triggers. One that had really moved admitted prevented writes for the other,
so each now needs its own new operation. And a true fix was `inconclusive` if the later trigger came first in the scenario, so they move in the order of their start.

A sixth showed that more than 8 prevented operations were all dropped, so a bug that had moved to one of them was `fixed`. Up to 64 now get one run each,
and those that show a problem get the timing variants. With more, the trigger counts as missed, so a true fix is `inconclusive`, which is an expected failure.

If every height used the trigger's path, a new write at every height passed for the replacement. An earlier height now counts only if one of the old
operations on that path is gone there.

**What remains.** These are expected failures. In each, the runs of a true fix equal those of a release that has moved the bug beyond the run:

- A new write only at the heights that lost the operation passes for its replacement.
- A true fix that removes the operation, or also uses its replacement at an earlier height, is `inconclusive`. Longer runs only move that bound, and a
  search for the path in the executable misses a path that the daemon composes.

**Cost.** Up to 8 times as many runs of the new builds for such a report. One more run of the old builds for each set of triggers that fired.

**Tests.** `tests/native/test_moved_reports.py`.
