# A second build that stalled got no report

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**How it showed.** Two of five builds halted after a restart, in one submitted scenario. The only report named one. After its waiver,
the verdict was `clean`.

**Cause.** A build that was known to stall was replaced only in later runs. With two builds, it was no reference either, so the other's stall
could never be attributed.

**Fix.** After a report names a new build, the same run is examined again without it. A build with a known stall still serves as
the reference of the only other one.

**Cost.** One more run for each new report.

**Tests.** `tests/simulator/test_stall_blame.py`.
