# Damage to the cache reached a running worker

Date: 2027-01-09

**Found by** an independent model tester of the cluster and the operator's tools.

**Symptom.** After flipped bits in cached machine code, a running worker gave a correct client a violation, a deviation and a
nondeterminism report.

**Cause.** The file was verified once, and then mapped for the executor's life.

**Fix.** The executor loads the bytes that it has verified.

**Cost.** Executors no longer share machine code: each has its own copy of every loaded variant of a build, about 7 MB for a plain
Go build.

**Test.** `tests/runtimes/test_loaded_machine_code.py`.
