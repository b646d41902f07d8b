# A slow recovery was called a halt

Date: 2027-01-09

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The example of `docs/adding-a-protocol.md` ended `incomplete` on correct builds: "the cluster never recovers from faults that have ended".
The release b9eb912, which had no such test, said `clean`.

**Cause.** The example's followers fetch their whole chain again after a crash, which takes longer than the stall timeout. The test extended that
timeout once. In that time a node caught up, met the crash at the next height, and was again behind when the run ended.

**Fix.** The timeout is extended until the lowest height stays the same and no new fault fires. The test of a loss of unsynced writes had no
extension at all, and now uses the same one. A first form compared all heights, and so missed a halted node beside others that went on.

**Tests.** `test_builds_that_fetch_their_chain_again_after_each_crash_are_clean` in `tests/raft/test_protocol_guide.py`, and the last two in
`tests/simulator/test_stall_blame.py`.
