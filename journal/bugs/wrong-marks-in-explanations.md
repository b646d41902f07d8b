# Explanations marked correct outputs as faulty

Date: 2027-01-09

**Found by** an independent model tester of the dashboard.

**Symptom.** If the suspect ran only as a shadow, the correct node's finalization was marked, and the suspect's value appeared
nowhere. For a finalization without a quorum, the legal precommit of the same millisecond was marked.

**Cause.** The page marked the node's first output at that time that contained the value, whichever client the node ran.

**Fix.** A row is marked only on a suspect's node, and only if it has the kind, type and position of the fault. The comparison
shows what each build finalized at that height, and when.

**Test.** The first two of `tests/cli/test_explained_fault.py`.
