# The history check waited for a pruned build

Date: 2027-01-10

**Found by** `python -m history retention` at 668ab439, beside a CI run. After 38 faults, it ended with `waited 180 s until storage-0 is repaired`.

**Cause.** The test was wrong. `wait_until_repaired` listed the builds of both peers once, and waited until the node had them all. The node was `ready` 4 s after
its start, and its disk lacked nothing. Within 2 s of the list, it and a peer each logged that a prune had freed one build, so that wait could never end.
At the end of the run, all three nodes had the same 15 builds and 5,260 records. The short form of that workload has the same race.

**Change.** The node may lack a build only if the load has marked it as freeable, and the peer that listed it no longer has it. No limit, timing, workload or seed changed,
and the first workload marks no build.

**Test.** `tests/history/test_repair_wait.py`.
