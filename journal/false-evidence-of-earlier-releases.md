# A false finding or report needs a waiver for each later release

**Found by** the models that fixed false findings and reports. It is open.

**How it shows.** After an upgrade of forkhunt, the stored scenario no longer shows its problem on the old builds. The recheck of a finding
is then `inconclusive` on all later builds, and a report still follows the digest that it names.

| Option | Why not |
|---|---|
| Drop what no longer reproduces | A true race looks the same after any change to the simulator's timing, and would give `clean`. |
| Let one waiver hold for all builds | A waiver does not say whether the admin holds the finding to be false, or accepts the bug for one release. That needs a new kind of decision. |

**A bug in the other direction** was found here. A report whose scenario no longer showed it passed without any test of a fix. If the
simulator's version has changed since, it is now a doubt, as for a finding.

**Tests.** `tests/cluster/test_false_evidence.py` (expected failures), `test_report_that_another_simulator_version_no_longer_shows_is_a_doubt`.
