# A value in the step of a daemon's failure was not compared

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** A daemon logged a wrong value and exited 500 µs later. The run had a waivable client failure and no divergence.

**Cause.** A failed step returned no outbox, although the runtime had already parsed the value. Lines that the stub had buffered
before a busy loop were not even parsed.

**Fix.** A failed step returns its records up to the last finalization. The kernel stores the values and votes for the oracle and
the rule monitor. It delivers nothing and leaves the trace digest alone, because applying those records would change the runs of
stored bundles. A WebAssembly step has no such records: it hands over its outbox only by returning.

**Test.** `test_value_in_the_step_of_a_failure_is_compared` in `tests/native/test_compared_values.py`.
