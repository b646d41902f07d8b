package core

import (
	"errors"
	"math"
)

const (
	maxNodes           = 64
	maxGenesisAccounts = 1024
	maxAddressSize     = 32
)

// genesis holds the parameters and the initial state of a chain (section 3).
type genesis struct {
	id            hashID
	chainID       uint64
	proposerSeed  uint64
	timestamp     uint64
	blockReward   uint64
	maxValidators int
	addresses     []string // by node index, as are keys and stakes
	keys          []uint64
	stakes        []uint64
	accounts      []account
}

func decodeGenesis(data []byte) (*genesis, error) {
	r := reader{data: data}
	g := &genesis{
		id:            computeHash(0, data),
		chainID:       r.readU64(),
		proposerSeed:  r.readU64(),
		timestamp:     r.readU64(),
		blockReward:   r.readVarint(),
		maxValidators: r.readCount(1, maxNodes),
	}
	nodeCount := r.readCount(1, maxNodes)
	g.addresses = make([]string, nodeCount)
	g.keys = make([]uint64, nodeCount)
	g.stakes = make([]uint64, nodeCount)
	for i := range nodeCount {
		address := r.readAddress()
		g.addresses[i], g.keys[i], g.stakes[i] = string(address), computeHash64(g.chainID, address), r.readU64()
	}
	g.accounts = r.readAccounts(maxGenesisAccounts)
	if !r.isComplete() {
		return nil, errors.New("genesis is malformed")
	}
	if total, ok := sumChecked(g.stakes); !ok || total == 0 {
		return nil, errors.New("genesis stakes must sum to between 1 and 2^64 - 1")
	}
	return g, nil
}

// findNode returns the index of the node with that address, or -1.
func (g *genesis) findNode(address []byte) int {
	key := computeHash64(g.chainID, address)
	for i, nodeKey := range g.keys {
		if nodeKey == key && g.addresses[i] == string(address) {
			return i
		}
	}
	return -1
}

// sumChecked returns the sum of values, or false if it exceeds 64 bits.
func sumChecked(values []uint64) (uint64, bool) {
	var sum uint64
	for _, value := range values {
		if value > math.MaxUint64-sum {
			return 0, false
		}
		sum += value
	}
	return sum, true
}
