# The layout of `isolation` changed without a migration: no bug

Date: 2027-01-09

**Found by** a model audit of the journal.

Stored causes are ranked by the positions of `Cause.isolation`, and two commits changed those. Both precede the third release, and neither the first nor the
second has the field (`git grep isolation 30283d6 bd9548c -- src` prints nothing). So no release wrote another layout.

`test_isolation_keeps_its_stored_layout` in `tests/triage/test_grouping_limits.py` now pins the value that b9eb912 computes for one fork.
