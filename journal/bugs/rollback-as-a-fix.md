# A rollback to a release with the same bug was `fixed`

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** `c` and `c-previous` had one rare bug, and proposed different timestamps. The finding named `c`. The next campaign had only the file of
`c-previous`, and the finding was `fixed`. Without `c-previous` in the first campaign, it was `inconclusive`.

**Cause.** A build with an old file was the successor of that old build only. So `c` had none, and the test of each successor passed vacuously.

**Fix.** An old build without a copy or a changed successor is succeeded by the remaining releases of its client.

The tester then fixed only the named release, and kept the other's file. In a protocol with comparable outputs, each unchanged release of the suspect's
client must now reach the faulty step too, or timing decides. Other protocols do not get this: there, an unchanged release in the suspect's role would
fire the rules that the changed one misses, and so excuse it.

**Cost.** A rollback to a correct release needs the evidence of any fix. It is `inconclusive` if the bug is rare and that release leaves the old run.
So is a true fix beside such a release, which no run tells from one that shares the bug. That is an expected failure.

**Test.** `test_rollback_to_the_previous_release_needs_evidence_of_a_fix` and `test_unchanged_release_of_the_suspect_needs_evidence_too` in `tests/triage/test_report_doubts.py`.
