# A report's message accused the correct builds

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**How it showed.** Go omitted a finalization after a restart. Its report read "rust finalizes without evidence", although Rust had a quorum.

**Cause.** A deviation describes the output of the node that ran. If that is the majority's, the text still used the predicates for a faulty output.

**Fix.** The message and `explain` then say what the minority does instead, also if it has several builds.

**Test.** `test_omission_of_a_shadow_does_not_accuse_the_majority` in `tests/cli/test_explain.py`.
