# The native file system

Date: 2027-01-08

## Problem

The kernel's disk has numbered files with `WRITE`, `TRUNCATE` and `SYNC`, and no directory. CometBFT, etcd, bolt and
SQLite each stopped at their first `rename`, `unlink`, lock file or `mmap`. The kernel's ABI had to stay, and so did the
digests of the Nerova daemons, which stored bundles contain.

## Directory entries

The first two options were rejected by reasoning, and were not built.

| Option | Outcome |
|---|---|
| One metadata log, like ext4's journal | Atomic renames for free, but a sync of any directory commits every rename. That hides a sync of the wrong directory. |
| One log for each directory, with "add" and "remove" records | A rename between directories can lose the file or leave two names. No Linux file system does that. |
| One log for each directory, with "link L is now here" records and a global sequence number (chosen) | A rename is one record, written to both logs. A restart merges what survived. |

By POSIX, a synced file whose directory was never synced can vanish. bolt never syncs its directory, so every power loss
would act as a wipe, and the resulting forks could not happen on ext4, XFS or Btrfs. So a sync of a new file keeps its
creation, and that of the directories above it. Syncing the directory's log for that would also commit earlier renames,
and hide write-then-rename bugs. The creation record is therefore copied to a separate log that is always synced. The
exception is a name that an unsynced rename vacated: the creation alone would replace the renamed file.

Initial files get no record until they change. An empty file needs a record to survive, which would have changed the
Nerova digests, so `Daemon.implied_files` says that Nerova's four files exist on any disk that is not empty. Twelve
12-node scenarios with crashes and skews have the same digests before and after. At first no numbered file had a record
until it was synced while empty. A random test showed that a process crash then lost empty files.

## Preallocation

etcd allocates two files of 64 MB. As `TRUNCATE` records, they would cost 128 MB at each crash of each node, and 2,000
`FILE` steps at each restart. A 17-byte header with a minimum size keeps that disk below 1,000 bytes. It has two slots
and a selector byte, because the kernel tears writes at any byte.

## Shared mappings

A real shared mapping needs a descriptor in the client for each file, and a seccomp rule that allows it. It also would
not say when a store happened, which the crash model needs. So a mapping is a private copy: writes are copied in, and
stores are found by comparison before each call that has an output. That suits bolt's read-only mapping and SQLite's
32 KiB index. Write-protecting pages would scale to large mappings, and was not built.

## `cpuid` in generated code

HotSpot generates its `cpuid` code, so it saw the host's AVX-512. Scanning pages when they first run was rejected: code
heaps mix code with data, and the page is already executable when the `cpuid` stub is entered. The kernel's CPUID
faulting is exact but slows context switches, so it starts only when a process makes unscanned memory executable.

## The ext4 crash model

The choice above, one log for each directory, was wrong as a default. It kept an `rmdir` and lost the earlier `rename`
out of that directory, so a synced file vanished, and a correct program was `blocked`. It also undid CometBFT's signing
state across later `fsync` calls. In the other direction, a file kept only a prefix of its writes, so a commit page never
survived without its data page.

| Option | Outcome |
|---|---|
| Keep the ABI files, and let a sync flush all directory logs | Removes the false alarms, but `tear` still cuts each log by itself. A lost truncation cannot keep the old blocks, and sizes are not ordered with renames. Not built. |
| Change the ABI's disk for every client | WebAssembly adapters written against the prefix contract would be accused, and seeded bugs need byte-level tears. Not built. |
| Log operations, and derive the tree at the crash (chosen) | The running node keeps no durability state. One record for each operation gives traces their paths. |

The outcomes are independent choices: a journal prefix for each disk, then a size and a version of each page for each file.
So a test can decide exactly whether a real state is among them.

