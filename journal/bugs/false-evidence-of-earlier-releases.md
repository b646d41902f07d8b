# A false finding or report needs a waiver for each later release

Date: 2027-01-09

Partly superseded by [closures.md](../decisions/closures.md).

**Found by** the models that fixed false findings and reports.

**How it shows.** After an upgrade of forkhunt, the stored scenario no longer shows its problem on the old builds. The recheck of a finding
is then `inconclusive` on all later builds, and a report still follows the digest that it names.

| Option | Why not |
|---|---|
| Drop what no longer reproduces | A true race looks the same after any change to the simulator's timing, and would give `clean`. |
| Let one waiver hold for all builds | A waiver does not say whether the admin holds the finding to be false, or accepts the bug for one release. That needs a new kind of decision. |

**Fix.** The reason "the old builds do not show it either" says nothing about the new builds, so a second waiver of it adds no information.
It now has one subject for all builds, as `unsaved` has, and its message says so. The admin thus knows what the waiver accepts, and no new kind of
decision is needed. Each release still reruns the scenarios, and any other doubt has a subject of its own.

**Cost.** That waiver also gives up the test of a fix for a true race that the new simulator no longer reaches. No release could have passed it.

**Still open.** A false report follows a build that it names, while that is unchanged. It also stands for the other reports of its symptom, so dropping it
could hide a true one. A false result that the old builds still show, such as one with an unsupported upgrade, cannot be told from a true one.

**A bug in the other direction** was found here. A report whose scenario no longer showed it passed without any test of a fix. If the
simulator's version has changed since, it is now a doubt, as for a finding.

**Tests.** `tests/cluster/test_false_evidence.py` (one expected failure), `test_report_that_another_simulator_version_no_longer_shows_is_a_doubt`.
