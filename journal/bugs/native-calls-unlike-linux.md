# System calls that accused correct daemons

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds. A model audit of the journal added `MSG_TRUNC` and
`TCP_NODELAY`.

**Symptom.** Without any fault, a daemon diverged by reading a `MAP_PRIVATE` mapping, failed in `mremap`, or never returned from
`MSG_WAITALL`. Of 16 cases that were compared with the host's kernel, 12 differed.

**Cause.** Each call was a simplification that the first daemons had tolerated.

**Fix.** These now act as on Linux: private file mappings, `mremap`, `MSG_WAITALL`, `MSG_TRUNC`, `shutdown` of a listener, resets
and events after a close on loopback, reading socket options back, `preadv2`, `pwritev2`, thread names, and on ext4 `O_TMPFILE`
and `RENAME_EXCHANGE`. Refusing the last two as unsupported would have stopped programs that have a fallback. A private page
counts as copied once it differs from the file.

**Cost.** Part of simulator version 2. A stored run that made one of these calls can shift; `realloc` of a large block makes two
calls fewer.

**Test.** `tests/native/test_kernel_calls.py`.
