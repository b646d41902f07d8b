# `clients build` overwrote an edited campaign file

Date: 2027-01-09

**Found by** an independent model tester of the clients.

**Symptom.** After an edit of `builds/campaign.toml`, such as a `[gate]` minimum, another `clients build` into that directory discarded it without
a message. So did `--output-dir .` beside a user's own `campaign.toml`. The next campaign then ran with the default settings.

**Cause.** The command always replaced the file.

**Fix.** The file's first line has a checksum of the generated text. A file that still matches it is replaced. An edited one is kept if the command
would generate the same text again. Any other is refused before a build is written, since it could name other builds than the new ones.
A backup copy was rejected: the next campaign would still run without the edits.

**Cost.** An unedited file of an earlier release has no checksum, so it is refused once if the generated text differs.

**Tests.** `test_rebuild_keeps_an_edited_campaign` and the next two in `tests/builder/test_build_clients.py`.
