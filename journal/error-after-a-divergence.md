# An error discarded the divergence that preceded it

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon logged a wrong value, and later made an unsupported call or logged an empty value. `simulate` showed only the
error. In a campaign, the unit failed with a reason that can be waived.

**Cause.** The error left the run as an exception, so the run had no result.

**Fix.** Such an error stops only its node, and the values of that step count. Ending the run there was the first fix: a model
tester showed that it lost the divergence if the other nodes were slower. A run without a divergence raises the error at its end. So
does, at once, a run with shadows, or one whose error depends on the processor. A build that has the error without any fault
still fails the analysis of its divergence, and so every task.

**Test.** `test_error_is_raised_only_by_a_run_without_a_divergence` in `tests/native/test_compared_values.py`.
