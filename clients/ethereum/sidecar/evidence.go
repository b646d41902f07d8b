package main

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
)

// In base64, a part fits into one record of the simulator.
const evidencePartSize = 32_000

// In the SSZ of a SignedBeaconBlock, the message follows its offset and the signature.
const (
	slotOffset       = offsetSize + 96
	parentRootOffset = slotOffset + 8 + 8
	stateRootOffset  = parentRootOffset + chunkSize
)

// createCompressor returns an encoder whose output needs dictionary, unless that is nil.
func createCompressor(dictionary []byte) *zstd.Encoder {
	options := []zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1 << 19)}
	if dictionary != nil {
		options = append(options, zstd.WithEncoderDictRaw(0, dictionary))
	}
	encoder, err := zstd.NewWriter(nil, options...)
	if err != nil {
		log.Fatal(err)
	}
	return encoder
}

// logEvidence writes data for the plug-in's reference model (forkhunt/protocols/ethereum/evidence.py).
func logEvidence(kind string, data []byte) {
	for offset := 0; offset < len(data); offset += evidencePartSize {
		part := base64.StdEncoding.EncodeToString(data[offset:min(offset+evidencePartSize, len(data))])
		fmt.Println("observer: evidence", kind, offset, len(data), part)
	}
}

func (node *observer) logState(stateID any) {
	if state, err := node.api.fetchSSZ(fmt.Sprint("/eth/v2/debug/beacon/states/", stateID)); err == nil {
		logEvidence("state", node.stateCompressor.EncodeAll(state, nil))
	}
}

// logChain logs the block with root and its ancestors, the oldest first, unless they are in loggedRoots.
func (node *observer) logChain(root string, loggedRoots map[string]bool) {
	var roots []string
	var blocks [][]byte
	for !loggedRoots[root] {
		block, err := node.api.fetchSSZ("/eth/v2/beacon/blocks/" + root)
		if err != nil || len(block) < stateRootOffset+chunkSize {
			break
		}
		if getBlockSlot(block) == 0 {
			loggedRoots[root] = true
			break
		}
		roots, blocks = append(roots, root), append(blocks, block)
		root = formatHex(block[parentRootOffset:][:chunkSize])
	}
	for index, block := range slices.Backward(blocks) {
		logEvidence("block", block)
		// A client names a block that it rejects by one of these roots.
		const format = "observer: accepted the block of slot %d with the %s root %s\n"
		fmt.Printf(format, getBlockSlot(block), "block", roots[index])
		fmt.Printf(format, getBlockSlot(block), "state", formatHex(block[stateRootOffset:][:chunkSize]))
		loggedRoots[roots[index]] = true
	}
}

func getBlockSlot(block []byte) int { return int(binary.LittleEndian.Uint64(block[slotOffset:])) }

// readNewFiles returns the contents of the files that match glob and are not yet in readPaths.
func readNewFiles(glob string, readPaths map[string]bool) (contents [][]byte) {
	paths, _ := filepath.Glob(glob)
	for _, path := range paths {
		if readPaths[path] {
			continue
		}
		if content, err := os.ReadFile(path); err == nil && len(content) >= stateRootOffset+chunkSize {
			contents, readPaths[path] = append(contents, content), true
		}
	}
	return contents
}

// extendsFinalizedChain tests whether block descends from the node's finalized checkpoint. A node refuses any
// other block, which says nothing about its validity.
func (node *observer) extendsFinalizedChain(block []byte) bool {
	finalized, err := node.api.fetchFinalizedCheckpoint()
	if err != nil || getBlockSlot(block) <= finalized.Epoch*slotsPerEpoch {
		return false
	}
	for root := formatHex(block[parentRootOffset:][:chunkSize]); finalized.Epoch > 0 && root != finalized.Root; {
		header, _, err := node.api.fetchHeader(root)
		if err != nil || header.Slot <= finalized.Epoch*slotsPerEpoch {
			return false
		}
		root = header.ParentRoot
	}
	return true
}

// logRejections logs the invalid blocks and the resulting states that the node has saved.
func (node *observer) logRejections(readPaths map[string]bool) {
	for _, state := range readNewFiles(node.rejectedStateGlob, readPaths) {
		logEvidence("state", node.stateCompressor.EncodeAll(state, nil))
	}
	for _, block := range readNewFiles(node.rejectedBlockGlob, readPaths) {
		if node.extendsFinalizedChain(block) {
			const format = "observer: the node saved as invalid the block of slot %d with the state root %s\n"
			fmt.Printf(format, getBlockSlot(block), formatHex(block[stateRootOffset:][:chunkSize]))
		}
	}
}

// logBlocks logs the node's blocks, its fork choice, and the states in which a bug of the node would first show.
func (node *observer) logBlocks() {
	loggedRoots, readPaths, startSlot := map[string]bool{}, map[string]bool{}, node.chain.getCurrentSlot()
	for {
		// The states come first, because the run ends once another node has accepted a rejected block.
		slot := node.chain.waitForSlot(20)
		node.logRejections(readPaths)
		head, root, err := node.api.fetchHeader("head")
		if err != nil {
			continue
		}
		if !loggedRoots[root] && head.Slot > 0 && node.hasValidator(head.ProposerIndex) {
			node.logState("head")
		} else if slot%slotsPerEpoch == 0 && head.Slot < slot && head.Slot >= slot-slotsPerEpoch {
			node.logState(slot)
		}
		first, firstError := node.api.fetchStore()
		node.chain.waitForSlot(25)
		second, err := node.api.fetchStore()
		// The plug-in relies on this: all blocks of this slot in the store are timely, and none of its votes count.
		isBeforeAttestations := node.chain.getCurrentSlot() == slot && time.Now().Before(node.chain.getSlotTime(slot, 30))
		node.logChain(root, loggedRoots)
		for _, entry := range first.Nodes {
			node.logChain(entry.Root, loggedRoots)
		}
		// A store that has not changed meanwhile is not in the middle of an update.
		if firstError == nil && err == nil && reflect.DeepEqual(first, second) && isBeforeAttestations {
			logEvidence("store", first.encodeContents(slot, startSlot))
		}
	}
}
