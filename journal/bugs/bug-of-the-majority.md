# A bug that most builds share names the correct client: open

Date: 2027-01-09

Superseded by [blame-by-evidence.md](../decisions/blame-by-evidence.md).

**Found by** a model audit of the documents, which state it as a limit.

**How it shows.** If two of three builds cast the same wrong vote, the report names the third. The verdict is right, but a limited reader of
the faulty clients does not see it.

**Cause.** Outputs alone do not say which side is right. The runs with a wrong majority and with a wrong minority can be equal byte for byte.

**Options.** Naming every build would list each correct client for every bug, and show all items to all limited readers. A broken safety
rule or a plug-in's reference model decides it, and attribution already uses both.

**Test.** `test_bug_that_most_builds_share_names_them` in `tests/simulator/test_open_evidence_gaps.py`, which is expected to fail.
