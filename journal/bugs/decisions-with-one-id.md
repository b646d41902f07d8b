# Acknowledged decisions were lost or undone

Date: 2027-01-09

- **Found by** independent model testers of the cluster's history and of its interfaces.
- **Symptoms:** two concurrent waivers with one id both got 200, and coordinators kept different ones. A used id with another `target` got 200
  and had no effect. The merge of an admin named `forkhunt` was split automatically.
- **Cause:** the state kept the first decision of an id, the server compared only `action` and `subject`, and the actor's name marked automatic decisions.
- **Fix:** decisions are keyed by id and effect, so both of two concurrent ones apply in any order. Refusing one would need consensus, which the log lacks.
  A decision is automatic only with that actor and the fixed reason, which the server refuses from an admin. An automatic split never revokes an
  admin's merge, which also corrects stored logs. No format changed.
- **Also found,** by a model tester of verdicts: of two overlapping merges of one finding, the split of one activated the other. And after an admin merged a
  group's leader, its duplicates were split off. A coordinator now saves one decision at a time, a split revokes all merges of its finding,
  and such a leader keeps its duplicates.
- **Test:** `tests/cluster/test_decision_ids.py`.
