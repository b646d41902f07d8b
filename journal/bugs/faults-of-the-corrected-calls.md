# Faults of the corrected system calls and vote ids

Date: 2027-01-09

**Found by** an independent model tester of those fixes.

**Symptom.** `mremap` grew a mapping of the build's own file with zeros. A listener could not listen again after `shutdown`. A
private mapping with `MAP_POPULATE` followed later writes. A pipe that was reopened through `/proc/self/fd` ignored `O_NONBLOCK`.
One short logged id hid equivocations at other heights. A node without results could be listed on either side of their divergence.

**Cause.** The fixes treated every mapping without a data file as anonymous, never reset a closed listener, and took one length of
ids and one set of results for a whole run or height.

**Fix.** That `mremap` and that `open` are errors that blame no client. The listener and the mapping act as on Linux. Each height
has its own length of ids, and the node without results is on no side. A store of an equal byte still does not count as a copy of
a private page: comparison cannot see it.

**Test.** `tests/native/test_kernel_calls.py` and `tests/native/test_compared_values.py`.
