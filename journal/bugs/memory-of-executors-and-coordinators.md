# Memory without a bound in executors, coordinators and `campaign start`

Date: 2027-01-09

**Found by** a model audit of the code and the journal. Each test below failed on b9eb912.

| Cause | Fix |
|---|---|
| No executor was replaced in its first 600 CPU seconds, at any size. | One above 1.5 GiB is also replaced once it has gained 768 MiB since its first job. |
| A coordinator kept the id of every audit, up to one a second on correct builds. | The id comes from the position of the sample. No other record has it, so it is not kept. |
| `campaign start` read each build, up to 1 GiB, into memory. | Each attempt streams the file. |

**Not fixed.** A coordinator still grows with its evidence: campaigns, findings, kept hits, and the ids and hit counts of analyses. A paused
coordinator can save a copy of a record at any later time, and only those ids make it harmless. Nothing limits an executor during one job:
ending it would leave large builds without any verdict.

A second look measured 524 bytes for each completed analysis, in the reducer alone, over 50,000 of them. The documented 4 GiB would thus hold several million, and the samples of a class
grow only with the square root of its hits. An id can be dropped only once no stream can still add its record, and nothing ends a paused coordinator's stream.

**Cost.** Two copies of one result can add two audits.

**Test.** `tests/cluster/test_resource_bounds.py`.
