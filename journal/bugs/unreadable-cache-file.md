# An unreadable cache file failed every task

Date: 2027-01-09

**Found by** an independent model tester of the cluster, in the code.

**How it showed.** With `EIO` on a cached module, analysis or derived build, each load raised that error. A damaged cache is promised to need no action.

**Cause.** Only an absent file or a wrong checksum counted as a miss.

**Fix.** Any read error does, so the file is replaced.

**Test.** `tests/runtimes/test_unreadable_cache.py`, which injects the error.
