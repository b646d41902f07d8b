# The simulated stream repeated bytes

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** A correct daemon that sends 1.2 MB blocks got a saved finding: after a pause, its peer received a part of a block
twice.

**Cause.** A blocked write that had already transferred bytes returned `EAGAIN` at the socket's receive timeout, and `EINTR` or a
restart at a signal. All three mean that nothing was written.

**Fix.** A blocked transfer that has moved bytes returns their count instead of any error. `SO_RCVTIMEO` applies only to reads and
`accept`. `SO_SNDTIMEO` is implemented, because a daemon that sets both would otherwise block for ever.

**Cost.** `SIMULATOR_VERSION` is 2. Keeping the old behavior for stored scenarios was rejected, because a stored false finding
would then block every later release. `replay` names the two versions if a bundle no longer reproduces.

**Test.** `check_write_with_receive_timeout`, `check_interrupted_write` and `check_send_timeout` of
`tests/native/test_kernel_calls.py`, which also run on the host's kernel.
