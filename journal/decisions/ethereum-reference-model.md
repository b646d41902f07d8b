# The executable specification as Ethereum's reference model

Date: 2027-01-10

## Problem

A [rejected block](ethereum-target.md) named both clients, because neither is known to be right. A bug that showed only on one node's own
branch, or in a block that Prysm rejects without naming it, gave no report at all. The chain had only attestations and withdrawals.

## Evidence

The sidecar logs every block in its node's fork choice, and the plug-in executes each one with `eth-consensus-specs`, in every run.

| Option | Outcome |
|---|---|
| Run the specification only after a rejection, on a second run with logs | That run costs a minute, and an isolated node's invalid chain would pass. |
| Run it in every run (chosen) | 5.1 core-seconds for 30 blocks of 75 validators, with signatures. Memoizing two functions that take quadratic time gives 3.4. |
| Log each node's state in each slot | 20 to 170 kB for each. |
| Log a state after the node's own proposal, and at an empty first slot of an epoch (chosen) | About one for each slot in the whole cluster, 0.3 to 3 kB with the genesis as a zstd dictionary. |

A faulty client's first invalid block is nearly always its own proposal. If it rejects a valid block instead, an error in the epoch
transition shows in the state of the empty slot. Lodestar also saves its state after a wrong state root. Prysm saves none, so its report can lack the field.
A wrong balance usually fails at the withdrawals, before the specification has a state to compare. So the comparison executes the block with the expected withdrawals.

One rule, `block_validity`, covers both directions. With two rules, one bug would give two reports, depending on who proposes first.

The first run blamed both clients for the block of slot 1. The specification has renamed `SECONDS_PER_SLOT`, and used its default. The model
now reads the nodes' own `config.yaml` from the log.

## The fork choice

A wrong fork choice rarely forks or stalls a chain. The standard debug endpoint gives a node's tree, weights and checkpoints. The plug-in checks
the checkpoints against the blocks, and the head against the node's own weights. To check the weights would need the votes that the node has counted, which no API gives.
They are now [checked against a range](ethereum-weights.md).

The first data showed Prysm's head one block behind, with a weight of 0 for new blocks. Prysm computes a third of a slot in whole seconds,
so with 2-second slots it gave no proposer boost and took every block for late. Slots now last 3 seconds. The check also allows the parent of a block of the current slot.

## The workload

Operations on the nodes' own validators would change the fault budget during a run. So the genesis has 11 reserve validators that no node
runs, with under 4 validators' worth of active balance, and the fault limit leaves room for them. An exit takes five epochs, so some start in the middle of one.

Lodestar 2.2.0 cannot produce a block before Electra. It follows a Deneb chain and attests, which is enough for a transition in epoch 1 or 2.

Twins need a partition from the start. Otherwise both answer one address, and reset each other's connections.

An edited block keeps the original's state root, by which Prysm names a rejected block. Honest nodes also fetch and accept the original, which
would give a false report. So the signer gives each edited block a state root of its own. The `genesis_validators_root` is a constant, so the plug-in can sign without the genesis.

## Stalls on unpatched builds

| Scenario | Cause | Change |
|---|---|---|
| 386 validators, a third on Lodestar, which got no gossip from Prysm | With 128 validators, Lodestar joins all 128 column topics of Fulu, 205 topics in all. Prysm ignores a list of more than 200. | A parameter keeps Lodestar's custody small. |
| Three Lodestar nodes crashed while the only Prysm node was down | Each restarted from its last stored finalized state, and no peer had the later blocks. Slashing protection refused all votes on the new chain. | The search crashes less than a quorum in all. Lodestar stores each finalized state. |
