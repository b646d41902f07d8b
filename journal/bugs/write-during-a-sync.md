# A write during an fsync became durable with it

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon with the usual bug of group commit counted its records after `fdatasync`, and so acknowledged one that another thread
had written meanwhile. It did so in 120 of 300 scenarios, and the verdict was `clean`. On the host's ext4, 199 of 199 such writes stayed dirty.

**Cause.** A sync takes time, and its record was written at its end, after those of the other threads.

**Fix.** The record stays at the end, so that nothing is durable earlier. It now counts the operations that overlapped it, and a power loss
is computed as if it had preceded them. That holds for files, directories, `sync` and `syncfs`. Completing a sync early, at the first
overlapping change, was rejected: it would hide a daemon that writes a pointer to data whose sync is still running.

**Not fixed.** In the weak model, the kernel applies the ABI's SYNC record, which covers all earlier writes and has no field for a position.
A second attempt wrote that record before the first overlapping write to the same file. The test's write was then lost, but a power loss right after it
kept the earlier write, whose sync was still running: one bug became visible, and another invisible. Drawing either behavior for each instance would
reach both. It also changes the trace digests of stored runs, and a plug-in's daemon, such as Nerova's, has no field in its START payload that could select the
earlier rule. So it was reverted. Undoing the write before the record and repeating it after is unsound: a process crash between the two would lose a completed write.

**Cost.** A run with such an overlap has another trace digest, and can lose more. New recordings have a key `has_exact_syncs`. Earlier
ones replay with the earlier rule.

**Test.** `tests/native/test_sync_overlap.py`, with a bundle of 091e11e.
