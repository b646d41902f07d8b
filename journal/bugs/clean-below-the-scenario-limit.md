# `clean` after 32 of 1,000 scenarios

Date: 2027-01-09

**Found by** two independent model testers, of the cluster and of the clients. They killed an executor three times, started the campaign
again, and got `clean` without a waiver after 32 of 1,000 and 1,740 of 3,000 scenarios.

**Cause.** A unit reserves its executor's share of the limit, but ends at its event budget. The reservation of a quarantined unit counted as
done, so the campaign closed with `scenarios`. A resume revoked only `failures`, and the gate trusted the reason instead of the count.

**Fix.** That close is now `failures`. The gate compares the count with the limit for every reason (`CampaignState.is_below_limit`), and a
resume revokes any close below the limit except a stop. A stored campaign that was already resumed therefore continues after the upgrade.
Releasing the reservation instead would have exceeded the limit after a resume.

**Cost.** Accepting such a campaign takes two waivers: the task and the early close.

**Test.** `tests/cluster/test_early_close.py`, also on a log that b9eb912 wrote.
