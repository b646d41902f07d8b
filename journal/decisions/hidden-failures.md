# Bugs that change no output

Date: 2027-01-08

Two bugs in `benchmarks/bug_sets/hard/` can fork, but were `clean` after 2 core-hours. Their forks need a signature under a key
that is read out of bounds, and stakes whose bytes decode as a queue. No search will draw those, so the defect itself must be seen.

## Memory errors

`signer-index-unchecked` reads past an array into the next field of a struct. WebAssembly allows that.

| Option | Result |
|---|---|
| Run one module with two heap layouts | Not tried: the fields of a struct stay together. |
| Compile the client itself with sanitizers | Not tried: the tested build would not be the released one, and forks would become traps. |
| A sanitized build as a fourth client | Not tried: it would take stake from the others, and count in majorities. |
| A variant in a custom section of the module (chosen) | The digest, transfers and bundles cover it without any change. |

The variant has array bounds checks, which see inside structs, and AddressSanitizer. zig has no runtime for that on WebAssembly,
but LLVM's kernel mode needs only the callbacks of `clients/c/sanitizer/`. Other undefined behavior is left unchecked, since a
harmless `memcpy` of no bytes from null must not block a release. A sanitized run takes about 6 times as long. The scenario has
the switch, so replay, minimization and reruns needed no code. The bug is reported after 13 core-seconds.

## A fallback that hides a failed recovery

With `snapshot-stakes-skipped` no snapshot decodes, so the node replays the whole chain and agrees with all others.

- Comparing a node's state before and after a crash sees nothing, because the fallback restores it.
- Comparing how many blocks the builds replay accuses a correct build that defers its snapshots.
- Starting every build on one disk misses a wrong writer, whose snapshots nobody can read.
- The specification has an exact rule (chosen): a node must not execute a block of which its disk has an intact snapshot.

The first three were rejected by reasoning. A snapshot with a wrong checksum, or none at all, stays unseen, and cannot fork.

## Further trial bugs

The same model wrote these one-line changes to the C client and the mechanisms. Each forbade `clean`, in one trial:

| Change | Seconds of work | Seen as |
|---|---|---|
| The snapshot omits the queue | 3 | `recovery` rule |
| The second snapshot file is ignored | 3 | `recovery` rule |
| A queue of over 32 entries is unreadable | 46 | `recovery` rule |
| Over 1,024 accounts are unreadable | 37 | `recovery` rule |
| The block file is cut at height 128 | 6 | Equivocation |
| A lock on a block of over 4 KiB is unreadable | 88 | Fork |
| One entry too many: mempool, proposals, rounds, commits | 7, 3, 25, 6 | Traps |
| A pointer into the account table outlives an insertion | 3 | Fork |
