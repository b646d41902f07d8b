# `WASMTIME_BACKTRACE_DETAILS` stopped every replay

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** With that variable, a replay exited with 70. If it had filled the cache, replays without it did.

**Cause.** wasmtime reads it when it creates a configuration, and refuses machine code that was compiled with the other value.

**Fix.** The variable is removed before a configuration is created, because the C API has no setter. It is the library's only
`WASMTIME_` variable. The cache key covers this source, so no earlier entry is used.

**Test.** `test_wasmtime_variable_changes_neither_a_run_nor_the_cache` in `tests/runtimes/test_hosts.py`.
