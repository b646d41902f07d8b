# The history check failed on an empty rerun

Date: 2027-01-09

**Found by** the model that fixed storage, in one run of `test_cluster_keeps_its_promises`.

**Symptom.** Two release cycles never finished, because a rerun was quarantined after an `IndexError`.

**Cause.** A coordinator serves the second copy of a batch of hits as an empty one. The tests' fake engine read the first scenario of every request.

**Fix.** It accepts a request without scenarios. The product is unchanged.

**Test.** That test, when two coordinators store one result.
