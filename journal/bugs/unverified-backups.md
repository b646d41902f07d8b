# Backups and restores were not verified

Date: 2027-01-09

**Found by** independent model testers of the operator's tools, of the interfaces and of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| `backup` exited with 0 after a failed write, and could not be restored. | SQLite hides a failed checkpoint, and `restore` ignored the write-ahead log. | An explicit checkpoint, and a verification from the disk before the manifest is written. `restore` also copies the write-ahead log of such an old backup. |
| `restore` accepted a damaged backup. The node discarded it, and the empty cluster said `clean`. | `restore` checked the entries, and the node the structure too. | `restore` opens its copy as a node does, which rebuilds a damaged structure, and then verifies it as `backup` does. |
| `restore` failed on a mount point, a symbolic link, `.` and beside `lost+found`. | It staged beside the directory, and renamed over it. | It stages inside, under the node's lock, and moves the database last. A node refuses an interrupted restore. |
| One build that no node held made every backup fail. | Any failed download ended it. | A build that all three nodes lack is listed in the manifest and the output. |
| With a paused node, each page took 2 s longer. | Each request began with the first node. | It begins with the node that answered last. |
| A backup into an existing directory was world-readable. | The database had the default mode. | It is created with mode 600. |

**Cost.** `backup` reads everything once more.

**Tests.** `tests/cluster/test_backup_commands.py`.
