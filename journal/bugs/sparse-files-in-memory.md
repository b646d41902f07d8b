# Holes in a daemon's files took memory

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** A node that wrote the last byte of 24 files of 256 MiB made `simulate` use 6.3 GiB.

**Cause.** A file's content was one byte array, with zeros for its holes.

**Fix.** It is a table of 64 KiB blocks, also after a restart.

**Test.** `test_hole_takes_no_memory_before_or_after_a_restart` in `tests/native/test_kernel_calls.py`.
