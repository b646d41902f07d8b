# The remaining known differences from Linux

Date: 2027-01-09

**Found by** independent model testers of the daemons, and of the earlier fixes of system calls.

**Symptom.** A correct daemon could fail or diverge after a store of an equal byte to a `MAP_PRIVATE` page, `MSG_PEEK` with
`MSG_WAITALL`, a local peer's close, `stat` of `/dev/stderr`, or a `prctl` getter. A matrix of 671 sequences of socket calls then
differed from the host's kernel in 213. A tester added zero-length reads, `RWF_NOWAIT` on sockets, `O_TRUNC` with `O_RDONLY`,
`MADV_DONTNEED` on shared anonymous memory, and pages that `MAP_POPULATE` does not copy.

**Cause.** A private page counted as copied once it differed from the file. Unix sockets followed the rules of TCP, a local TCP
connection had no closed state, only `open` and `linkat` knew the paths of descriptors, and `prctl` stored nothing.

**Fix.** A private mapping now maps a file in the host's memory, so the host's kernel copies the pages. Write protection was
rejected: the stub's own stores would fault inside its signal handler. The other calls act as on Linux. `MADV_REMOVE`, and `prctl`
options whose effect is not emulated, are errors that blame no client. Connections between nodes are unchanged.

A tester of this fix added paths below a descriptor, such as `/proc/self/fd/3/name`.

**Cost.** Part of simulator version 2. A copied page takes memory twice. Reading a hole of such a mapping takes host memory that
the limit of 2 GiB does not count, unless the mapping is writable.

**Test.** `tests/native/test_kernel_calls.py`, with `programs/socket_ends.c`.
