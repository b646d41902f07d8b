# A process that the host killed could count as a client failure

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds, as a lead.

**Symptom.** In 1 of 63 runs in which the host killed a client's process, the correct build got `terminated by SIGTRAP`.

**Cause.** A read of a dead process's memory returns no bytes. That was taken for a bad address, and so for a trap of the client's
own.

**Fix.** An empty transfer is the host's error. A bad address gives `EIO` instead.

**Test.** `test_process_that_the_host_kills_within_a_call_is_no_client_failure` in `tests/native/test_kernel_calls.py`.
