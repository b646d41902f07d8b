# Other work used up a campaign's duration

Date: 2027-01-09

**Found by** two independent model testers, of the cluster and of verdicts. Beside a campaign on builds with many bugs, a campaign on a faulty
build was `clean` after a sixth of its search.

**Cause.** Every clock read one counter, to which each task but a rerun added, on any builds.

**Fix.** A clock counts the campaign's own units and their audits. Triage of its builds counts only once they are blocked: until then, a
waiver can still lead to `clean`. Rechecks and submitted scenarios never count, nor do idle workers of another `--campaign`.

Stored campaigns: the order within a stream is fixed, so each stream shows how much work the old clock counted. If the campaign's own units
did less than 90% of that, and less than 81% of duration times peak fleet, the gate gives the waivable reason `stopped`. Starting the
campaign again runs the missing search. It does not reopen by itself, because an old 72-hour campaign would take half of the fleet.
Other work that only another coordinator recorded is not seen.

A model tester of this change found two ways to lose that deficit: a resume reset the peak fleet, and the rest of an open campaign's duration
counted twice. The deficit now uses the stored peak, and only units of the old release or beyond the duration reduce it.

**Cost.** Two concurrent campaigns of 72 hours take 144. Minimizing the reports of builds that are not blocked lengthens their campaign.

**Tests.** `tests/cluster/test_fleet_shares.py`, and `test_early_close.py` for a log that b9eb912 wrote.
