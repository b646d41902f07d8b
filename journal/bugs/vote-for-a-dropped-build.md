# A vote outlived its build

Date: 2027-01-09

**Found by** an independent model tester of storage.

**Symptom.** An upload got status 200 with one intact copy, and the loss of one disk then lost the build.

**Cause.** A node that dropped a corrupt build, which no peer held yet, kept its incarnation. Its earlier vote still counted.

**Fix.** It revokes its votes and catches up, as it does for a dropped entry. That covers the votes of `campaign start` too.

**Cost.** The node does not answer until both peers have replied, and one of them can write.

**Test.** `test_node_that_drops_a_build_revokes_its_vote`.
