# An acknowledged stop was lost if failures had closed the campaign

Date: 2027-01-09

**Found by** a model review of the code. A test confirmed it: `campaign stop` gave 200, and the next `campaign start` resumed the search.

**Cause.** The stop was recorded only for an open campaign, but starting a campaign again revokes a close by failures.

**Fix.** The first stop is always recorded. A campaign without a limit keeps the reason `stopped` while its close by failures is in effect,
since the later stop would otherwise pass for its plan.

**Test.** `test_stop_of_a_campaign_that_failures_have_closed_is_final` in `tests/cluster/test_campaign_plan.py`.
