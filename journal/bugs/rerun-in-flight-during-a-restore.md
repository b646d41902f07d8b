# A rerun in flight during a restore occupied its executor for ever

Date: 2027-01-09

**Found by** an independent model tester of the cluster. A worker with one executor ran nothing after the restore, while all nodes read `ready`.

**Cause.** The rerun's origin was not in the backup, so recording its report raised a `KeyError`. A worker repeats a request after status 500 without a limit.
The tester also read that a result for the second part of a chunk would complete the first, whose result the restore had lost. A test confirmed that.

**Fix.** Both results are stored like those of submitted scenarios, and complete nothing, so the reruns that the log still owes run again.
The first version rejected them, and a tester noted that this dropped a divergence that had been seen. An unexpected error in recording a result is now a rejection,
so the task fails, and is quarantined in the end.

**Tests.** The last three in `tests/cluster/test_restore.py`.
