package main

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// observer uses the standard beacon API, so it works with any client.
type observer struct {
	chain                                chainConfig
	api                                  *beaconClient
	firstValidator, validatorCount       int
	rejectedBlockGlob, rejectedStateGlob string
	stateCompressor                      *zstd.Encoder
}

func (node *observer) hasValidator(index int) bool {
	return node.firstValidator <= index && index < node.firstValidator+node.validatorCount
}

// logStart logs the node's validators, in the layout that forkhunt/protocols/ethereum/votes.py reads.
func (node *observer) logStart() {
	var encoded []byte
	for _, number := range []int{node.chain.getCurrentSlot(), node.firstValidator, node.validatorCount, node.chain.validatorCount} {
		encoded = append(encoded, encodeUint64(uint64(number))...)
	}
	logEvidence("start", encoded)
}

// fetchCheckpoints returns the finalized checkpoints after lastEpoch. A node can finalize several at once.
func (node *observer) fetchCheckpoints(lastEpoch int) ([]string, error) {
	finalized, err := node.api.fetchFinalizedCheckpoint()
	if err != nil || finalized.Epoch <= lastEpoch {
		return nil, err
	}
	values, root := make([]string, finalized.Epoch-lastEpoch), finalized.Root
	for epoch := finalized.Epoch; epoch > lastEpoch; {
		header, _, err := node.api.fetchHeader(root)
		if err != nil {
			return nil, err
		}
		// The checkpoint of an epoch is the last block up to the epoch's first slot.
		for ; epoch > lastEpoch && header.Slot <= epoch*slotsPerEpoch; epoch-- {
			values[epoch-lastEpoch-1] = fmt.Sprintf("slot %d, block %s, state %s", header.Slot, root, header.StateRoot)
		}
		root = header.ParentRoot
	}
	return values, nil
}

// logCheckpoints logs each finalized epoch once, from epoch 1 on.
func (node *observer) logCheckpoints() {
	for lastEpoch := 0; ; {
		node.chain.waitForSlot(50)
		values, err := node.fetchCheckpoints(lastEpoch)
		if err != nil {
			fmt.Println("observer:", err)
		}
		for _, value := range values {
			lastEpoch++
			fmt.Printf("observer: finalized epoch %d as %s\n", lastEpoch, value)
		}
	}
}

// fetchProposalSlots returns the slots of epoch in which a validator of the node proposes.
func (node *observer) fetchProposalSlots(epoch int) (map[int]bool, error) {
	var duties []struct {
		Slot  int `json:"slot,string"`
		Index int `json:"validator_index,string"`
	}
	if err := node.api.fetchData(fmt.Sprint("/eth/v1/validator/duties/proposer/", epoch), &duties); err != nil {
		return nil, err
	}
	slots := map[int]bool{}
	for _, duty := range duties {
		slots[duty.Slot] = node.hasValidator(duty.Index)
	}
	return slots, nil
}

// logDuties logs each duty just before it is due, so that a fault can precede it.
func (node *observer) logDuties() {
	var proposalSlots map[int]bool
	for {
		slot := node.chain.waitForSlot(-5)
		fmt.Println("observer: before slot", slot)
		if slot%slotsPerEpoch == 0 {
			fmt.Println("observer: before epoch", slot/slotsPerEpoch)
		}
		if _, isKnown := proposalSlots[slot]; !isKnown {
			// A node that is syncing has no duties.
			proposalSlots, _ = node.fetchProposalSlots(slot / slotsPerEpoch)
		}
		if proposalSlots[slot] {
			fmt.Println("observer: before the proposal of slot", slot)
		}
	}
}
