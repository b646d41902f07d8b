# An automatic merge that was saved late undid an admin's split

Date: 2027-01-09

**Found by** an independent model tester of the cluster, as a lead from the code. It was shown only on the reducer, and not on running processes.

**Symptom.** A cut-off coordinator has queued an automatic merge of a finding. Meanwhile, an admin merges that finding into another and splits it
again. When the queued record is saved, the finding is merged, although a split is final. No verdict changes.

**Cause.** A split revoked only the merges that its writer knew.

**Fix.** Once an admin has split a finding, no automatic merge of it has an effect, in any order of the records. It costs nothing.

**Test.** `test_automatic_merge_that_is_saved_late_does_not_undo_the_split_of_an_admin` in `tests/cluster/test_repeated_decisions.py`.
