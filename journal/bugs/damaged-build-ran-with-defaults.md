# A damaged copy of a build ran with default settings

Date: 2027-01-09

**Found by** an independent model tester of the cluster.

**How it showed.** A running worker's copy of a build was truncated, or had one flipped bit in its last byte. A scenario that exceeds the campaign's `fuel` was then `clean`.

**Cause.** A worker verifies a copy at its first use. The machine code comes from another cache, by digest, so only the settings at the end of the file
were read again, and unverified. Without them, the defaults applied. The comparison of old and new builds hashed the unverified file too.

**Fix.** Every read of a build's content checks its digest, in `files/build_settings.py`. The task fails, and the worker then downloads the build again.

**Cost.** A process hashes each build once more.

**Test.** `test_damaged_copy_of_a_compiled_build_is_refused` in `tests/formats/test_releases.py`.
