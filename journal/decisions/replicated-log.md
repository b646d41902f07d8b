# The replicated log: one stream per writer

Date: 2027-01-08

## Problem

The design had a grow-only set of records, which coordinators read from each storage node through a
(node, incarnation, sequence) cursor. Working through 72 hours of a 1,000-machine campaign (about 10 million records,
estimated) showed three costs:

- Each record arrives three times, once per node. A coordinator needs either the key of every record, or a state in
  which every update is idempotent.
- A cursor is void once its node restarts, because the disk may be old. Each restart would mean reading everything
  again.
- Records arrive in any order, so every part of the state has to handle a missing reference.

## Options

None but the last was built, so the comparison has no numbers.

1. Cursors with a history of incarnations, like PostgreSQL's timelines. It fixes restarts, but not an empty disk.
2. Idempotent state, with interval sets of completed units. It fixes the first cost only.
3. **Chosen:** each coordinator process appends to a stream with a random id, and a node holds a prefix of each stream.
   A map of stream lengths then describes a node, a coordinator, a checkpoint, a backup and a corpus snapshot alike.
   "Saved" is the minimum over two nodes. Each record names the lengths that its writer had applied, so records apply
   once and in causal order.

There is still no leader and no consensus, and the crash-vector rules are unchanged. Two things differ from the design:

- A missing reference gives `unavailable`, not `incomplete`. It arises only outside the fault model, and then the
  findings list cannot be trusted either.
- A unit's id hashes (campaign, stream, ordinal) and not its inputs, which its record still pins. With equal ids from
  two schedulers, one coordinator could see issue, complete, issue and another issue, issue, complete, and disagree for
  good on whether work is left.

The cost: each request carries one length per coordinator process that has ever written. That has not been measured
with thousands of restarts.

## The close race

The design has the issuer read the close after it writes. That read protects nothing, since issued units run anyway.
The read that matters is the gate's: it is not atomic, so it can see the close on one node and miss an earlier issue on
the other. `clean` therefore needs a read that began after the close was applied.

## Bit rot

The first plan was to treat any bad checksum as a lost disk: move the database aside and catch up. But catching up
reads the peers in full. With one flipped bit on each of three disks, each node would discard its data in turn. Entries
are now repaired one at a time, and only a file that SQLite cannot read is discarded.

## What `ready` means

Catch-up compared builds by file name, and left their content to a background scrub that a malformed database page
aborted. Two disks that were corrupted one after the other, with `ready` in between, and a third that was replaced, lost
a saved finding's build. Now a node runs `PRAGMA quick_check`, hashes every build and reads every entry before it takes
an incarnation, and again whenever it replaces its database.

| Start-up step, three runs from the page cache, load average 20 on 32 cores | Seconds |
|---|---|
| `quick_check` of 666 MiB | 0.62 to 0.83 |
| 1,000,000 entries of 600 bytes | 3.6 to 4.2 |
| 400 MiB of builds | 0.34 to 0.45 |

`integrity_check` was not used: it also fails for one damaged key, which would discard a database that the repair of
single entries saves.

The hard case is a build that neither peer can supply. The options, of which only the last was built:

1. Stay in catch-up. A real loss then stops all three nodes, and they refuse the upload that would end it. One corrupt
   file that was never acknowledged would block its node too.
2. Finish, as before. That hides the loss.
3. **Chosen:** wait while a peer gives any answer but "no intact copy". If both give that, the records decide. A build
   that a campaign names is lost: the node votes, but reads `degraded` and names it. Any other file is ignored.

A read that fails for lack of memory or descriptors used to count as corruption, so a peer could deny its intact copy.
The repair of an unsaved damaged entry also dropped the intact entries before it, unless a peer had already pulled them.
Its test accepted both results.

## Wrong guesses

- `asyncio.wait_for` in Python 3.11 swallows a cancellation that coincides with its result. On two cores, a coordinator
  once ignored its stop and the test hung for 60 s. Every use is now `asyncio.timeout`.
- `fixed` first meant "the recheck did not reproduce it, and its other candidates have other causes". But an engine can
  end its search at the first such candidate. That outcome is now `inconclusive`.

## Do the tests notice?

Each of these patches made at least one test fail: accept one reply as a majority, ignore crash vectors, skip the
write-back, skip catch-up, skip only its pull, turn fsync off, and answer the gate from memory. The fsync test checks
the setting only; nothing here simulates a power loss.
