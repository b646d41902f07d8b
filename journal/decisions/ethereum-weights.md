# Checking the weights of an Ethereum fork choice

Date: 2027-01-10

## Problem

[The check of a fork choice](ethereum-reference-model.md#the-fork-choice) compared a node's head with its own weights. A wrong weight was
reported only if it stalled or forked the chain, which on four nodes it rarely does. No API tells which votes a node has counted.

## Options

| Option | Outcome |
|---|---|
| Log the node's attestation events, and repeat its fork choice | Not built. An event does not say when, or whether, the vote reaches the fork choice, and the clients differ in that. |
| Compare the weights of two nodes | Not built. They differ after any fault, and two nodes name no culprit. |
| **Bound each weight by the votes of the whole run** | Chosen. |

The oracle runs after the run, and nearly every vote is in some later block. An honest validator votes once in an epoch. So its latest vote at a
node is the last one in a block that the node has imported in time, or one of its later votes. A block's weight is at least the stake whose
possible votes all support it, and at most the stake with any that does. Without faults, both clients' weights equal the upper bound.

A validator without a known vote in an epoch can support any block. So can one of a Byzantine node, and one whose node restarted in that
epoch, since a power loss can undo its slashing protection. The sidecar logs each node's validators for this.

## Wrong guesses

- The first version required the proposer boost on a block of the current slot, since the sidecar reads a store before the deadline. That gave
  false reports in 2 of the first 10 scenarios. A proposer whose clock was 125 ms ahead sent its block before the slot, and Prysm correctly gave it no boost.
  A weight may now have the whole boost or none.
- I expected Lodestar to give its weights in Ether, as earlier releases did. Release 2.2.0 gives Gwei.

## Restarts

Only 2 of 100 generated scenarios crashed a node after the first finalization. Faults were drawn up to epoch 3, and epoch 2 is final in epoch 4. So
nearly every restart was from the genesis, which no real node does. Faults now reach the last epoch of a run, and a quarter of the plug-in's own are such restarts.
