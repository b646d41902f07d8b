# `blocking_reports` was applied when a report was written

Date: 2027-01-09

- **Found by** two independent model testers, of verdicts and of the design.
- **Symptoms:** with `blocking_reports = ["stall"]`, one waiver covered every stall. A lag that a campaign without that setting had stored
  was never rerun, so an equal rebuild was `clean`. Neither was a second bug that the search around an earlier report found.
- **Cause:** only reports that block by default got variants. `is_kept` was set once, from the campaigns that existed then, and was
  cleared for every variant from a rerun.
- **Fix:** all reports are stored or counted alike. The reducer keeps one for reruns as soon as any campaign of the protocol blocks on its kind.
  Only a scenario that the rerun's origin already keeps is left out. Old records without `is_kept` are rerun by the same rule.
- **Cost:** a campaign that lists a kind makes all builds of the protocol rerun the stored reports of that kind.
- **Tests:** `tests/cluster/test_waiver_properties.py`, and `test_old_lag_is_kept_for_reruns_once_a_campaign_blocks_on_it`.
