# The simulator's gaps were reported as failures of clients

Date: 2027-01-10

## Problem

At 7df98ba, neither Prysm 5.3.2 nor Lodestar 2.2.0 started, and most of the causes were reported as the client's fault.

| Cause | What the user saw |
|---|---|
| No netlink, which Go's `net.Interfaces` and Node.js's `os.networkInterfaces` need | `exited with status 1` |
| Lodestar needs 17 CPU seconds to start, and a step had 5 | `busy loop`, with an empty log and no word on which limit |
| Lodestar maps 4.1 to 4.9 GiB, of which 1.0 to 1.8 are resident, and the limit was 2 | `out of memory` |
| A clock one hour ahead makes Prysm work through 1,800 slots in one step | `busy loop`. With 100 times the limit, the step had not ended after 280 seconds. |
| The speed measurement and the experiments on a stall left `crash_model` unset, which means the weak model, without Unix sockets | A blocking `client_failure` |
| Lodestar runs `git`, and tolerates its failure | An error for `clone`, and no way to go on |

## What works now

Netlink answers dumps of links, addresses and routes. inotify reports creations, removals, renames and writes, and its test compares the
events with those of the host's kernel. `FICLONE` fails as on ext4, so `cp` falls back. The vDSO has `gettimeofday`, which was 42% of the
supervised calls of a mainnet run. One function constructs every scenario that comes from no file, so none can omit the crash model.

## Who is at fault for the rest

No list of features is complete, so the question is what happens at the next gap.

- **Stop the run at every refused call.** Rejected: Go probes IPv6, glibc `clone3` and libuv `io_uring`, and all of them fall back.
- **Blame nobody if the failing step had any refusal.** Rejected: a Go daemon probes IPv6 and opens its database in the same step. That would
  hide failures of recovery, which are the most frequent real reports.
- **Ask whether the process went on** (chosen). A refusal is the cause if the process ends within 1,000 calls and that call has not succeeded since,
  or if its last lines quote the error. The same holds for lines that name a missing system file or a failed DNS lookup. A wrong guess in this
  direction still forbids `clean`, and shows the log.

A limit that the description sets is a statement about the daemon, so to exceed `memory_mib` is its failure. The default is the simulator's own, and
gives the error. A start-up that is too slow on a new disk always gives the error. After a restart it is a `busy loop`, because the first start fitted.

`fork` fails only if the description lists it in `failing_calls`. As a default, it would let a daemon that writes its snapshots in a child process get
`clean` without ever having written one.

No test can tell the work of catching up with a clock from an endless loop. So beyond a minute of forward skew the run gives the error, and with
`limits.catches_up` the search repeats the scenario with one minute (endless-loops.md). A loop after a backward or a small jump is still a failure.

## What remains

The patterns for logs are not complete. After a long partition, Lodestar logged an unhandled rejection, and its logger asked Node.js for the resident size. That failed
without `/proc/self/stat`, in a message that names no path, and the exit was a client failure. That message now has a pattern, and the recipe supplies the file.

A daemon that neither exits nor advances at a gap gets a `stall` report. A failure within 1,000 calls of an unrelated refusal gives the error
instead of a report.

Tests: `tests/native/test_gaps.py` and `tests/native/test_harness_scenarios.py`.
