# A repeated restore did not say that the first was complete

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `restore` was killed late, the documented second run only said that the directory is not empty.

**Cause.** The log had already been moved into place, which is the last step.

**Fix.** For a directory with a log, the message says that. It is still refused, because that log can be a node's own.

**Test.** `test_repetition_of_a_complete_restore_says_so` in `tests/cluster/test_backup_commands.py`.
