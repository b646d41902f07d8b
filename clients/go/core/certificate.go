package core

import (
	"math/bits"
	"slices"
)

// A nodeSet has one bit per node index.
type nodeSet uint64

func (s nodeSet) contains(node int) bool { return s>>(uint(node)%maxNodes)&1 != 0 }
func (s *nodeSet) add(node int)          { *s |= 1 << (uint(node) % maxNodes) }

// A certificate holds at most one supporting vote per signer, all for one subject.
type certificate struct {
	subject    voteSubject
	signers    nodeSet
	signatures [maxNodes]uint64 // by signer
}

// addVote adds v if it supports the subject (section 5) and its signer is new. validators is the
// set of the subject's height.
func (c *certificate) addVote(v *vote, keys []uint64, validators *validatorSet) bool {
	subject, signer := &c.subject, v.signer()
	if v.messageType() != subject.messageType || v.height() != subject.height ||
		v.round() != subject.round || v.blockID() != subject.blockID {
		return false
	}
	if signer >= len(keys) || validators.powers[signer] == 0 {
		return false
	}
	if c.signers.contains(signer) {
		return false
	}
	if v.signature() != computeVoteSignature(keys[signer], v) {
		return false
	}
	c.signers.add(signer)
	c.signatures[signer] = v.signature()
	return true
}

// collectSupport sets c to the entries of votes that support subject, and returns their power.
func (c *certificate) collectSupport(subject voteSubject, votes voteList, keys []uint64, validators *validatorSet) uint64 {
	c.subject, c.signers = subject, 0
	var power uint64
	for ; len(votes) >= voteSize; votes = votes[voteSize:] {
		if v := (*vote)(votes); c.addVote(v, keys, validators) {
			power += validators.powers[v.signer()]
		}
	}
	return power
}

// appendVotes appends the entries by ascending signer, without a count.
func (c *certificate) appendVotes(b []byte) []byte {
	offset, size := len(b), bits.OnesCount64(uint64(c.signers))*voteSize
	b = slices.Grow(b, size)[:offset+size]
	for signers := uint64(c.signers); signers != 0; signers &= signers - 1 {
		signer := bits.TrailingZeros64(signers)
		(*vote)(b[offset:]).encode(&c.subject, signer, c.signatures[signer])
		offset += voteSize
	}
	return b
}

func appendCertificate(b []byte, c *certificate) []byte {
	b = appendU32(b, c.subject.round)
	b = appendVarint(b, uint64(bits.OnesCount64(uint64(c.signers))))
	return c.appendVotes(b)
}
