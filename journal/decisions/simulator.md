# The protocol and the event kernel

Date: 2027-01-08

## Problem

The goal is 1,000,000 deliveries per core-second from Python. Earlier prototypes, with toy clients, gave 0.3 to 0.4
million a second for a `heapq` loop with one ctypes call per delivery, and 1.9 (Go) to 9.2 (C) million for a numba loop
that calls wasmtime directly. So the loop had to be compiled, and everything that it touches flat.

## One record for all state

Options: a named tuple of arrays, a numba structref, or one numpy record with nested arrays. Only the record was tried.
It is passed as one pointer, needs no reference counting (`_nrt=False`), is plain attribute access without the JIT, and a
checkpoint is a few slice copies. Its tables have fixed capacities, but are reserved with `MAP_NORESERVE`, so unused
pages cost nothing. A call from Python took 1.9 µs.

What went wrong:

- A field named `round` is shadowed by `np.record.round` when the JIT is off. Only the test that compares digests with
  `NUMBA_DISABLE_JIT=1` showed it.
- numba's cache is keyed by a function's own file, so it keeps stale copies of callees and constants from other files.
  The cache directory is now keyed by a hash of the whole package. The price is a 20 s recompilation after any edit there.

## Jitter is keyed by position, not content

The first plan hashed the message's bytes. Then deleting one transaction changes a block id, every vote, and so every
latency after it, and minimization loses schedule-dependent bugs. The key is (seed, sender, receiver, type, height,
round). A side effect is that one node's transaction gossip at one height stays in order, which nonces need.

## A deterministic protocol

The spec fixes the order of rules and of every list, the mempool and the disk formats, so that correct clients give equal
bytes for equal inputs. That makes shadow replay exact. The proposer is a stateless hash of a genesis seed, so a scenario
can ask for a leader, and the plug-in searches for a seed that grants it; that survives merging nodes.

Proposals carry their justification. Without that, a lost prevote quorum needs real gossip to recover, and drops would
turn into permanent stalls.

## Where the clean clients disagreed

The three teams worked from the spec alone. In the first 5,000 fuzzed scenarios no two finalized different values. Shadow
replay of the same scenarios did show different sends, and both causes were in the harness:

1. A corrupt copy of a message was stored as if its honest sender had produced it. Injected messages are now marked.
2. In 0.5% of scenarios, a crash between two file writes left the clients with different disks, because some write the
   lock and the precommit as one record and others as two. Both are correct. Tearing and the shadows' cut now count bytes,
   not writes. After that, 5,000 scenarios gave no deviation.

The teams reported these gaps in the spec, each now closed: the outbox limit of 4 MiB could be exceeded by legal replies
to `STATUS` (now 32 MiB); height 0 had no validator set; a frame with a good checksum and a bad payload was unspecified;
it was unclear whether queue entries due in the current block count as queued; an oversized message was not called
malformed. All three had chosen the same reading of the second and third.

A restart checks every frame of the block file in one step, so about 16 MB of blocks (roughly 3,000 heights at
64 nodes) exhaust the Go client's fuel. That [does not block](../bugs/large-restart-fuel.md).

## The stall timeout

A fixed 10 s without a finalization reported 15 stalls in 5,000 clean scenarios. Those examined were slow, not stuck: a
locked minority needs one of its own to be the proposer, which can take many rounds. A longer timeout would make every real
stall dearer, so a new round now counts as progress, up to 16 of them. The same 5,000 then gave no stall.

## Faulty nodes and the oracle

The first oracle dropped every report of a Byzantine or wiped node, and every height beyond the fault budget. Labelling
two idle nodes of six as Byzantine turned a divergence into "No divergence" with the same trace digest.

Two separate properties make finalized values equal, and only one needs the budget:

- **Agreement.** Nodes decide the same block. It is judged for reports that were made while the node was not faulty and
  the faulty weight fit the limit of every validator set up to that height. A prefix of a run is itself a run, so a
  later wipe excuses nothing. Other different decisions are `over_budget_forks`.
- **Determinism.** Equal history and an equal block give an equal value. It is judged for all nodes. The plug-in's
  `describe_value_difference` tells the two apart; Raft calls every difference a decision, so it has no such check.

Why a Byzantine node's execution is evidence: the harness never alters the node. It runs its build, and the adversary adds
messages, which an honest node could receive too. Those can change *which* block it decides (it may trust a message forged
with its own key), so another decision is only labelled. They cannot change what a decided block does. A twin is another
unmodified instance with its own disk, so it has its own history, as has a node after a wipe. A block that only an
over-budget coalition could decide must still be valid for a node to execute it, and execution is defined for every valid
block. A node that skips the height of an over-budget fork has an unknown history, and is not compared further.

The option of a counted notice for the labelled node was rejected: the gate would pass a build that it saw compute wrong
state. The cost of a divergence was not foreseen: a fix is verified with shadows, and faulty nodes had none, so such a
finding stayed inconclusive on fixed builds. They now have shadows, of which only execution differences are reported.

Stored bundles keep their values, because a divergence among honest nodes lists only those, and a third value on a faulty
node makes a second divergence. They keep their digests, because the same nodes are awaited and the same conflicts shorten
the timeout. The one exception is a scenario whose rules wipe every node that is not Byzantine: it ended at 0 ms with
nothing judged, so it could hold no finding, and it now runs.

On correct builds, 4,000 Nerova scenarios with at least half of the nodes Byzantine gave 2,222 runs with labelled forks,
and 2,000 Raft scenarios with wipes gave 455. Neither gave a divergence or a self-contradiction. Ordinary generation
crosses the budget too, through stake changes: 7 of 32,000 scenarios forked that way, and had been invisible.

## Process crashes

Whatever survived a crash used to be durable, so no scenario could show a client that skips its sync at startup. With
`disk = "cache"` the disk keeps the durable files and the unsynced operations apart, and the restarted node reads both. The
witness needs no Byzantine node: three nodes log a precommit, crash before the sync, resend it, and lose power.

The Raft adapters had exactly this bug. With process crashes, 12 of 5,000 generated scenarios trapped, the eight
examined in `commit_to` of the Rust library. With a sync at startup, 0 of 6,000 did.
