# Described daemons: real TCP, and settings that travel with a build

Date: 2027-01-08

## Problem

No production daemon ran. Connections were one-way and carried whole messages, so CometBFT's handshake failed and
hashicorp/raft never got a reply. A prototype with two-way streams stalled for good after a 600 ms partition, because a
dropped segment was a hole. One `Daemon` class served all builds of a protocol, and it had to be written in Python.

## Where the stream logic lives

| Option | Result |
|---|---|
| Reliable links in the kernel | Not built. It puts connection state into compiled code that every WebAssembly run pays for, and into checkpoints. |
| TCP in the native runtime, over the unchanged lossy transport | Chosen. All existing rules apply to segments. Only `reset` is new, and it is an injected invalid segment. |

Sequence numbers count segments. A host has one 100 ms tick for delayed acknowledgments and retransmission. Three things
differ from Linux on purpose:

- The backoff stops at 3 s. At 120 s, a partition of a few seconds would often outlast the stall limit.
- A SYN from a peer that started later resets the connections to its former process. CometBFT refuses a second
  connection from one node id, and pings only every 60 s.
- A segment's height stops at the scenario's last one. The kernel drops higher messages between nodes that have
  finished, which would take a lagging node's leader away.

A segment's height was first the reported height plus 1. On etcd, puts piled up during an election and the heights passed
in one step, so rules for them never fired: 1 of 9 in one scenario. With a timeout for generated requests, 151 of 189
rules fired. Heights now also rise by one for each segment.

## Where the description lives

It must be part of a build's identity, and of each bundle. Passing it through the cluster's records would have changed
the log, the storage and the bundle format. Instead, loading a campaign appends it to a cached copy of the build, as a
WebAssembly custom section that ELF loaders ignore. Nothing downstream changed. Fuel, message size and time scale use the
same trailer. Templates are `string.Template` with node lists, because workers expand them and Jinja's sandbox has had
escapes. CometBFT's keys come from its plug-in through the genesis, which bundles already record.

## Time scale

Scaling the generator's durations would have touched every plug-in. The kernel scales the clients' clocks instead.
The first version scaled latencies too, and 9 of 119 CometBFT scenarios stalled or lagged: its dial timeout is 1 s,
and `dial_timeout` in its configuration is never read. With latencies in the clients' time, 8 of the 9 finished, and the
other was the median-time incompatibility.

## Cost of 4 CometBFT nodes and 10 heights

On a shared machine with a load average of 10 to 30. The goal of 1 core-second was missed.

| Configuration | Core-seconds |
|---|---|
| Prototype: one step for each millisecond | 3.6 |
| `time_scale = 5`, `timer_slack_ms = 10` | 1.6 to 1.8 |
| Slack 20 | 1.5 to 1.7 |
| Also latencies in the clients' time (shipped) | 1.3 |
| Info-level logs, which lose the votes | 0.15 to 0.4 less |
| Shorter commit, flush and gossip timeouts | No gain: fewer idle steps, and more segments |
| `flush_throttle_timeout = "0s"` | `busy loop`: its throttle timer spins while the sender sleeps |

Start-up is about 0.35 s. The clients' own CPU time is 0.7 s, with no hot spot, so even free traps would leave little margin.
There are 16,000 traps: 6,000 idle sleeps, 1,900 `fcntl` calls and 1,300 clock reads could be answered in the stub.
A full mesh of 16 nodes took 29 s, and 3 dialed peers for each node 16 s.

## Equivocation

Votes in encrypted streams cannot be read. The signing-state file would give false reports: a crash between its write and
its rename legitimately allows another vote. The debug line after the save does not. A logged vote becomes a message to
no receiver, so one compiled pass over the records serves Nerova and daemons alike.

`forkhunt run` on the unpatched releases reported cometbft#6031 within 44 scenarios, and minimized it to 2 nodes and 2
crashes. The guess that WAL replay would hide the bug was half right: it needs an earlier crash between a block and its
`#ENDHEIGHT` record. A one-node form equivocates with 5 of 10 seeds, and with none of 10 after adding the directory sync
or turning the power loss into a process crash. It then halts instead, unable to sign its replayed prevote.

## Reports that were not the software's

