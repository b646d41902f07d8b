# The divergence of a large scenario became a task failure

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**How it showed.** A submitted witness with 15.7 MB of rules that never fire gave `incomplete`: "the result was rejected: the request
exceeds the limit". That reason can be waived, and nothing said that the scenario had diverged.

**Cause.** Each candidate and report has a copy of its scenario, and a result had to fit one request of 32 MiB.

**Fix.** A worker sends each candidate, report and batch of hits of such a result ahead, in a request of its own, and then the rest,
which completes the task. That rest can still have an original and a minimized scenario, so workers' results may have 96 MiB.

**Cost.** Such a result loses its corpus entries and its samples for audits and duplicates. Its hits are all kept.

**Tests.** `test_large_result_is_split_without_losing_a_scenario` and `test_analysis_can_send_a_candidate_of_the_largest_submitted_scenario_ahead`
in `tests/cluster/test_partial_results.py`.
