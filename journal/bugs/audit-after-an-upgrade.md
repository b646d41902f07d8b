# An audit compared the digests of two versions

Date: 2027-01-09

**Found by** a model review of the code. A test with a sample in the stored format confirmed it.

**Symptom.** An audit that is unfinished or quarantined during an upgrade of forkhunt or of the plug-in, or that an older backup holds, can give
correct builds a `nondeterminism` report.

**Cause.** Trace digests are comparable only within one version, and the sample recorded none.

**Fix.** A sample has the versions of the simulator and the plug-in. With other versions, or none, the audit compares two runs of its own.

**Cost.** Such an audit does not compare two machines.

**Tests.** `test_audit_compares_only_digests_of_the_same_versions` and the next test in `tests/simulator/test_determinism.py`.