| Report | Cause | Fix |
|---|---|---|
| `wrong Block.Header.ConsensusHash` | The genesis left consensus parameters to each release's defaults. The process survived its panic, so it looked like lag. | Explicit parameters, and `log.failure`. |
| etcd: `walpb: crc mismatch` | Writes tore at any byte, and etcd relies on atomic 512-byte sectors. | `Wire.sector_layout`. |
| etcd: a step's output exceeds 32 MiB | WAL repair copies a preallocated file of 64 MB. | Appended zeros are stored as a size. |

## Work units

A unit had 200,000 events, or about 100 s of CometBFT. At 7,500 events, audits took 40% of a campaign, so it has 25,000.
A clean 60 s campaign took 66 s. One of 120 s with seven blocking reports took 353 s, nearly all of it minimization, whose
optional runs are now limited to 60.

## One interface, two transports

The runtime tested for a described daemon in three places, and that class kept per-node state against the contract of `Daemon`.
A description is now one stateless implementation of `Daemon`, and `Launch` carries what differs between nodes.

Describing Nerova's daemon too would have removed `frames.py`, 104 lines. It was rejected without a trial. With whole messages in the
kernel, native and WebAssembly builds share a cluster, and rules and forgeries select single votes. Segments allow neither, and every
stored native Nerova bundle would get another digest.

## What is compared

| Target | Before | Fault | Now |
|---|---|---|---|
| etcd | `HashKV` at a revision | The hash depends on the member's compaction revision: a divergence without faults. | All keys at that revision. Compacted revisions are skipped. |
| CometBFT | A log line of the consensus routine | Blocks from block sync, and execution results, were never compared. | `/block` and `/block_results`, sent at the `committed state` line. |

- A default value for a response without the field would have covered etcd's empty revision 1. It would also turn a mistyped field
  into a false `clean`, so that revision is skipped instead.
- A node can skip the scenario's last height, so a query with `skip` goes on beyond it.
- One faultless rerun did not expose the old etcd description: the hashes differ only with some timings. A hit without faults now
  gets 12 trials, and one with faults 2. The report replaces the hit, so it cannot be waived.
- The first `block_sync` pattern matched 122 of 206 scenarios, and a test passed with it. It matched every restart. With four stakes
  of 1, CometBFT never uses block sync: a third of 4 rounds down to 1, so each node believes that it blocks the chain.
- kvstore panics on a twin's evidence, so blocks now have no room for evidence.
- "The debug line after the save" was wrong on ext4: the rename is durable only with the WAL's next sync, and the line comes before that.
  No later line has a precommit's value. A vote from the last two steps before a crash therefore does not bind its node.

## Results on unpatched releases

Neither CometBFT's nor etcd's campaign is `clean`:

| Result | Cause |
|---|---|
| CometBFT: a mixed cluster halts with `invalid block time` | 0.40.1 computes the median time differently from 0.38, as its changelog says. |
| CometBFT: `block time ... is too far in the future` | 0.40.1 panics when two thirds of the stake vote for a block that is more than a minute ahead of its clock. |
| CometBFT: `database entry point either missing or corrupted`, `incomplete CURRENT file` | goleveldb cannot open a database if the node crashed while creating it. |
| CometBFT: a stall after a backward `skew` | A height starts by the wall clock, so nodes wait for the whole skew. It does not block. |
| CometBFT: rarely, a rule violation or a fork | Traced to CometBFT in the simulator. Details are withheld. |
| etcd: a panic while opening its database | bbolt cannot open a file whose creation a power loss interrupted. |
| etcd: a stall at height 0 | All members crashed between creating their WAL and saving its first entries. |
| etcd: a fork, often as several findings | Confirmed outside the simulator. Details are withheld. |
| etcd: rarely, another panic | Traced to etcd in the simulator. Details are withheld. |
| etcd: a stall after `ignored snapshot` | etcd#22442: a restart restores overwritten WAL entries, so the member elects a leader that lacks committed ones. It does not block unless a revision differs. |

With `disks = ["/node/data/cs.wal"]`, CometBFT also equivocates, which is cometbft#6031. It renames its signing state without a
directory sync, so a power loss can undo that. The node then signs again if it also cannot replay its WAL. On one ext4 disk, the
WAL's next sync commits the rename.

The example with NATS JetStream gave these:

| Result | Cause |
|---|---|
| A stall at height 0, which does not block | Two servers dial each other, and each closes the other's route as a duplicate. NATS retries within a random 100 ms, so at a higher latency this repeats. |
| Without `sync_interval: always`, a divergence | NATS acknowledges messages before it syncs them. A power loss of all nodes empties the stream's files, and sequence numbers start again. |
