# A slow step on one node hid an endless loop on another

Date: 2027-01-09

**Found by** an independent model review of the design.

**How it showed.** In one submitted scenario, C got 400 slow messages on node 1, and on node 2 one message on which it loops forever.
The verdict was `clean`, with only a `slow_step`. Without the flood, it was `incomplete`.

**Cause.** All steps of a build that run out of fuel have one identity. Only the first of a run got a retry with more fuel, and the
failures of other nodes in that retry were ignored.

**Fix.** If the first retry passes, the nodes that still run out of fuel get more too, until none is left. Each must have much work,
and end. A failure, violation or contradiction that only a retry shows blocks as well. One that the plain run has too no longer makes a
slow step block: it has its own report.

**Cost.** One more retry if several nodes are slow. After a slow step, each node with an endless loop uses 32 times its fuel.

**Test.** `test_slow_step_on_one_node_does_not_excuse_another_node` in `tests/triage/test_second_bugs.py`.
