# A later campaign showed the bundle and the names of the first

Date: 2027-01-09

**Found by** independent model testers of the verdicts and of the interfaces.

**How it showed.** A release was `blocked` by a finding whose bundle printed "Fixed" on it. The finding also named a fixed or absent client, and the reader of the faulty one saw nothing to fix.

**Cause.** The state kept one occurrence for each finding, that of its first builds.

**Fix.** Each set of builds keeps its occurrences. Lists, counts, access checks and exports take that of the campaign. A recheck names the successor that has the bug.

**Cost.** A checkpoint holds every saved occurrence.

**Test.** `tests/cluster/test_occurrences.py`.
