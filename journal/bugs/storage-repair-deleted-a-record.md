# A repair deleted a saved record

Date: 2027-01-09

**Found by** an independent model tester of storage.

**Symptom.** After one flipped bit in an index cell, a node logged `repaired entry` and read `ready`. A second disk was then
replaced while the third node lagged: the finding was gone, and `blocked` became `clean`. In the tester's sweep, 282 of 2,585 flips left a
`ready` node with a bad entry. A flipped sign bit made both healthy nodes exit, because they could not decode the damaged node's lengths. Damage
to bytes 18 or 60 to 63 of the file, or an unreadable first page, was never repaired (also found by the testers of histories and of the operator's tools).

**Cause.** `quick_check` does not compare the index with the table. `INSERT OR REPLACE` deletes whichever row the index points to. Nothing was
verified after a repair. And a corrupt database was replaced by an empty one, although nearly all of its rows were intact.

**Fix.**

- A node runs `integrity_check` before it answers anything, again before it repairs an entry, and reads everything once more after the last repair.
- A row is replaced only if its own key matches.
- A corrupt database is rebuilt from its rows (`storage/salvage.py`), which are found by their checksums, without SQLite. Copying through SQLite
  would lose all rows below a damaged root page. Rows after a damaged frame of the write-ahead log are recovered the same way.
- A damaged entry counts as unsaved only if both peers have caught up on their disks. The entries after it then go to `corrupt-*`.
- With this release's schema, another `user_version` is damage. A later format must change the schema.
- A storage reply that cannot be decoded makes its sender unavailable.

**Cost.** A start reads the log from the disk instead of the page cache, and looks up each row in the index. A repair reads all data again.
A rebuild blocks the node, and needs space for a second copy. For a million records in 903 MiB, in one run on a shared machine,
the check from the disk took 16 s (`quick_check`: 12 s), and a rebuild 44 s.

**Tests.** `tests/cluster/test_damaged_database.py` has a sweep of 2,600 flips, and sweeps in which no other node holds the entries. One longer run
of 20,893 faults (bytes, sectors, pages and truncations, of stopped, killed and running nodes) had no failure either.
