# Prysm and Lodestar as a bundled target

Date: 2027-01-10

## Problem

forkhunt had never run two independently written production clients together. A prototype on 7df98ba showed that Prysm 5.3.2 and Lodestar 2.2.0 can
finalize together and replay. It needed [changes to the simulator](../bugs/simulator-gaps.md) and [to the work limits](../bugs/faults-lost-to-start-up.md),
and had one fixed genesis of 32 validators. These were its costs, for two nodes of each client up to the first finalization:

| Prototype run | Slots | Core-seconds | Memory |
|---|---|---|---|
| Without forkhunt, mainnet preset | 128 | 244 | 3.3 GiB |
| Mainnet preset | 128 | 352 | 3.2 GiB |
| Minimal preset | 32 | 112 | 4.5 GiB |
| Minimal preset, 12 Prysm and 4 Lodestar nodes | 32 | 286 | 10.5 GiB |

A Prysm node took 1 core-second to start, and a Lodestar node 31. Start-up was about 68% of a minimal run.

## Decisions

**Releases.** Prysm 6 and 7 were unavailable, and Lodestar 1.30.0 and 1.44.0 did not install. Lodestar 2.2.0 publishes blocks only from Fulu on, and Prysm 5.3.2
ends at Electra. So the recipe removes that one check.

**The minimal preset.** Mainnet would leave Prysm unmodified, but costs three times as much.

**The genesis.** `prysmctl` can write one, but Lodestar's build would then depend on Prysm's, and it signs a deposit for each validator. The sidecar encodes the
state itself, in 0.2 seconds for 1,200 validators, as a `setup` command of each node. Both clients accept it. Half of the validators have a withdrawal address, which
puts withdrawals into the blocks at no cost.

**Heights are epochs.** A `query` does not fit: an empty slot gives 404, its state root gives 500 on Prysm and 200 on Lodestar, and the finalized epoch jumps from 0 to 2.
An observer on each node walks back from the finalized checkpoint instead.

**Faults at slots.** Two epochs finalize at once, when a short run ends. Of 1,000 scenarios from each generator, 88% of the ordinary rules and all first rules of
the `daemon` stage waited for height 2 or more. A separate generator for Ethereum would have lost the general faults, and those at file operations. So
`adapt_scenario` gives each height trigger a time around a duty, and adds one outage at a duty or a proposal.

**Rejected blocks.** With a target reward that is 1 Gwei too high, each client rejects the other's blocks, so no height gets two values. The prototype gave lag of Lodestar
with 25% of the stake, a stall with 50%, and lag of the correct Prysm with 75%. Its report took 11 to 13 minutes, and said "stopped at height 0". `log.failure` would blame
the correct client, which logs first. So `log.accepted` and `log.rejected` give a rule of their own, and the report names both builds. They match by an id, because
a twin can have two blocks in one slot. Prysm logs only the state root of a rejected block, and Lodestar the block root, so the observer logs both.

## Results

The host had 60 to 160 runnable processes on 32 cores, which inflates these times. "P" is a Prysm node, and "L" a Lodestar node.

| Run | Result | Core-seconds | Memory |
|---|---|---|---|
| A first build of both clients | | 610 | |
| 4 P, to epoch 2 | Finalizes | 68 | 0.6 GiB |
| 2 P and 2 L, to epoch 2 | Finalizes. Blocks of both clients are final. | 145 | 4.5 GiB |
| The same to epoch 4, with a partition and a power loss of each client | All nodes recover. | 209 | 4.5 GiB |
| 14 P and 2 L, 1,200 validators, to epoch 2 | Finalizes | 406 | 6.1 GiB |
| 62 P and 2 L, 128 validators, to epoch 2 | Finalizes | 1,298 | 9.8 GiB |
| 2 P and 1 L that justifies with an eighth of the stake, with a partition | A divergence at epoch 3, twice with one digest | 95 | 2.5 GiB |
| The same scenario on unpatched builds | No divergence. Lodestar catches up after a partition of 10 epochs. | 148 | 2.6 GiB |
| The reward bug, 2 P and 2 L | A rejected block in slot 17, for a wrong withdrawal | | |
| A wrong slashings entry in Lodestar, 3 P and 1 L | A rejected block in slot 8, with both state roots, whichever client proposes it | 68 | 2.5 GiB |
| A campaign of 10 scenarios on unpatched builds, with 4 nodes and 64 to 1,143 validators | `clean`, without any report. All 37 faults fired, and 5 audits had equal digests. | 3,451 | |

The prototype minimized its divergence to two nodes in 12 runs and 14 minutes. We did not repeat that.

One handwritten scenario stalled on unpatched builds. It had a twin, a partition of four epochs, and then a power loss of all honest nodes. One Prysm node logged
`unknown justified root` after its restart, and its head never advanced again. Users have reported that message after restarts
(https://github.com/OffchainLabs/eth-pos-devnet/issues/19). We did not confirm the cause outside the simulator.

## Not done

Start-up is still repeated in every run. No executor checks whether its machine's memory can hold a scenario. There is no workload of deposits, exits or
fork transitions, and no reference model that tells which of two clients is right.
