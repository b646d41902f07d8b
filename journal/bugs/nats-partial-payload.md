# The NATS example compared a part of each payload

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** With a seeded bug, one replica stored extra bytes before or after the payload, without a divergence.

**Cause.** The pattern matched only the word characters around `=`.

**Fix.** It matches the whole output.

**Test.** `test_pattern_compares_the_whole_payload` in `tests/native/test_nats_example.py`.
