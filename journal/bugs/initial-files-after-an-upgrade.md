# An upgrade lost the new release's initial files

Date: 2027-01-09

**Found by** an independent model tester of the clients.

**Symptom.** A release created `/data` with `mkdir`. The next had `files."/data/config"` in its description, and after an upgrade failed because that file was missing.

**Cause.** On ext4, a stored directory replaced the initial one of that path with its files, unless it had been an initial directory itself.

**Fix.** A stored directory now keeps the initial files of its path. It stays on its disk, also if only the new release lists it in `disks`.
Stored files still take precedence. Since a power loss can undo that
`mkdir`, the changes of such an initial file can be lost with it.

**Cost.** A run with such an upgrade has another trace digest. Another model tester showed that a stored fork then no longer replayed, so
recordings without the new key `merges_initial_files` keep the earlier behavior (`tests/native/test_earlier_recordings.py`).
If the new release renames that directory, the initial files
that it never changed are at the old path again after a restart, as before.

**Test.** `test_upgrade_adds_its_initial_files_to_a_created_directory` in `tests/native/test_ext4.py`.
