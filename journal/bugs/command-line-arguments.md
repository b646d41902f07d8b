# A Latin-1 reason and an upper-case identity failed

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** `--reason` with a Latin-1 byte ended with a traceback. `--identity Alice` did not find the `alice.pem` that `cluster
certificate Alice` had written. Three releases printed one `--version`.

**Cause.** The reason was encoded without a check, only one of the two commands folded the name's case, and the version was never
raised.

**Fix.** The reason gets an input error, identities ignore case, and the version is 0.4.0.

**Test.** `test_reason_that_is_not_utf8_is_an_input_error`, and `test_identity_ignores_case`, in `tests/cluster/test_access.py`.
