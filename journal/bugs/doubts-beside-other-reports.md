# Another report erased an `inconclusive` rerun

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts, and a model review of the design.

**How it showed.** A release dropped the sanitized variant of an unfixed C build. After a waiver of an unrelated Go panic, it was `clean`.

**Cause.** A doubt was dropped if the builds had any hit, or any report of that kind, because that "blocks anyway". It can be waived.

**Fix.** Doubts are always computed. One is left out only for a build on which the rerun shows that very report again.

**Cost.** Each rerun of a report also runs on the old builds, for blocked builds too.

**Test.** `test_doubt_is_kept_whatever_else_blocks` in `tests/triage/test_fix_evidence.py`.
