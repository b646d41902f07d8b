# Independent check of the cluster under faults

Date: 2027-01-10

A model that wrote none of the cluster checked segments, exclusion, address reloads, retirement, pruning and checks, starting at 1e8a5b6b.
It used its own load and checker, and not those of `tests/history`. Three storage nodes, three coordinators and two workers with the fake engine ran as processes,
with segments of 24 KiB. Clients sent no token. They ran campaigns, submissions, closures, checks, retirements, revivals, prunes and backups, and recorded every reply.

Each run ended with an audit on empty caches, without checkpoints and with one storage disk erased. It read every occurrence and failed check with its builds.
If a backup had succeeded, the audit ran again on a restore of the last one.

## Promises

| Promise | What ran | Result |
|---|---|---|
| A saved finding keeps its forms and builds | All runs, and a prune that a restore loses and an old disk returns | The runs lost nothing. **The returned prune deleted the builds of a later finding on all three nodes.** Fixed in 2db8d65a, also for backups. |
| A prune frees no evidence, and `campaign start` retries failed triage | A prune of builds with a quarantined analysis or confirmation | **The retry was refused for ever.** Fixed in 004ae245. |
| The list and the log only grow, and `blocked` is final | Each list, health reply and verdict, against all earlier ones | Held. |
| `clean` is not stale | Releases that diverge only in a scenario of pruned builds; retired and pruned releases | Held. |
| No damaged data is served | Segments and builds that were flipped, truncated, deleted or swapped; old and missing databases | Held. |
| A check's verdict is right and final | 86 finished checks, whose digests repeat across prunes; concurrent records in the reducer | Held in the runs. **A `passed` that is saved late drops a concurrent unit's divergence.** Open, with an expected failure. Only the reducer showed it. |
| A node restarts while another is down | A killed, paused or cut-off node, and then both others in turn with bad disks | **The cluster stayed unavailable in three runs.** Repair waited 3 to 6 s for the paused peer at each damaged entry (3904000a), and a partner's unfinished prune prevented the exclusion (13c91278). 3904000a also fixes a damaged build that the only source lacks. |
| A machine is replaced without other restarts | Nine changes of an address, in five of which the old process resumed | Held. |
| A restore has all of its backup, and is not `clean` | Backups during prunes and faults | Held. |
| A store of 7df98ba upgrades | The real engine; 12 kills while sealing, half of them on a full disk; an old disk; a prune with a node down; restores of both releases' backups | Held. The old finding's bundle kept its bytes, and replayed 3 of 3 times after the upgrade and each restore. |
| Each later verdict lists a closure | Each `clean` after a closure | Not so in two verdicts. Both closures were stored, and an inherited fix had made them unnecessary. The manual now says so. |
| No rule depends on a clock | The code was read. | The ages of a prune do. The manual now says so. |

## Runs

All shared seven cores, at a machine load of about 70 to 115, so they measure no latency. A seed fixes the choice of faults only in part.
Two earlier starts ran no fault, because their workers could not import the fake engine.

| Faults | Seed | Source | Faults injected | Requests | Prunes | Result |
|---|---|---|---|---|---|---|
| Overlapping | 1 | 1e8a5b6b | 62 | 5,867 | 31 | Failed: an unlisted closure |
| Exclusion | 2 | 1e8a5b6b | 3 | 1,103 | 9 | Failed: slow repair, and an unlisted closure |
| Upgrade | 3 | 1e8a5b6b | 15 | 1,250 answered | 1 | Passed |
| Exclusion | 2 | First two fixes | 5 | 1,673 | 11 | Failed: no exclusion during a prune |
| Exclusion | 3 | First two fixes | 20 | 5,469 | 25 | Failed: its logs show the same state |
| Exclusion | 2 | All four fixes | 18 | 5,154 | 25 | Passed |
| Exclusion | 3 | All four fixes | 27 | 8,998 | 73 | Passed |
| Overlapping | 4 | All four fixes | 67 | 4,502 | 22 | Passed |
| Addresses | 5 | All four fixes | 9 | 4,258 | 43 | Passed |

Overlapping faults are kills, pauses, one-way cuts, full disks, failing fsyncs, and one bad disk at a time. A preloaded library simulates the full disks.

## Changed tests

| Change | Judgement |
|---|---|
| The history checker takes a closure for a recheck | **Weaker:** a closure for any builds excused the recheck on all. Since 992810ae it needs both. |
| It expects no check among the campaigns | As strict. A check that is not found is still a violation. |
| The later database version is 3 | As strict. |
| A checkpoint of other sources is no longer ignored | Weaker by design. A change of the reducer is now noticed only if a fixture's log exercises it. |

The second history workload has the same rule about listed closures as this check had, so it can report a `lost_write` that is none.

## Not checked

Power loss, a real full file system, stores above the 512 MiB that a start verifies, a rollback, the bounds of the regression set, default retirement, and failover times.

Two suspicions come from reading only. A backup omits the builds of a running check. A replay of a pruned log can miss the hit count of a result that was concurrent with the summary.
