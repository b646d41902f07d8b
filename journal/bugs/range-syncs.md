# The sync of a range made the whole file durable

Date: 2027-01-10

**Symptom.** A program overwrote a distant page without a sync, synced only the first page with `msync`, `O_DSYNC`, `O_SYNC` or
`RWF_DSYNC`, and lost power. The distant page survived, so a daemon that syncs the wrong range could be `clean`. An unaligned `msync`
and a write of zero bytes synced the file too.

**Cause.** Each of them called `file.sync()`. Linux passes only the range to `vfs_fsync_range` (`generic_write_sync` in
`include/linux/fs.h`, and `mm/msync.c`). `ext4_sync_file` writes the pages of that range, and then waits for the inode's transaction.

**Fix.** A `RangeSync` operation fixes the versions of its pages and the size that they need. For the journal it waits for the layout
changes that enter it at once, and for the delayed allocations of its own pages only. A range that leaves no dirty page is a whole sync.
`sync_file_range` and `MS_ASYNC` already made nothing durable.

**Check against Linux.** `tests/native/ext4_image.py` now also generates `msync` and synchronous writes. The model gives the state of a
real ext4 image for 2,997 of 3,000 sequences. In the other three, the difference is at an ordinary write or truncation:

| Seeds | Real state that the model lacks |
|---|---|
| 525, 2301 | An append of 12 KiB that starts in an allocated block left the old size, after the page had been dropped from the cache. The guess is one large folio. |
| 664 | A second truncation to zero did not make `fdatasync` commit. |

In all three the model kept more than Linux did, so it could miss a bug there. Two sequences of six and nine operations gave the same states on Linux 7.3, three times each.

| Revision | Change |
|---|---|
| `LARGE_FOLIOS` | If an append starts in a block and ends in a page without one, `tear` can also leave the old size. `lose` still leaves the end of that block, as Linux does if the page is in the cache. |
| `REPEATED_TRUNCATIONS` | A truncation to zero is the state that a later truncation can restore without a commit. Before, only a sync of the file itself was. |

With both, `unshare --mount python tests/native/ext4_image.py 3000` finds the real state of all 3,000 sequences in the model.
The power loss reads the revision from the run's genesis, so a recording of 7df98ba keeps its files (`tests/native/repeated-truncation.bundle`).

## A write during a sync, in the weak model

A `SYNC` record covered every earlier write, also one that another thread made during the sync.

| Option | Outcome |
|---|---|
| Write the record at the start of the sync | The data is durable too early, which hides an acknowledgement that precedes the end of the sync. Not built. |
| Hold back the overlapping writes, or undo and redo them around the record | A process crash between those records loses written data. Not built. |
| **The record counts the operations that it does not cover (chosen)** | Only the native runtime writes that payload, and only if there is an overlap. |

In the weak model a file keeps a prefix of its changes, so the sync of a range still covers the earlier writes of that file.

**Tests.** `tests/native/test_range_syncs.py` and `tests/native/test_sync_overlap.py`.
