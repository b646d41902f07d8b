# One revision for what a daemon observes

Date: 2027-01-10

## Problem

A stored run must keep its trace digest, so each correction of the native runtime kept its old behavior behind a flag. There were seven
flags in `StartPayload`, on 67 lines of 15 files, and six had a second, inverted name in `RunInputs`. This release adds at least seven more changes.

## Options

| Option | Outcome |
|---|---|
| Raise `SIMULATOR_VERSION` and stop comparing digests, as version 2 did | A finding that depends on a corrected call no longer replays. `repeated-bytes.bundle` still shows that. |
| Select the behavior by `simulator_version` | Version 2 covers seven states of the runtime, and a bundle that is minimized again gets the new version with its old behavior. |
| A set of named changes | It allows combinations that no commit had, and that no test covers. |
| **One ordered revision in the recording (chosen)** | Each change has a name, and the changes of one release share a value. |

The seven flags were added one after another, so the first one that a recording lacks gives its revision. The eight stored findings of
daemons in `tests/native/` decode to revisions 0, 2, 6 and 7. Commit 7df98ba wrote `whole-file-sync.bundle`, and its digest is checked.

A plug-in's own daemon interface has no `StartPayload`, and always runs with the current revision.
