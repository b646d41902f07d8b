# Model check of storage and the gate

Date: 2027-01-08

## Problem

The first model had one record, empty disks only and no gate. The implementation has old disks, streams with
dependencies, a second gate read and restores, and its fault tests sample only a few orders of events.

## Decision: two models of the code as it is

`storage.pml` has the whole catch-up (four pulls, each with a delayed request and reply) and one record. `gate.pml`
has two streams and an atomic catch-up, which the first model justifies. That composition is argued, not checked.

Spin 6.5.2, one AMD EPYC core of a shared machine:

| Model | Step | States | Search |
|---|---|---|---|
| storage, 1 fault | Whole vector in the held reply; "all lose power" is one fault | 524,401 | 1.7 s; 2 faults did not end in 40 s |
| storage, 1 fault | Only the sender's incarnation is held; a power loss is per node; no write-back state | 9,631 | 0.02 s |
| storage, 2 faults | | 400,661 | 0.7 s |
| storage, 3 faults | In the tests | 7,874,736 | 22 s |
| storage, 6 faults | Kinds and nodes fixed | | Did not end in 40 s |
| storage, 6 faults | Phases fixed too; in the tests | 437,127 | 0.4 s |
| gate | Any order and any view of the writers | | Did not end in 40 s |
| gate | Sorted nodes, close first in its stream, two views for a writer | | Did not end in 60 s |
| gate | Lengths below `applied` merged; hand-out at the earliest moment | over 8 million | Did not end in 25 s |
| gate | Split: repeated submission without triage; in the tests | 5,316,058 | 13 s |
| gate | Split: one submission, triage and restore; in the tests | 1,113,000 | under 5 s |

The reductions within one row were not measured separately.

## Counterexamples

Shortest ones, from a breadth-first search, except `NO_STARTUP_FSYNC`. A, B and C are storage nodes.

| Switch | Trace |
|---|---|
| `NO_FSYNC` | A and B acknowledge, and both lose power. |
| `NO_STARTUP_FSYNC` | See "A fault in the code". |
| `NO_CATCH_UP` | A acknowledges and returns with an old disk. B acknowledges. Only B has the record. |
| `NO_READY_CHECK` | The same, and A answers a read with C before it has caught up. The list shrinks. |
| `NO_SECOND_PEER` | A acknowledges, loses its disk and pulls only from C. B's acknowledgement supersedes nothing. |
| `NO_PULL_DURING_CATCH_UP` | Two nodes restart and wait for each other. |
| `NO_INCARNATION_FROM_PEERS` | A acknowledges, loses its disk, and takes the same incarnation again. B acknowledges. |
| `NO_INCARNATION_ANNOUNCEMENT` | The same, but the incarnation is new and B does not record it. |
| `NO_CRASH_VECTORS` | The same, but B records it and the coordinator ignores it. |
| `NO_VECTOR_FSYNC` | A acknowledges as incarnation 2. B and C lose power and forget it. A loses its disk and reuses 2. |
| `NO_MAJORITY` | One node acknowledges, and the other two lack the record. |
| `NO_WRITE_BACK` | A record on one node is shown, and the other two lack it. |
| `NO_WAIT_FOR_WRITE_BACK` | A read sees a saved record on one node of its pair, and omits it. |
| `NO_COMPLETION_LAST` | The completion is saved and the candidate is not: `clean`. |
| `NO_DEPENDENCIES` | A repeated submission omits the candidate that the other stream has. A read applies only its completion. |
| `NO_SAVE_BEFORE_HAND_OUT` | A worker has a unit that no node has, and the close is saved: `clean`. |
| `NO_UNITS_AFTER_CLOSE` | The close hides a running unit. |
| `NO_READ`, `NO_NEW_ROUND` | The gate uses its cache, or a reply from before the query, and misses a saved unit. |
| `NO_SECOND_READ` | During one read, a unit and then the close are saved. The read sees only the close. |
| `NO_RESTORE_RECORD` | The restored log has the close and not the unit. |
| `NO_DISK_LOSS_LIMIT` | Both nodes that acknowledged lose their disks before either catches up. |

## A fault in the code

A process that is killed between the write and the fsync leaves a commit in the page cache, and SQLite recovers it.
`merge_crash_vector` commits only a change. So the next process answered a pull for that incarnation with no fsync.
The code relied on the commit in `choose_incarnation`, but a node serves pulls before that.

Trace: A restarts as incarnation 2. B and C are killed while they store that number, and then serve A's pulls. A
acknowledges a record. B and C lose power, and A loses its disk and becomes incarnation 2 again. B acknowledges, A's
old reply counts, and the record is "saved" on B alone. Only one disk was lost.

`LogStore` now calls fsync on the write-ahead log when it opens. A search of three arbitrary faults cannot reach this
trace. It came from reading the code, and the six-fault script confirms both the fault and the fix.

## Clauses that the promises do not need

- **The refusal on a missing dependency.** A dependency is saved before its record is written, so every later majority
  has it. The refusal only detects losses beyond the one-disk limit. It stays.
- **The gate's second read.** A unit handed out before the query is in the first read. Without the second read only
  `clean_covers_close` fails, which is stronger than the promise. It stays.
- **A handshake between close and issue** (each writes, then reads the other's record) is not in the code. Units are
  saved before the hand-out and count after the close, which suffices. The cost is that `clean` is not final:
  `clean_before_late_unit` is reachable.

## Open: a restore can leave every read refused

`refused_after_restore` is reachable, and a real cluster does the same. Two disks are lost, and the third holds a
record whose dependency was only on those two and is newer than the backup. The record spreads and can never be
applied. A restore with three empty directories works, but drops what the third disk had. Skipping such records after
a restore would keep more. It changes when a read ends, so it needs an exact test for "can never be applied".

## Wrong guesses

- conda-forge's `spin` is an unrelated Python tool, so the toolchain cache cannot supply Spin.
- `NO_VECTOR_FSYNC` at first also removed the fsync at startup, so its counterexample proved nothing of its own.
- A conditional expression as the argument of an `inline` gave syntax errors on unrelated lines. Nested structures and
  the argument's length were suspected first. Arguments are now plain.
