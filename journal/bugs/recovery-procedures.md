# Two documented procedures left the cluster unavailable

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**The rollback** restored one node, which then copied the later release's records back from the other two. No code can help, because the old release runs
afterwards. The procedure now empties all three directories, and `test_documented_rollback_removes_the_records_of_a_later_release` runs the
commands from the page.

**The restore after `records lost`** never ended if the lost record was newer than the backup: the other nodes counted it, so the restored one could
not catch up. Cutting the stream there would discard intact records, among them findings. Instead, the restored node writes a tombstone, which depends on an entry
that cannot exist. Its peers repair themselves from that, and coordinators treat the rest of the stream as orphans, whose findings they already recover.
The first version kept a tombstone for ever. A tester then restored a newer backup, which left two entries at one position. Now an original replaces
its tombstone on every node before its holder votes, and coordinators read the stream again.
Tests: `test_restore_after_records_lost_keeps_later_findings` and `test_lost_record_that_turns_up_replaces_its_tombstone`.

The same tester suspected that **an analysis in flight during a restore** could save a finding whose scenario is an orphan, which later backups omit. It did.
The coordinator now copies that payload. That left the findings which an earlier release had saved in this way, so a backup now holds the orphans too.
Its manifest counts them apart, because the record of a restore must not depend on them. An earlier release cannot restore a backup that has any. Test: `test_analysis_in_flight_during_a_restore_gives_a_finding_that_later_backups_hold`.
