# Pruning, and checkpoints that outlast an upgrade

Date: 2027-01-10

**Problem.** The scale study measured 330 to 1,460 MB of log for each fleet-hour, and nothing was ever deleted. A coordinator replayed one fleet-hour in 117 s, and did so after every upgrade,
because a checkpoint's version was a digest of the source ([checkpoint-version-check.md](../bugs/checkpoint-version-check.md)).

| Option | Why not |
|---|---|
| Cut the log's prefix under a saved state | That state becomes irreplaceable: it needs a quorum, backups and a migration in every release. No later release could reinterpret old records, as `CHECK_VERSION` does. |
| Summaries of retired campaigns only, and a replay of the rest | The latest release is never retired, and its 72 hours take 2.3 hours to replay. |
| **Empty the bulk entries in place, and give checkpoints an explicit version** | Chosen. The log stays the only truth. Positions, lengths, dependencies and therefore read tokens do not change. |

**Two records.** `BuildSetPruned` holds the totals and the hit counts of a retired set. Once those are saved, `LogPruned` names a prefix and what to *keep* in it. A list of what to keep is bounded by the
retention period, and the latest record covers all earlier ones, so a node that was down needs only that one. A freed entry takes 8 bytes of its segment, or about 40 if it has dependencies.

| Race | What prevents it | Test in `test_pruning.py` |
|---|---|---|
| Nodes prune at different times, so a replay meets any subset of the bulk | The summary overwrites the totals, and drops the open units | `test_any_subset_...` |
| A read that began before the prune meets freed entries, and ends before their summary | A round that applies a freed entry takes a new target | `test_read_that_a_prune_overtakes_...` |
| The same for a backup | It extends its prefix until that has no newly freed entry | `test_backup_of_a_pruned_cluster_...` |
| A campaign starts with a build that is being freed | The coordinator saves the builds again after its record. A node reads a majority before it deletes, and keeps what it acknowledges meanwhile. | `test_build_that_is_freed_...` |
| A late result finds a bug on pruned builds | The worker uploads them, and a copy of the start names them again | `test_late_result_...` |
| A late result is freed without a summary | A set is kept until its summary has its current hit counts | The second [history workload](history-check.md) |
| A lagging peer lists a freed build | Repair ignores the list of a peer that has pruned less | `test_node_that_was_down_...` |

**Not freed.** Payloads other than audit samples, the corpus, and the completions of rechecks and reruns. The reducer also needs `HitsOmitted`, and the units of releases before 7df98ba.
After a replay, the count of hits that found no room in the regression set lacks those of pruned sets. It is only shown.

**Checkpoints.** A version that is raised by hand was forgotten once, so two guards remain. The header has a hash of every field of the state and the records, and a release ignores a checkpoint with a field that it
lacks. That also keeps a rollback from skipping an unknown record. A test compares a stored checkpoint of each fixture's log with a replay by the current source.
An upgrade that raises `checkpoint.VERSION` or `CHECK_VERSION` still replays the log once, as does the upgrade from 7df98ba. `coordinator --prepare` does that before the
old release stops, into a file in the coordinator's directory, since the old coordinators keep overwriting the storage nodes' checkpoint.

| Option for such an upgrade | Why not |
|---|---|
| Convert the old checkpoint | The state lacks what a new reducer reads from the records. A converted segment would also get other indexes than a replayed one, and coordinators must agree on those. |
| Replay all but the units, and take their totals from the old checkpoint | The corpus, the analyses and the reruns of a year are still millions of records. |
| Restart one coordinator early, and let it replay | It can write a record that the old ones refuse, and the cluster has one coordinator less for hours. |

**Measured** at d13346db, on the synthetic year of `benchmarks/fleet_store.py --checks 182500 --build-sets 27 --hours 72`. A coordinator whose reducer had another source text answered 4.1, 1.5 and 1.1 s after its start,
with 88 MiB. The first of these includes the start of the storage nodes. That checkpoint was current. A real one is up to 200,000 records old, which adds about 26 s at the study's rate. The space and time of a large prune were not measured.
