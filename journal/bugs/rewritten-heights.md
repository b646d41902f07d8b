# A daemon's `query` never read a rewritten height again

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors, as a lead. A model developer reproduced it.

**Symptom.** A daemon answered height 1, later changed that value, and went on. The run had no divergence, also if the change
followed a restart.

**Cause.** Each start of a node read each height once.

**Fix.** A run without a divergence continues until every running node has been asked once more for each height that it had
answered. Only a changed value is reported. Rereading during the run would have changed the schedule of every stored finding.

An independent model tester of this fix got `clean` from a daemon with a rate limit, because one failed request skipped its
height. The final query now retries until it has had no answer for 5 seconds. A second tester then hid a value behind a lost
height, after which one error skipped each later one. Each of those now gets another second. A height
that stays without an answer has no second value, and is no divergence. Nor is a value seen that changes and is restored or pruned
before the end: no polling can rule that out.

**Lost heights.** A height that stopped answering had no report. It is now a client failure if it gets errors until its timeout, a later
height then has an answer, and it gets errors for another 5 seconds. A last pair of requests, for the later height and then for it,
rules out a second outage. That second query also compares a value that an outage had hidden.
Three cases have the same responses as a correct daemon, so no check can report them. Without `skip`, lost first heights equal pruning.
Lost last heights equal a node without a quorum, or a lagging replica. After a restart, a node may have to fetch any height again.
A daemon whose errors for pruned heights do not all match `skip` now gets this report.

An independent model tester of this check found three faults. A correct compaction between two requests of the final query looked like a
gap, so without `skip` an earlier height must now have an answer after the last error. Lost `results` counted as pruned, and now count as a lost
height. And the added requests changed the trace digest of stored findings, so recordings without the key `checks_lost_heights` omit them.
That change first ignored a later height whose results match `skip`, which the same tester showed. It counts as an answer.
A height whose request hangs still gets no report: a timeout does not show that a daemon lacks the value. A second attempt counted timeouts as
errors. It reported the hanging height, and also a correct daemon that needs 6 seconds to fetch an old height from an archive, so it was reverted
(`test_slow_answer_is_no_lost_height`). A longer timeout only moves that bound, and `skip` cannot exclude a request without a response.

**Cost.** Twice the successful queries. Runs of daemons with a `query` and without a divergence get other trace digests.

**Test.** `tests/native/test_final_query.py`.
