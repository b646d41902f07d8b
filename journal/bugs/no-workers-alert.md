# No alert fired when a closed campaign had no workers

Date: 2027-01-09

**Found by** an independent model tester of the cluster, with a real Prometheus. `gate --wait` could not end, and `ForkhuntNoWorkers` was silent.

**Cause.** The rule required an open campaign, but the last triage and reruns run after the close.

**Fix.** It reads the new gauge `forkhunt_campaign_settled`. The task counts would not do: old blocked builds keep reruns that never run.

**Cost.** Operators must install the new `deploy/alerts.yml`.

**Test.** `tests/cluster/test_alerts.py`.
