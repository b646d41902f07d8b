# Findings of release 0.1.0 lost their description

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools, on a data directory that 30283d6 wrote.

**How it showed.** "go sends an unjustified prevote for a block while locked, given: transaction & unbond" was listed as "go: transaction & unbond".

**Cause.** A listing replaces the client names that start a summary, and took everything before the first colon for them.

**Fix.** The prefix must consist of names, or be "every build".

**Test.** `tests/formats/test_stored_summaries.py`.
