package core

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// readVectors returns the fields of each record of a file in spec/vectors.
func readVectors(t *testing.T, name string) (records [][]string) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", "..", "spec", "vectors", name))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 0 && line[0] != '#' {
			records = append(records, fields)
		}
	}
	if len(records) == 0 {
		t.Fatalf("%s has no records", name)
	}
	return records
}

func parseHex(t *testing.T, field string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.TrimPrefix(field, "-"))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func parseU64(t *testing.T, field string) uint64 {
	t.Helper()
	value, err := strconv.ParseUint(field, 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func formatID(id hashID) string {
	return hex.EncodeToString(appendID(nil, id))
}

func formatWeights(weights []uint64) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(weights), "[]"), " ", ",")
}

func TestHashVectors(t *testing.T) {
	for _, v := range readVectors(t, "hash.txt") {
		assertEqual(t, "hash of "+v[1], formatID(computeHash(parseU64(t, v[0]), parseHex(t, v[1]))), v[2])
	}
}

func TestVarintVectors(t *testing.T) {
	for _, v := range readVectors(t, "varint.txt") {
		r, actual := reader{data: parseHex(t, v[0])}, "malformed"
		if value := r.readVarint(); r.isComplete() {
			actual = fmt.Sprint(value)
			assertEqual(t, "encoding of "+actual, hex.EncodeToString(appendVarint(nil, value)), v[0])
		}
		assertEqual(t, "value of "+v[0], actual, v[1])
	}
}

func TestSignatureVectors(t *testing.T) {
	for _, v := range readVectors(t, "signature.txt") {
		key, message := computeHash64(parseU64(t, v[0]), parseHex(t, v[1])), parseHex(t, v[3])
		signed, expected := message[:len(message)-8], loadU64(message[len(message)-8:])
		assertEqual(t, "key of "+v[1], key, parseU64(t, v[2]))
		assertEqual(t, "signature of "+v[3], computeHash64(key, signed), expected)
		if len(message) == voteSize {
			assertEqual(t, "vote signature of "+v[3], computeVoteSignature(key, (*vote)(message)), expected)
		}
	}
}

// isWellFormed combines the decoders as HandleMessage does.
func isWellFormed(message []byte) (ok bool) {
	if len(message) < headerSize || len(message) > MaxMessageSize {
		return false
	}
	switch messageType(message[0]) {
	case typeProposal:
		ok = new(proposal).decode(message)
	case typePrevote, typePrecommit:
		ok = len(message) == voteSize
	case typeTransaction:
		_, ok = decodeTransactionMessage(message)
	case typeStatus:
		ok = len(message) == headerSize
	case typeBlocks:
		_, ok = decodeBlocksMessage(message)
	}
	return ok
}

func TestEncodingVectors(t *testing.T) {
	decoders := map[string]func([]byte) bool{
		"transaction": new(transaction).decode,
		"block":       new(block).decode,
		"message":     isWellFormed,
	}
	for _, v := range readVectors(t, "encoding.txt") {
		assertEqual(t, v[0]+" "+v[3]+" decodes", decoders[v[0]](parseHex(t, v[1])), v[2] == "ok")
	}
}

func TestProposerVectors(t *testing.T) {
	for _, v := range readVectors(t, "proposer.txt") {
		var powers []uint64
		var members []uint8
		for i, field := range strings.Split(v[1], ",") {
			powers, members = append(powers, parseU64(t, field)), append(members, uint8(i))
		}
		proposer := newValidatorSet(members, powers).selectProposer(parseU64(t, v[0]), parseU64(t, v[2]), uint32(parseU64(t, v[3])))
		assertEqual(t, fmt.Sprint("proposer of ", v), fmt.Sprint(proposer), v[4])
	}
}

// TestChainVectors delivers each chain in BLOCKS messages, with and without a restart before each block.
func TestChainVectors(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		var (
			name           string
			encodedGenesis []byte
			host           *memoryHost
			n              *Node
		)
		for _, v := range readVectors(t, "chains.txt") {
			if v[0] == "genesis" {
				name, encodedGenesis, host = v[1], parseHex(t, v[2]), newMemoryHost()
				n = host.startNode(t, 0, encodedGenesis)
				assertEqual(t, name+" genesis", formatID(n.genesis.id)+" "+formatWeights(n.ledger.validators.powers), v[3]+" "+v[4])
				continue
			}
			if restarts {
				n = host.startNode(t, 0, encodedGenesis)
			}
			label := fmt.Sprintf("%s at height %d (restarts=%t)", name, n.height, restarts)
			message := appendBytes(append(appendHeader(nil, header{typeBlocks, 0, 0}), 1), parseHex(t, v[1]))
			host.finalized = nil
			n.HandleMessage(0, append(message, parseHex(t, v[2])...))
			if len(host.finalized) != 1 {
				t.Fatalf("%s: %d finalizations, expected 1", label, len(host.finalized))
			}
			f := host.finalized[0]
			assertEqual(t, label, fmt.Sprintf("%x %s %x", f.value, formatWeights(f.weights), f.detail), strings.Join(v[3:], " "))
		}
	}
}
