# The etcd description skipped a revision without keys

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** With a seeded bug, a member returned no keys for three revisions at which the others had some. The run had no
divergence.

**Cause.** `query.skip` matched a response with only a header. That was meant for revision 1, but a pattern cannot name the
height.

**Fix.** The value is all of the response after its header, so revision 1 is compared too. Only a compaction is skipped.
Matching the raw body failed: the two releases differ in whitespace. An empty `field` gives the canonical JSON.

**Cost.** The description is part of a digest, so `clients build` gives new etcd digests.

**Test.** `test_etcd_member_without_any_key_of_a_revision_diverges` in `tests/daemons/test_real_targets.py`.
