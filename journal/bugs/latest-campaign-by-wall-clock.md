# A wrong clock left findings `pending`

Date: 2027-01-09

**Found by** an independent model tester of the cluster, who set a coordinator's clock a day ahead for the first of two releases.

**Cause.** The latest campaign was chosen by `started_at`. Blocked builds that are not the latest get no reruns.

**Fix.** `CampaignStarted` has a sequence number above that of every campaign that its writer knew. It also orders the list of campaigns.
Campaigns of earlier releases have none, so they come first and keep the order of their times.

**Cost.** One optional field.

**Test.** `tests/cluster/test_task_placement.py`.
