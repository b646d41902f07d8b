# Check of images, bisection, the debugger, regression tests and daemon operations

Date: 2027-01-10

The checked commit is d5a97a72, and the fixes are in 9df5e51a. The checker had not written the code. Nobody else has checked the fixes.

## From two images to `clean`

The daemon was `raftkv`, in a history of 30 commits. Four shift timing, three do not build, and commit 18 drops the last byte of a hash when
it restores a snapshot. The old release was a `docker save` archive, and the new one an archive of an OCI layout. A script wrote both. Each time is one
run on 4 cores of a machine with a load of 70 to 110.

| Command | Time | Result |
|---|---|---|
| `run`, 30 scenarios | 233 s, the first finding at 81 s | `blocked`, with three findings for the one bug, of which two were merged |
| `explain` | 4 s | The right node and build. Its five locations had low confidence, and none was the faulty function. |
| `bisect` | 60 s with compiling, and 28 s with a warm Go cache at 9df5e51a | Commit 18, exit code 0 |
| `debug` | 8 s until it listened, and 3 s in gdb | `reverse-continue` reached the faulty line. It did so on a joining node too. |
| `regression-test export`, `run` | 4 to 12 s, and 3 s | The faulty build fails, and the fixed one passes. |
| `run` on the fix | 172 s | `incomplete`: `ambiguous_hits` once, and `missed_values` twice |
| `cluster up`, three closures, `gate` | 3 s without the start | `clean` |

`export` and `regression-test run` printed no progress, and `bisect` none for up to 15 s. They now name each stage, and `bisect` counts its runs every 5 s.
Outside a terminal, `run` repeats an unchanged line only every 30 s. `debug` is silent while it finds the faulty step, which took up to 11 s.

## Wrong answers

Each is fixed, with a test that failed before.

| Promise | What broke it |
|---|---|
| Exit code 0 of `bisect` names the commit | A commit that hung, diverged at an earlier height, or failed in another way than a report's failure counted as good. The result was the commit that repaired it. Such a commit is now skipped. |
| A regression test fails on a faulty build | The scenario passed on a daemon that hung at its start. That is now inconclusive. |
| It passes on a correct build | A daemon that finalized the right value one step later failed. `export` also took another timing of the fixed build for the bug. Only another value or a failure now counts. |
| An image gives its own build | A changed bit in a gzip archive changed the build, because tarfile stops before the checksum. A damaged header, a broken hard link and a FIFO left an earlier file in effect. A file in the working directory hid the one on `PATH`. `sh -c` and `tini --` were packed as the daemon. An included link to a directory was dropped, and the `sha256` of a directory was ignored. |
| An odd image is read, or gets a clear error | A whiteout in a directory that replaces a link emptied the link's target. Compressed layers in `manifest.json` were refused. Damaged bzip2 or xz data, and names that are long, deep, not UTF-8 or have a NUL byte, gave internal errors. |
| A graceful stop hides no failure | A Go panic after `SIGTERM` was accepted, because it exits with a status. |
| A counted upgrade has run | A run that ended within the grace period counted its upgrade, and was not extended to the restart. |

All 46 witnesses of the seeded bugs finish on correct builds, mixed and with one client. So the stricter rules for stalls cost those bugs no result.

## Joins, leaves, graceful stops and logins

177 random scenarios of hashicorp/raft 1.8.0 and 96 of etcd 3.7.5 had one or two member changes, one to four graceful stops, crashes, partitions or pauses, and three
checked writes. About half of etcd's enabled authentication. None had a divergence, a lost write or a stall. Two had a failure of etcd itself. 91 also ran with the step cache, after
a related scenario, and gave equal results.

## Not checked

Registries and URLs beyond their existing tests, images from a real container engine, `bisect` on the bundle of a stall, logins with planted bugs, and the membership of other daemons.
