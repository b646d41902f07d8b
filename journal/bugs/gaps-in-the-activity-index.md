# Two gaps around the index of active work

Date: 2027-01-10

The first property test of the [index](../decisions/active-work.md) had one protocol, and only hits and findings. `tests/cluster/test_activity_index.py` adds
reports, failures, waivers, resumes, submitted and omitted scenarios, renamed clients and a second protocol. It compares whole statuses with a full scan, and
then requires every campaign to settle.

| Gap | Found by | Cause | Fix |
|---|---|---|---|
| A set of builds read `clean` while it owed a rerun, until its coordinator restarted. | Reading, then a test | A duplicate in a log of an earlier release is kept while the next completion is applied. That record also asks for the set's reruns, before the index has counted the new batch. The set subtracted its own new count from the old total, seemed to owe nothing, and dropped its open origins. | Both counts come from the index. |
| A blocked campaign never settled. | 4 of the first 8 seeds | Builds that were blocked only under other client names keep their rechecks of reports. Once they were superseded, the scheduler skipped those with the reruns, and settlement still waited for them. | The scheduler skips only the reruns. |

Removing those rechecks in the reducer would save their time. But the reducer would then read the index in the middle of more records, which is what caused the first gap.

After both fixes, seeds 0 to 89 pass.
