# `clean` after two lost disks

Date: 2027-01-09

**Found by** an independent model audit of the documents, which listed it as a limit.

**Symptom.** After two empty, old or corrupt disks, or old directories copied into place, the cluster answered `clean` without the lost findings.

**Cause.** Only `cluster restore` recorded a gap.

**Fix.** Two detectors add the record of a restore, which forbids `clean` until it is waived.

- A disk is `incomplete` from when it is created, rebuilt or found older than its node's last incarnation until it has caught up.
  A rebuild by a running node does not count if it keeps the length of every stream.
  A node that is incomplete beside another one records the loss before it votes, unless the cluster has no data or the third was just restored.
  A model tester of the operator's tools suspected that a disk stays `restored` after a rollback, and a test showed that this hid two lost disks at the next upgrade.
  That state now names the crash vector, which an earlier release changes when it starts.
- A coordinator records the loss if the log is shorter than what it has read, and has no new restore. For its next start, it writes down every second
  how far it has read. The first version recorded only at a start, and a tester got a stale `clean` from a second coordinator.
  The same tester showed that a waived restore in old directories must not count as new, and another tester showed that for a running coordinator.
  That coordinator then knew only the restores that it had applied itself. A model review of the code suspected those of a checkpoint, and a test
  showed it, also for a second loss that removed the record of the first. The state now has the position of each restore, and the coordinator that of its own record.

**Cost.** The nodes cannot know whether the third disk had everything, so the waiver is needed even then, for each set of builds.

**What no fix can cover.** Old copies of all storage directories, with old or empty coordinator directories, are a valid earlier state of the cluster.
Every server then has the bytes with which `clean` was once right, so no rule can tell the two apart. `test_backup_commands.py` has the expected failure.

**Tests.** `test_two_lost_disks_are_recorded_before_either_node_is_ready` and `test_old_copies_of_all_storage_directories_forbid_clean`,
and `test_running_coordinator_records_a_loss_beside_an_old_restore`. In the other
direction: `test_disks_that_are_lost_in_turn_are_not_recorded` and `test_new_cluster_that_is_written_during_the_last_catch_up_records_no_loss`.
