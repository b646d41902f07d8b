# A shared livelock on a slow network was `clean`

Date: 2027-01-09

Partly superseded by [shared-halts-block.md](../decisions/shared-halts-block.md).

**Found by** a model developer, from the limits that [shared-halt-after-a-fault.md](shared-halt-after-a-fault.md) left.

**How it showed.** All three Nerova clients were patched so that their timeouts do not grow with the round. At 500 ms of latency they
never finalize, and the report did not block.

**Cause.** Above 200 ms of latency no failed round counted, because correct builds fail rounds until their timeouts exceed the latency.

**Fix.** Such a network excuses only the first rounds, one for each 25 ms. By then the shortest timeout of Nerova is four times the latency, and
that of Tendermint twice. The patched builds now block at 500 ms, 1 s and 2 s, on 4 and 7 nodes.

**The other direction.** Correct builds ran 35,167 generated Nerova scenarios and 1,897 of Tendermint with up to 3 s of latency. None of the 344 and 73
stalls was called forbidden. Nor did a cluster without faults block at up to 60 s.

**What remains.** From about 5 s of latency, a run does not get 40 rounds past the excused ones. The search generates at most 379 ms.
An independent model tester of this fix found that from 3 s on, correct builds are `inconclusive` after such a report, since they stall in some of its
timing variants (`tests/triage/test_slow_network_fixes.py`). The wrong `clean` was worse, so the fix stays.

**Cost.** A stall with 200 ms to 5 s of latency can take one more long run.

**Test.** `test_endless_rounds_that_need_a_slow_network_block` in `tests/simulator/test_forbidden_stalls.py`.
