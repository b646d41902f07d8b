package core

const maxBufferedMessages = 512

// A messageBuffer holds the verified proposals and votes of the next height, in arrival order.
type messageBuffer struct {
	count int
	data  []byte // each message as bytes(..)
}

// receiveVote implements checks 1 to 3 of section 8.3 for a vote.
func (n *Node) receiveVote(peer int, v *vote) {
	keys, signer := n.genesis.keys, v.signer()
	if v.round() > maxRound || signer >= len(keys) || v.signature() != computeVoteSignature(keys[signer], v) {
		return
	}
	switch height := v.height(); {
	case height == n.height:
		n.storeVote(v)
	case height > n.height:
		n.receiveFutureMessage(peer, height, v[:])
	case n.step == stepPause:
		n.lastCertificate.addVote(v, keys, n.ledger.lastValidators)
	}
}

// receiveProposal implements checks 1 to 3 of section 8.3 for a proposal.
func (n *Node) receiveProposal(peer int, message []byte) {
	var p proposal
	if !p.decode(message) || p.height < n.height {
		return
	}
	keys := n.genesis.keys
	if p.round > maxRound || p.signer >= len(keys) ||
		p.signature != computeHash64(keys[p.signer], message[:len(message)-8]) {
		return
	}
	if p.height > n.height {
		n.receiveFutureMessage(peer, p.height, message)
		return
	}
	n.storeProposal(&p)
}

// receiveFutureMessage implements check 2.
func (n *Node) receiveFutureMessage(peer int, height uint64, message []byte) {
	n.aheadPeer = peer
	if !n.timerRunning[timerCatchUp] {
		n.startTimer(timerCatchUp)
	}
	if height == n.height+1 && n.buffer.count < maxBufferedMessages {
		n.buffer.count++
		n.buffer.data = appendBytes(n.buffer.data, message)
	}
}

func (n *Node) drainBuffer() {
	for r := (reader{data: n.buffer.data}); r.hasMore(); {
		n.storeMessage(r.readBytes(0, MaxMessageSize))
	}
	n.buffer.count, n.buffer.data = 0, n.buffer.data[:0]
}

// storeMessage takes a verified proposal or vote of the current height through checks 4 to 6.
func (n *Node) storeMessage(message []byte) {
	if messageType(message[0]) != typeProposal {
		n.storeVote((*vote)(message))
		return
	}
	var p proposal
	if p.decode(message) {
		n.storeProposal(&p)
	}
}

// storeVote implements checks 4 and 5.
func (n *Node) storeVote(v *vote) {
	if n.ledger.validators.powers[v.signer()] > 0 {
		n.store.addVote(v, n.ledger.validators)
	}
}

// storeProposal implements check 6, which includes check 4 because a proposer has power.
func (n *Node) storeProposal(p *proposal) {
	if p.signer != n.selectProposer(p.round) {
		return
	}
	b := block{id: computeBlockID(p.block)}
	if p.validRound != noRound && !n.isJustified(p, b.id) {
		return
	}
	r := n.store.getRound(p.round)
	if r.proposalCount == maxProposalsPerRound {
		return
	}
	for i := range r.proposalCount {
		if r.proposals[i].blockID == b.id {
			return
		}
	}
	isValid := b.decode(p.block) && n.ledger.isValidBlock(&b)
	r.proposals[r.proposalCount] = storedProposal{blockID: b.id, validRound: p.validRound, isValid: isValid}
	r.proposalCount++
	if isValid {
		n.store.addKnownBlock(&b)
	}
}

func (n *Node) isJustified(p *proposal, blockID hashID) bool {
	if p.validRound >= p.round {
		return false
	}
	var support certificate
	validators := n.ledger.validators
	subject := voteSubject{header{typePrevote, n.height, p.validRound}, blockID}
	return validators.isQuorum(support.collectSupport(subject, p.justification, n.genesis.keys, validators))
}

func (n *Node) receiveTransaction(message []byte) {
	if encoded, ok := decodeTransactionMessage(message); ok {
		n.mempool.admitTransaction(encoded, n.ledger)
	}
}
