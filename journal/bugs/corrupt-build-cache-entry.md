# `clients build` returned a corrupt cache entry

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** After a flipped bit in the cache, the command wrote another build. After a truncation it wrote an empty one, and
exited with 0.

**Cause.** The entry was named by the digest of its inputs, and had no checksum of its content.

**Fix.** It uses the checksummed entry of the WebAssembly analyses, which moved to `files/cache.py`. A corrupt entry is a miss.

**Cost.** Each client is compiled once more after the upgrade.

**Test.** `test_corrupt_cache_entry_is_built_again` in `tests/builder/test_build_inputs.py`.
