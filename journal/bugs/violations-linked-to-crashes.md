# A violation was listed under an unrelated crash

Date: 2027-01-09

- **Found by** an independent model tester of daemons.
- **Symptom:** a daemon's equivocation and its panic on a stale lock file were listed as "same cause". That invites one waiver for both.
- **Cause:** the cause of every report has `is_fork`, so the rule that links a wrong vote to a fork of its client also matched failures.
- **Fix:** that rule skips causes with a failure. It costs nothing.
- **Test:** `test_violation_is_not_linked_to_an_unrelated_failure`.
