# A new entry in `variants` fixed a finding

Date: 2027-01-09

**Found by** an independent model tester of daemons.

**How it showed.** With the same executables and one more variant at the start of the list, the finding was `fixed` and the release `clean`.

**Cause.** A scenario stores the index of its variant, which then meant another one.

**Fix.** Rechecks and reruns take every variant. Matching by content would fail once a variable is added to all of them.

**Cost.** One run for each variant.

**Test.** `tests/daemons/test_changed_descriptions.py`.
