# A recheck named a fixed build beside its faulty previous release

Date: 2027-01-09

Superseded by [blame-by-evidence.md](../decisions/blame-by-evidence.md).

**Found by** an independent model tester of the verdicts. **Not fixed.** The option below was only reasoned through.

**Symptom.** A finding named two releases of a client. In the next campaign only the previous release kept the bug, but the finding still named both.
The tester's verdicts were right: `blocked`, and `clean` one release later.

**Cause.** A recheck keeps the old cause and binds its names to the current builds. It stops at its first hit.

**Option.** Naming only the builds in that hit's diagnosis would also drop a faulty release that had no node in it. The named builds are the suspects
of the next test of a fix, so that could give a wrong `fixed`. Each dropped build would need its own evidence.

**Test.** `test_recheck_of_a_shipped_bug_names_only_the_release_that_keeps_it` in `tests/triage/test_report_doubts.py`, an expected failure.
