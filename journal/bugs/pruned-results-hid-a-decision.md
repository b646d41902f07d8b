# A different decision was dropped if its results were pruned

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** One build answered `query` with another block, and `query.results` with a response that matches `skip`. The campaign
was `clean`.

**Cause.** `skip` discarded the whole height, with the value that had already arrived.

**Fix.** The node reports the decision without a results hash. Before the oracle judges a run, such a report gets the results of
another report of that decision, so only the decision can differ.

**Test.** `test_decision_is_compared_if_only_its_results_are_pruned` in `tests/native/test_compared_values.py`.
