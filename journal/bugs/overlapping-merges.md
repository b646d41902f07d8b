# Overlapping merges gave inconsistent replies

Date: 2027-01-09

**Found by** a model review of the code. Tests confirmed both cases. No verdict depends on merges.

| How it showed | Cause | Fix |
|---|---|---|
| `GET /v1/findings/ID` listed a merge, but had no `merged_into`. | It read the scenarios from storage between the two fields. | It reads them first. |
| Two coordinators merged A into B and B into A. Every finding of that group had a `merged_into`, so a reader that skips duplicates saw none. | Coordinators share no lock, so each passed the test for a cycle. | Readers ignore the last merge of a cycle. It takes effect if a split opens the cycle. |

**Tests.** The last two in `tests/cluster/test_repeated_decisions.py`.
