# An error discarded the divergence that preceded it

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon logged a wrong value, and later made an unsupported call or logged an empty value. `simulate` showed only the
error. In a campaign, the unit failed with a reason that can be waived.

**Cause.** The error left the run as an exception, so the run had no result.

**Fix.** A run that has a divergence ends at such an error, with the values of that step too. Any other run still raises it, as
does a run with shadows, or one whose error depends on the processor. A build that has the error without any fault
still fails the analysis of its divergence, and so every task.

**Test.** `test_error_ends_a_run_only_after_a_divergence` in `tests/native/test_compared_values.py`.
