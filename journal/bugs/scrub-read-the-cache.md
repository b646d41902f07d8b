# The scrub read cached pages

Date: 2027-01-09

**Found by** an independent model tester of storage.

**Symptom.** A flipped bit in a root page, or anywhere in a small log, survived every scrub. After one on each disk, a restart lost all findings.

**Cause.** The scrub read through the node's connection, whose cache an exclusive lock never invalidates, and through the kernel's cache. It did
not check the structure.

**Fix.** The scrub moves the write-ahead log into the file, drops both caches, and runs `integrity_check` on a second connection in a thread.
Checkpoints are off meanwhile, so the file is a snapshot. Builds are evicted from the kernel's cache too.

**Cost.** Each scrub reads the whole file once more, at full speed, and the write-ahead log grows during that read.

**Test.** `test_scrub_finds_damage_in_pages_that_the_node_has_cached`. No test can damage a disk below the kernel's cache.
