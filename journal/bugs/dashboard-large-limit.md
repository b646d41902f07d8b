# A large scenario limit made the dashboard show `unavailable`

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** With the largest limit, `gate` printed `blocked`, and the page said that its server cannot be reached.

**Cause.** The estimated end was beyond JavaScript's range of dates, and formatting it threw.

**Fix.** An end more than a year away has no date.

**Test.** `test_largest_scenario_limit_is_shown_with_its_verdict` in `tests/web/test_dashboard.py`.
