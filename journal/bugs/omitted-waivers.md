# A verdict omitted its latest waivers

Date: 2027-01-09

**Found by** an independent model tester of the cluster.

**How it showed.** After 100 waivers on one set of builds, a further one made the verdict `clean`, and no output showed it.

**Cause.** The list had the 100 oldest, and nothing said that it was truncated.

**Fix.** It has the latest 100. `waiver_count` counts all, and the text and Markdown outputs show that count if some are omitted.

**Test.** `test_verdict_lists_its_latest_waivers_and_counts_all` in `tests/cluster/test_blocking_reports.py`.
