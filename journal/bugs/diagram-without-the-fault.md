# A diagram omitted the fault, or highlighted another height

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**Symptom.** A diagram ended before the faulty finalization. Another highlighted height 3 for a divergence at height 2, and gave
nodes with both values the color of one.

**Cause.** The rows ended at the first row of each value. The highlight used the last shown height, and a node kept its last side.

**Fix.** The rows also include the focus node's step. The highlight uses the divergence's height, and a node with several values has
no side.

**Test.** The last three of `tests/cli/test_explained_fault.py`.
