# Counts by status could be stale

Date: 2027-01-09

**Found by** a model audit of the code.

**How it showed.** With a slow scan, a finding was still counted as `pending` after its recheck was acknowledged.

**Cause.** The index was reused for 20 times the duration of its scan.

**Fix.** A request reuses an index only if its scan began after every record that was applied when the request arrived.

**Cost.** In a running campaign, nearly every request for these counts scans all findings. Concurrent requests share a scan.

**Test.** `test_counts_by_status_follow_each_completed_task` in `tests/cluster/test_occurrences.py`.
