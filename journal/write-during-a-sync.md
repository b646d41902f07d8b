# A write during an fsync became durable with it

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon with the usual bug of group commit counted its records after `fdatasync`, and so acknowledged one that another thread
had written meanwhile. It did so in 120 of 300 scenarios, and the verdict was `clean`. On the host's ext4, 199 of 199 such writes stayed dirty.

**Cause.** A sync takes time, and its record was written at its end, after those of the other threads.

**Fix.** The record stays at the end, so that nothing is durable earlier. It now counts the operations that overlapped it, and a power loss
is computed as if it had preceded them. That holds for files, directories, `sync` and `syncfs`. Completing a sync early, at the first
overlapping change, was rejected: it would hide a daemon that writes a pointer to data whose sync is still running.

**Not fixed.** In the weak model, the kernel applies the ABI's SYNC record, which covers all earlier writes and has no field for a position.
That was not attempted.

**Cost.** A run with such an overlap has another trace digest, and can lose more. New recordings have a key `has_exact_syncs`. Earlier
ones replay with the earlier rule.

**Test.** `tests/native/test_sync_overlap.py`, with a bundle of 091e11e.
