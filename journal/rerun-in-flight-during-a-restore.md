# A rerun in flight during a restore occupied its executor for ever

**Found by** an independent model tester of the cluster. A worker with one executor ran nothing after the restore, while all nodes read `ready`.

**Cause.** The rerun's origin was not in the backup, so recording its report raised a `KeyError`. A worker repeats a request after status 500 without a limit.
The tester also read that a result for the second part of a chunk would complete the first, whose result the restore had lost. A test confirmed that.

**Fix.** Both results are rejected, and the reruns that the log still owes run again. Any other unexpected error in recording a result is now a rejection too,
so the task fails, and is quarantined in the end.

**Cost.** What the first kind of rerun found is lost with its origin. The `restored` reason covers that.

**Tests.** The last three in `tests/cluster/test_restore.py`.
