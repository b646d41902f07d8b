# A limited reader saw no waivers, and links to hidden findings

Date: 2027-01-09

- **Found by** an independent model tester of the dashboard.
- **Symptoms:** after a waiver of its own client's report, a limited reader saw a plain `clean`. A report with the cause of another client's
  finding read "1 to check", with a link that did not open.
- **Cause:** `restrict_verdict` removed all waivers, and the page knew only the parents that the reader can see.
- **Fix:** every reader sees each waiver, with subject and reason only for a report that it can see. A hidden parent gives `has_hidden_cause` instead of its id.
- **Test:** `tests/cluster/test_report_views.py`.
