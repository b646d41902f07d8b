# Old copies of all directories gave a stale `clean`

Date: 2027-01-10

Storage nodes and coordinators each keep evidence of what they have seen, but a snapshot of all machines takes that back too.
`test_old_copies_of_all_storage_and_coordinator_directories_forbid_clean` was an expected failure. Under systemd, the coordinator's
`high-water-mark` was also in `/var/cache`, which `systemctl clean` deletes by default. It is now in the state directory.

Only a client is outside the snapshot. Each reply now has a token, and each request returns it.

| Question | Options | Choice |
|---|---|---|
| Who compares? | The client could refuse a reply that is behind. Then only it knows, and its user needs a new procedure. | The coordinator, which saves the usual `restore-` reason for everyone. A reader could invent a loss that way, so tokens are signed. |
| What is in a token? | All stream lengths: one more for each start of a coordinator, so a header overflows after about 500. A count of records: the old copy outgrows it. | The frontier: the streams on whose last record nothing depends. Usually that is one stream. |
| Concurrent replies | Keep the larger token: two reads can each have a record that the other lacks. | Keep both. A reply's token replaces those that its request carried. |
| Where is the file? | In the cluster's directory: `forkhunt run` keeps all nodes there, so the old copy replaces it. | The user's state directory, or `FORKHUNT_TOKEN_FILE` |

A token that the log covers needs no valid signature, so renewing the coordinators' certificate disturbs nobody. One that is neither
covered nor authentic refuses only its own request.

What remains is not detectable: a client without a token asks first, and gets the verdict of the old state.

A later check through the commands found four defects of the token file, each now with a test:

| Case | Before | Now |
|---|---|---|
| The path is a symbolic link, such as one into a CI cache | The rename replaced the link, so the next job had an old token. A device would have been replaced too. | The target is written. Anything but a regular file is refused. |
| A client lives while another process stores a later token | It never read the file again. | Each request reads it. |
| The home directory is inaccessible | Every command exited with 2. | A warning, as for a read-only one |
| The user has no home directory | An internal error | The same warning |
