# Sealed segments

Date: 2027-01-10

**Problem.** A starting storage node checked its database, read every entry and hashed every build: 8.5 CPU seconds for each GB in the scale study, or 7 hours after a busy year. Every second, it also
sent each peer the list of all its builds and called `stat` on each, which took 0.38 cores at 20,000 builds.

| Option | Why not |
|---|---|
| Keep one database, and skip its verification at the start | SQLite's check of the structure cannot run in parts, a damaged page means a rebuild of the whole file, and a prune would return no space. |
| Rotate SQLite files | Each needs a connection, its own salvage and a slow check. SHA-256 of a flat file runs in a thread, without the interpreter lock. |
| Replace SQLite altogether | Its salvage and its damage sweeps are tested, and appends were no problem. |
| **SQLite for the last 32 MiB, and flat files for the rest** | Chosen |

A segment has a checksum for each entry, so three copies with different damage still repair each other. A damaged segment is *unsealed*: its intact entries return to the database, where the existing
repair fills the gaps. The migration of an old store is the same as ordinary sealing. Builds are compared by 256 bucket hashes, and their directory is the only index.

**Restart** (`benchmarks/storage_restart.py`, SIGKILL, three restarts each, median and range). Three nodes shared three cores with tests, at a load of 40 to 60, so CPU time is the better figure.
Entries are random, 840 bytes each. The new code is 26a246ba.

| Store | 7df98ba: seconds | CPU seconds | Segments: seconds | CPU seconds | MiB |
|---|---|---|---|---|---|
| 0.01 GB | 1.0 (1.0 to 1.2) | 0.7 | 1.1 (1.0 to 1.2) | 0.8 | 60 |
| 0.25 GB | 12.3 (11.6 to 13.3) | 5.7 | 2.0 (1.8 to 3.1) | 1.3 | 111 |
| 0.75 GB | 33.5 (29.9 to 40.2) | 15.5 | 2.2 (2.1 to 2.2) | 1.9 | 112 |
| 2 GB | | | 3.5 (2.9 to 3.5) | 1.7 | 112 |
| 2 GB, and the names of the 86,000 segments of 2.9 TB | | | 8.3 (7.5 to 8.8) | 2.9 | 115 |
| 50,000 builds of a few bytes | 6.5 (6.2 to 8.8) | 5.1 | 5.5 (4.8 to 8.2) | 4.3 | 61 |
| 182,500 such builds | | | 5.3 (5.2 to 5.6) | 4.6 | 63 |

The old segments of the 2.9 TB row are empty files, which a start lists and does not read. No store above 2 GB was measured. While the scrub ran, the node took 0.07 to 0.08 cores for segments, and 0.12 for
either number of builds. Without it, the node took 0.01.

**Appends** of 64 entries to one node, one request at a time, 150 MB in each run, alternating. Sealing ran in the new version's runs. The difference is within the noise.

| Version | p50 in ms | p99 in ms | MB/s |
|---|---|---|---|
| 7df98ba | 3.4, 2.0, 4.2 | 28.9, 23.4, 32.7 | 10.3, 15.6, 8.5 |
| Segments | 2.4, 2.7, 4.0 | 24.3, 28.0, 29.1 | 13.8, 12.3, 9.3 |

**What `ready` now means.** A node verifies up to 512 MiB each of segments and builds before it is ready, and the rest afterwards. Damage that it has not found yet cannot give a wrong answer: the node
still counts the entry, and no read returns it. It can only mean one copy fewer, as bit rot between two scrubs always could. The status therefore says `still verifying`.

**What failed.**
- A test that changed one digit of a file name made a segment feign 2⁴⁰ entries and hide its neighbors. Names now have a checksum.
- Catch-up seals between pages, or it would fill the database. At first, that also made it wait for the whole migration of an old store.

An unsealed store of 0.4 GB migrated under real processes, while one of them was killed three times. The slowest append to that node meanwhile took 0.74 s.

**Not done.** Until its migration has ended, each start on an old store still reads the unsealed part: 18 to 23 s in that run. A node must know all its tombstones before it votes, and only a full read finds them.
