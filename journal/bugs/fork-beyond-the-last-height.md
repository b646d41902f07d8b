# A fork of one build was summarized as that of a mixed cluster

Date: 2027-01-09

**Found by** an independent model tester of the cluster.

**Symptom.** A finding read "every build: agrees with itself here, but a mixed cluster forks", and named no client. Both sides of its
divergence ran one build.

**Cause.** The minimized scenario had 8 heights, and forked at height 9, which two fast nodes reached while a slower build lagged.
To find the faulty build, triage runs each alone. The fast build then ended the run at height 8.

**Fix.** Those runs last until the height of the divergence. The summary of a remaining case now says what was tested: that each
build agrees in a cluster of its own. Two nodes of a correct build can still be the sides of a fork that another build causes.

**Cost.** The corrected cause has another signature than a stored finding with the wrong one.

**Test.** `tests/native/test_fork_attribution.py`.
