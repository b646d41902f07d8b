# Logged votes were compared by 8 characters

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon logged two prevotes for different blocks whose ids both start with `bafy2bzace`, and got no report. While
fixing that, ids of over 64 characters gave correct daemons a `finalize_quorum` violation.

**Cause.** The monitor identified a block by the first 8 bytes of the logged value, and of the compared value, which is a hash if
the value is long.

**Fix.** It compares as many bytes as the shortest logged prevote or precommit of the run has, and takes a finalization's from its
detail. The records are unchanged, so stored runs keep their digests.

**Test.** `test_logged_votes_are_compared_by_all_their_common_characters` in `tests/native/test_compared_values.py`.
