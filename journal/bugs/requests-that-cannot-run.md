# The HTTP API accepted campaigns and scenarios that cannot run

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** A campaign with a wrong `runtime` made every campaign on those digests `incomplete`. A scenario with the client name
`Go` got 200, and failed on every later release.

**Cause.** Only the command line checked these. The coordinator discarded the lower-cased result of its own check.

**Fix.** The coordinator refuses a wrong runtime, a name that is not in lower case, and a scenario whose encoding, header or
client names are wrong. It does not load the plug-in, which only workers must have, so the plug-in's own checks remain with the
command line and the worker.

**Test.** `tests/cluster/test_request_validation.py`.
