# An error discarded the divergence that preceded it

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon logged a wrong value, and later made an unsupported call or logged an empty value. `simulate` showed only the
error. In a campaign, the unit failed with a reason that can be waived.

**Cause.** The error left the run as an exception, so the run had no result.

**Fix.** Such an error stops only its node, and the values of that step count. Ending the run there was the first fix: a model
tester showed that it lost the divergence if the other nodes were slower. A run without a divergence raises the error at its end.

**Second fault.** The first fix left out runs with shadows, resumed runs, and errors that depend on the host: a missing instruction
and wasmtime's stack limit. Another host continues such a run differently, so its trace digest would not replay there. These errors
now stop only their node too. A run that had one stores no digest, and a replay that has one compares none: height and values decide.
A shadow that an error stops is compared up to that step. The analysis of a divergence ignores errors, since an experiment that removed the
divergence and kept the error had failed it, and so left the finding unsaved.

Adding a crash of that node to the scenario was rejected. It makes the run portable, but loses a value from the step of the error.

**Cost.** Values that were finalized before the error are equal on every host. A value that another node finalizes after it can
differ on a host that lacks the limit, and such a finding then does not replay there. A script of the search still ends at an error.

**Test.** `test_error_is_raised_only_by_a_run_without_a_divergence` and `test_error_of_the_host_keeps_an_earlier_divergence` in
`tests/native/test_compared_values.py`, and `test_stack_limit_of_the_host_keeps_an_earlier_divergence` in `tests/runtimes/test_hosts.py`.
