package core

import (
	"cmp"
	"slices"
)

// A validatorSet is the immutable set of one height (section 4).
type validatorSet struct {
	powers     []uint64 // by node index
	ranking    []uint8  // the members' node indexes
	totalPower uint64
	// floor(2T/3) and floor(T/3), because 3w and 2T can exceed 64 bits.
	quorumThreshold uint64
	thirdThreshold  uint64
}

// newValidatorSet returns the set whose members are ranking, with their powers taken from stakes.
func newValidatorSet(ranking []uint8, stakes []uint64) *validatorSet {
	s := &validatorSet{powers: make([]uint64, len(stakes)), ranking: ranking}
	for _, node := range ranking {
		s.powers[node] = stakes[node]
		s.totalPower += stakes[node]
	}
	s.quorumThreshold = s.totalPower/3*2 + s.totalPower%3*2/3
	s.thirdThreshold = s.totalPower / 3
	return s
}

// chooseValidators returns the set that stakes give, or nil if no node has stake.
func chooseValidators(g *genesis, stakes []uint64) *validatorSet {
	ranking := make([]uint8, 0, len(stakes))
	for node, stake := range stakes {
		if stake > 0 {
			ranking = append(ranking, uint8(node))
		}
	}
	if len(ranking) == 0 {
		return nil
	}
	slices.SortFunc(ranking, func(a, b uint8) int {
		if stakes[a] != stakes[b] {
			return cmp.Compare(stakes[b], stakes[a])
		}
		return compareAddresses(g.addresses[a], g.addresses[b])
	})
	return newValidatorSet(ranking[:min(len(ranking), g.maxValidators)], stakes)
}

func (s *validatorSet) isQuorum(power uint64) bool {
	return power > s.quorumThreshold
}

func (s *validatorSet) isThird(power uint64) bool {
	return power > s.thirdThreshold
}

func (s *validatorSet) selectProposer(seed, height uint64, round uint32) int {
	var input [12]byte
	storeU64(input[:], height)
	storeU32(input[8:], round)
	x := computeHash64(seed, input[:]) % s.totalPower
	node := 0
	for sum := s.powers[0]; sum <= x; sum += s.powers[node] {
		node++
	}
	return node
}

// appendValidators encodes the validators section.
func appendValidators(b []byte, s *validatorSet) []byte {
	b = appendVarint(b, uint64(len(s.ranking)))
	for _, node := range s.ranking {
		b = appendU64(append(b, node), s.powers[node])
	}
	return b
}

func (r *reader) readValidators(nodeCount int) *validatorSet {
	ranking := make([]uint8, r.readCount(1, nodeCount))
	powers := make([]uint64, nodeCount)
	for i := range ranking {
		node, power := r.readU8(), r.readU64()
		if int(node) >= nodeCount || power == 0 || powers[node] != 0 {
			r.fail()
			return nil
		}
		ranking[i], powers[node] = node, power
	}
	if _, ok := sumChecked(powers); !ok {
		r.fail()
	}
	return newValidatorSet(ranking, powers)
}
