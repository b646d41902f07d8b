package core

import (
	"bytes"
	"fmt"
	"testing"
)

const testTimestamp = 1_000_000

func formatNodeAddress(index int) string {
	return fmt.Sprintf("node%02d", index)
}

func encodeGenesis(blockReward uint64, maxValidators int, stakes []uint64, accounts ...account) []byte {
	b := appendU64(appendU64(appendU64(nil, 7), 11), testTimestamp)
	b = appendVarint(appendVarint(b, blockReward), uint64(maxValidators))
	b = appendVarint(b, uint64(len(stakes)))
	for i, stake := range stakes {
		b = appendU64(appendBytes(b, formatNodeAddress(i)), stake)
	}
	b = appendVarint(b, uint64(len(accounts)))
	for _, a := range accounts {
		b = appendU64(appendU64(appendBytes(b, a.address), a.balance), a.nonce)
	}
	return b
}

func encodeStep(kind stepKind, address string, amount uint64) []byte {
	b := []byte{byte(kind)}
	if kind != kindUnbond {
		b = appendBytes(b, address)
	}
	if kind != kindClose {
		b = appendVarint(b, amount)
	}
	return b
}

func encodeTransaction(sender string, nonce, fee, expiry uint64, steps ...[]byte) []byte {
	b := appendU64(appendVarint(appendVarint(appendBytes(nil, sender), nonce), fee), expiry)
	return append(append(b, 0, byte(len(steps))), bytes.Join(steps, nil)...)
}

func encodeVote(g *genesis, h header, signer int, blockID hashID) []byte {
	b := appendID(append(appendHeader(nil, h), byte(signer)), blockID)
	return appendU64(b, computeHash64(g.keys[signer], b))
}

// encodeNextBlock returns a valid block by node 0, with precommits of parentSigners for its parent.
func encodeNextBlock(l *ledger, parentSigners []int, transactions ...[]byte) []byte {
	b := appendU64(appendID(appendU64(nil, l.lastHeight+1), l.lastID), l.lastTimestamp+1)
	b = append(appendU32(appendBytes(b, formatNodeAddress(0)), 0), byte(len(parentSigners)))
	for _, signer := range parentSigners {
		b = append(b, encodeVote(l.genesis, header{typePrecommit, l.lastHeight, 0}, signer, l.lastID)...)
	}
	b = append(b, byte(len(transactions)))
	for _, encoded := range transactions {
		b = appendBytes(b, encoded)
	}
	return b
}

func assertEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

type sentMessage struct {
	destination int
	message     []byte
}

type finalization struct {
	height  uint64
	value   []byte
	weights []uint64
	detail  []byte
}

// A memoryHost records outputs. After outputBudget outputs it discards the rest, as a crash does.
type memoryHost struct {
	now          int64
	outputBudget int // negative for no limit
	sent         []sentMessage
	finalized    []finalization
	state        stateReport
	deadlines    [TimerCount]int64 // 0 when not running
	files        [FileCount][]byte
	syncedFiles  [FileCount][]byte
}

func newMemoryHost() *memoryHost {
	return &memoryHost{now: testTimestamp, outputBudget: -1}
}

func (h *memoryHost) acceptOutput() bool {
	if h.outputBudget == 0 {
		return false
	}
	h.outputBudget--
	return true
}

func (h *memoryHost) SendMessage(destination int, message []byte) {
	if h.acceptOutput() {
		h.sent = append(h.sent, sentMessage{destination, bytes.Clone(message)})
	}
}

func (h *memoryHost) SetTimer(timer Timer, delayMillis uint64) {
	// Removing the jitter makes the tests deterministic.
	h.deadlines[timer] = h.now + int64(computeDuration(timer, h.state.round))
}

func (h *memoryHost) CancelTimer(timer Timer) { h.deadlines[timer] = 0 }

func (h *memoryHost) WriteFile(file File, offset uint64, data []byte) {
	if h.acceptOutput() {
		if offset != uint64(len(h.files[file])) {
			panic(fmt.Sprintf("write to file %d at offset %d, expected %d", file, offset, len(h.files[file])))
		}
		h.files[file] = append(h.files[file], data...)
	}
}

func (h *memoryHost) TruncateFile(file File, length uint64) {
	if h.acceptOutput() {
		h.files[file] = bytes.Clone(h.files[file][:length])
	}
}

func (h *memoryHost) SyncFile(file File) {
	if h.acceptOutput() {
		h.syncedFiles[file] = h.files[file]
	}
}

func (h *memoryHost) ReportFinalized(height uint64, value []byte, weights []uint64, detail []byte) {
	if h.acceptOutput() {
		h.finalized = append(h.finalized, finalization{height, bytes.Clone(value), weights, bytes.Clone(detail)})
	}
}

func (h *memoryHost) ReportState(height uint64, round, code uint32) {
	h.state = stateReport{height, round, code}
}

func (h *memoryHost) ReadWallClock() int64 { return h.now }

// startNode starts a node on a copy of the host's files.
func (h *memoryHost) startNode(t testing.TB, index int, encodedGenesis []byte) *Node {
	t.Helper()
	h.outputBudget, h.deadlines = -1, [TimerCount]int64{}
	var files [FileCount][]byte
	for file := range files {
		files[file] = bytes.Clone(h.files[file])
	}
	n, err := StartNode(h, index, encodedGenesis, files)
	if err != nil {
		t.Fatal(err)
	}
	return n
}
