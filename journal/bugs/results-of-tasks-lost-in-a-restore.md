# A restore made coordinators reject divergences that workers still held

Date: 2027-01-09

**Found by** a model review of the code. Tests confirmed each case.

| The backup lacked | What happened to the worker's result |
|---|---|
| The unit's campaign, but not its builds | Rejected with 404. An earlier campaign on those builds was `clean` after the waiver of the restore. |
| The candidate of an analysis | Rejected with 404, with the minimized form and any other divergence. If the unit had added that analysis again, it got a failure. |
| The report of a minimization | Accepted, and the report dropped. |
| The version of the known causes in an assignment | The task failed before it began, which counts toward quarantine. |

**Cause.** [An earlier fix](rerun-in-flight-during-a-restore.md) covered only reruns.

**Fix.** The first three are stored as that fix stores reruns: like the result of a submitted scenario, which completes nothing. The last gets 410,
so the task is assigned again.

**Limits.** A result for builds that no restored campaign has is still rejected: the builds themselves can be lost. That precedes any waiver of the restore
for those builds, since a waiver needs a campaign. Hits that a unit of a lost campaign omitted are counted, but cannot be regenerated.

**Open.** A model tester of the operator's tools read that the same holds if the backup has those digests only under other client names. That rejection can follow the waiver.
A result has only the id of its build set, and its scenarios have the lost names, so keeping it needs a change to the workers' requests and a campaign to hold it. That was not built.

**Tests.** In `tests/cluster/test_restore.py`, the four from `test_divergence_of_a_campaign_that_a_restore_has_lost_blocks_its_builds` on.
`test_divergence_of_lost_client_names_reaches_the_verdict_on_their_digests` is an expected failure.
