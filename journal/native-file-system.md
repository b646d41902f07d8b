# The native file system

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
