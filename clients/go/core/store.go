package core

const (
	maxProposalsPerRound = 4
	maxArenaChunkSize    = 256 << 10
)

// A tally sums the votes of one type and round for one block id.
type tally struct {
	blockID hashID
	signers nodeSet
	power   uint64
}

// A voteSet stores the votes of one type and round.
type voteSet struct {
	signers    nodeSet
	power      uint64 // for any values
	tallies    []tally
	signatures [maxNodes]uint64 // by signer

	// Each signer counts once, so at most one id has a quorum.
	hasQuorum   bool
	quorumID    hashID
	quorumBlock *block // nil until quorumID is known
}

func (s *voteSet) reset() {
	s.signers, s.power, s.tallies = 0, 0, s.tallies[:0]
	s.hasQuorum, s.quorumBlock = false, nil
}

// findTally returns the tally of blockID, created if necessary.
func (s *voteSet) findTally(blockID hashID) *tally {
	for i := range s.tallies {
		if s.tallies[i].blockID == blockID {
			return &s.tallies[i]
		}
	}
	s.tallies = append(s.tallies, tally{blockID: blockID})
	return &s.tallies[len(s.tallies)-1]
}

// buildCertificate sets c to all the stored votes for the id that has a quorum.
func (s *voteSet) buildCertificate(c *certificate, h header) {
	c.subject = voteSubject{h, s.quorumID}
	c.signers = s.findTally(s.quorumID).signers
	c.signatures = s.signatures
}

type storedProposal struct {
	blockID    hashID
	validRound uint32
	isValid    bool
}

type roundStore struct {
	prevotes      voteSet
	precommits    voteSet
	voterPower    uint64 // of the distinct signers of either type
	proposalCount int
	proposals     [maxProposalsPerRound]storedProposal
}

// A messageStore holds the proposals and votes of the current height. It updates the conditions of
// the rules as messages arrive, so that no rule scans it. Its memory is reused between heights.
type messageStore struct {
	rounds      []*roundStore // by round; nil until first used
	knownBlocks []*block
	decideRound uint32 // the lowest with a quorum of precommits for a known block, or noRound
	skipRound   uint32 // the highest whose voters have a third, or 0
	arena       []byte
}

func (s *messageStore) reset() {
	for _, r := range s.rounds {
		if r != nil {
			r.prevotes.reset()
			r.precommits.reset()
			r.voterPower, r.proposalCount = 0, 0
		}
	}
	clear(s.knownBlocks)
	s.knownBlocks = s.knownBlocks[:0]
	s.decideRound, s.skipRound = noRound, 0
	s.arena = s.arena[:0]
}

// retainBytes returns a copy of data that is valid until the next reset.
func (s *messageStore) retainBytes(data []byte) []byte {
	if len(data) > cap(s.arena)-len(s.arena) {
		s.arena = make([]byte, 0, min(2*(cap(s.arena)+len(data)), maxArenaChunkSize))
	}
	start := len(s.arena)
	s.arena = append(s.arena, data...)
	return s.arena[start:]
}

// getRound returns the store of round, which is at most maxRound.
func (s *messageStore) getRound(round uint32) *roundStore {
	for int(round) >= len(s.rounds) {
		s.rounds = append(s.rounds, nil)
	}
	if s.rounds[round] == nil {
		s.rounds[round] = new(roundStore)
	}
	return s.rounds[round]
}

// addVote implements check 5 of section 8.3.
func (s *messageStore) addVote(v *vote, validators *validatorSet) {
	round, signer := v.round(), v.signer()
	r, power := s.getRound(round), validators.powers[signer]
	votes, otherVotes := &r.prevotes, &r.precommits
	if v.messageType() == typePrecommit {
		votes, otherVotes = otherVotes, votes
	}
	if votes.signers.contains(signer) {
		return
	}
	votes.signers.add(signer)
	votes.power += power
	votes.signatures[signer] = v.signature()

	if !otherVotes.signers.contains(signer) {
		r.voterPower += power
		if round > s.skipRound && validators.isThird(r.voterPower) {
			s.skipRound = round
		}
	}

	t := votes.findTally(v.blockID())
	t.signers.add(signer)
	t.power += power
	if !votes.hasQuorum && validators.isQuorum(t.power) {
		votes.hasQuorum, votes.quorumID = true, t.blockID
		if b := s.findKnownBlock(t.blockID); b != nil {
			s.matchQuorums(round, b)
		}
	}
}

func (s *messageStore) findKnownBlock(id hashID) *block {
	for _, b := range s.knownBlocks {
		if b.id == id {
			return b
		}
	}
	return nil
}

// addKnownBlock copies the valid block b, unless its id is known already.
func (s *messageStore) addKnownBlock(b *block) {
	if s.findKnownBlock(b.id) != nil {
		return
	}
	known := &block{id: b.id}
	known.decode(s.retainBytes(b.encoded))
	s.knownBlocks = append(s.knownBlocks, known)
	for round, r := range s.rounds {
		if r != nil {
			s.matchQuorums(uint32(round), known)
		}
	}
}

// matchQuorums links the known block b to the quorums that round has for it.
func (s *messageStore) matchQuorums(round uint32, b *block) {
	r := s.rounds[round]
	if r.prevotes.hasQuorum && r.prevotes.quorumID == b.id {
		r.prevotes.quorumBlock = b
	}
	if r.precommits.hasQuorum && r.precommits.quorumID == b.id {
		r.precommits.quorumBlock = b
		s.decideRound = min(s.decideRound, round)
	}
}
