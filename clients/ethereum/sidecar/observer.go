package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// observer uses only the standard beacon API, so it works with any client.
type observer struct {
	client                         http.Client
	baseURL                        string
	genesisTime                    time.Time
	slotDuration                   time.Duration
	firstValidator, validatorCount int
}

type blockHeader struct {
	Slot       int    `json:"slot,string"`
	ParentRoot string `json:"parent_root"`
	StateRoot  string `json:"state_root"`
}

// fetchData decodes the `data` member of the response for path into data.
func (node *observer) fetchData(path string, data any) error {
	response, err := node.client.Get(node.baseURL + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has the status %d", path, response.StatusCode)
	}
	return json.NewDecoder(response.Body).Decode(&struct{ Data any }{data})
}

func (node *observer) fetchHeader(blockID string) (header blockHeader, root string, err error) {
	var data struct {
		Root   string
		Header struct{ Message blockHeader }
	}
	err = node.fetchData("/eth/v1/beacon/headers/"+blockID, &data)
	return data.Header.Message, data.Root, err
}

// waitForSlot sleeps until percent of the next slot that has not reached that point, and returns that slot.
func (node *observer) waitForSlot(percent int) int {
	firstTime := node.genesisTime.Add(node.slotDuration * time.Duration(percent) / 100)
	slot := max(0, int((time.Since(firstTime)+node.slotDuration)/node.slotDuration))
	time.Sleep(time.Until(firstTime.Add(time.Duration(slot) * node.slotDuration)))
	return slot
}

// fetchCheckpoints returns the finalized checkpoints after lastEpoch. A node can finalize several at once.
func (node *observer) fetchCheckpoints(lastEpoch int) ([]string, error) {
	var data struct {
		Finalized struct {
			Epoch int `json:"epoch,string"`
			Root  string
		}
	}
	err := node.fetchData("/eth/v1/beacon/states/head/finality_checkpoints", &data)
	if err != nil || data.Finalized.Epoch <= lastEpoch {
		return nil, err
	}
	values, root := make([]string, data.Finalized.Epoch-lastEpoch), data.Finalized.Root
	for epoch := data.Finalized.Epoch; epoch > lastEpoch; {
		header, _, err := node.fetchHeader(root)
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
		node.waitForSlot(50)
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

// logHeads logs each new head by both of the roots with which a client can name a block that it rejects.
func (node *observer) logHeads() {
	for lastRoot := ""; ; {
		node.waitForSlot(25)
		if header, root, err := node.fetchHeader("head"); err == nil && root != lastRoot {
			fmt.Printf("observer: the head at slot %d has the block root %s\n", header.Slot, root)
			fmt.Printf("observer: the head at slot %d has the state root %s\n", header.Slot, header.StateRoot)
			lastRoot = root
		}
	}
}

// fetchProposalSlots returns the slots of epoch in which a validator of the node proposes.
func (node *observer) fetchProposalSlots(epoch int) (map[int]bool, error) {
	var duties []struct {
		Slot  int `json:"slot,string"`
		Index int `json:"validator_index,string"`
	}
	if err := node.fetchData(fmt.Sprint("/eth/v1/validator/duties/proposer/", epoch), &duties); err != nil {
		return nil, err
	}
	slots := map[int]bool{}
	for _, duty := range duties {
		slots[duty.Slot] = node.firstValidator <= duty.Index && duty.Index < node.firstValidator+node.validatorCount
	}
	return slots, nil
}

// logDuties logs each duty just before it is due, so that a fault can precede it.
func (node *observer) logDuties() {
	var proposalSlots map[int]bool
	for {
		slot := node.waitForSlot(-5)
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
