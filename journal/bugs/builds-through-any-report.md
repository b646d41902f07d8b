# Any report gave a limited reader every build

Date: 2027-01-09

**Found by** a model audit of the code, and an independent model tester of the interfaces.

**Symptom.** A stall that does not block, or a report that only mentioned the reader's client as the correct one, allowed the
download of the other teams' builds.

**Cause.** Every visible report granted its bundle's builds, and a report without a single client was visible to each client in
its message.

**Fix.** Only findings and blocking reports grant other builds. A report with suspects is visible to those only.

**Cost.** A limited reader cannot export a report that does not block.

**Test.** `test_only_its_blocking_report_gives_a_limited_reader_other_builds` in `tests/cluster/test_access.py`.
