# `clients check --builds` ignored the campaign's settings

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** No described daemon could be checked: the command asked for a `[daemon]` table that the campaign had.

**Cause.** Only the references got the campaign's settings.

**Fix.** The candidate gets those of its own entry, or else those that all builds of its runtime share.

**Test.** `tests/daemons/test_candidate_check.py`.