| Loss or guarantee | Source |
|---|---|
| Metadata survives as a prefix, at most 5 seconds old | `commit=` in `Documentation/admin-guide/ext4.rst`. The model adds a second. |
| A file's sync waits only for the transaction of its own last change | `i_sync_tid` and `i_datasync_tid` in `ext4_fsync_journal`, `fs/ext4/fsync.c` |
| A directory's sync commits everything | `ext4_force_commit` in the same function, since Linux 6.4. Earlier kernels can lose more. |
| Overwritten pages survive in any combination | `data=ordered` in ext4.rst orders data only before metadata. |
| An append into an allocated block commits its size without its data | `ext4_da_should_update_i_disksize` in `fs/ext4/inode.c` |
| New blocks read as zeros below the committed size, which can end at any page | `mpage_map_and_submit_extent` updates the size once I/O is submitted, and `dioread_nolock` (ext4.rst) initializes the extent only after it completes. |
| Replacing a file by rename or truncation starts its writeback | `auto_da_alloc` in ext4.rst |
| A page tears between 512-byte sectors | An assumption about devices, which the earlier model also made. A loop image cannot show it. |

Measured on Linux 7.3, by stopping a loop image with `EXT4_IOC_SHUTDOWN` at a random moment:

| Loop | Power losses | Full size, all zeros | Partial size |
|---|---|---|---|
| Create, write 16 KiB, `fdatasync`, as bbolt creates its database | 760 | 0 | 0 |
| The same, while another process calls `fsync` at random times | 500 | 12 | 0 |
| Write 16 KiB, rename over a file, sync the directory | 260 | 102 | 0 |

Two guesses were wrong. `auto_da_alloc` does not keep the data of a renamed file, as ext4.rst promises: only its size. And a
second process that synced in a tight loop showed nothing in 260 trials, because both joined the same commits. So `tear`
leaves holes in an append in only an eighth of its draws, and bbolt's failure to reopen a new database is real but rare.

`tests/native/ext4_image.py` compares generated sequences. The first model could not give 6 of 4,000 real states. A truncation
back to the size on disk is no reason for `fdatasync` to commit, and a rename does not flush pages in preallocated blocks.
With both corrected, it gives 5,000 of 5,000. Of the 2,500 sequences without background activity, 2,368 left exactly the state of `lose`.

A scenario's encoding without `crash_model` means `weak`, and a TOML file without it means `ext4`. So stored bytes and hashes are
unchanged, and a file that a person writes gets the realistic model.

The resulting rules, which `tests/native/ext4_image.py` compares with a real image:

| Event | Makes durable |
|---|---|
| `fsync` of a directory | The whole journal |
| `fsync` of a file, `O_SYNC` | Its data, and the journal up to the file's last change |
| `fdatasync`, `O_DSYNC`, `msync` | Its data, and the journal up to its last change of size or blocks. After overwrites, that excludes earlier renames. |
| `sync`, `syncfs` | Everything |
| 6 seconds; 41 seconds | Older metadata; older data |

| `disk` | Leaves of the rest |
|---|---|
| `lose` | What a kernel without background I/O has written: a sync that needs the journal commits all of it, and replacing a file starts its writeback. |
| `tear` | Any prefix of the journal, and any version of each 4 KiB page, possibly torn between sectors |
| `keep` | Everything |

**The model assumes stable pages.** The comparison once failed at seed 174, and then in 5 of 1,835 repeats of it. That sequence overwrites
pages during their writeback, and the image held old and new data mixed in multiples of 64 bytes. Real devices without stable writes can do
that to unsynced data; the model cannot, so it could miss a bug that needs it, but raises no false alarm. The comparison now waits for a
page's running writeback before it overwrites that page, which gave no such state in 1,738 repeats.

## Connections of a dead process

An instance's state is ahead of the record at which a crash cuts its step, so it cannot send its own FINs. The kernel
instead broadcasts one segment, subject to the network rules, and each peer ends its side. Keepalive needs `setsockopt`, which the
stub answers. Passing it to the supervisor changed every thread schedule, so the same scenario under the two models was no longer
comparable. The stub now logs the options instead.

## Several processes

Each command is another sandbox with its own scheduler, and a step runs them in turn until all block. A run of the `nats` command costs
about 45 ms, nearly all in its own start-up, and a four-node scenario has 60 to 80 of them: 2.7 to 3.9 seconds, against 1.0 to 1.4 for the
servers. A crash within the setup would leave a half-installed node and blame the client, so its operations are one record.
