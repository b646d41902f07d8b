# A storage node that no coordinator reached read `ready`

Date: 2027-01-09

**Found by** an independent model tester of the cluster. The next step of a rolling restart then made the gate `unavailable`.

**Cause.** A node's state came from the node alone, and its peers still reached it.

**Fix.** For `cluster status` and `/metrics`, each coordinator asks every storage node for a vote. A node that fails any of them within the 2 s
of a query reads `degraded`. One coordinator is enough, because different ones can each lack another node.

**Cost.** With a paused storage node, `/metrics` takes 2 s longer.

**Test.** `test_node_that_no_coordinator_reaches_does_not_read_ready`.
