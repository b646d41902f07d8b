package core

// applyRules applies the first rule of section 8.4 that holds, until none does or the step is PAUSE.
func (n *Node) applyRules() {
	for n.step != stepPause {
		// Starting or resuming a round creates its store.
		validators, r := n.ledger.validators, n.store.rounds[n.round]
		switch {
		// 1. Decide.
		case n.store.decideRound != noRound:
			n.decideBlock(n.store.decideRound)
		// 2. Skip.
		case n.store.skipRound > n.round:
			n.startRound(n.store.skipRound)
		// 3. Prevote.
		case n.step == stepPropose && r.proposalCount > 0:
			n.castPrevote(n.choosePrevote(&r.proposals[0]))
		// 4. Lock.
		case n.step >= stepPrevote && r.prevotes.quorumBlock != nil && n.validRound != n.round:
			n.lockBlock(&r.prevotes)
		// 5. Nil.
		case n.step == stepPrevote && r.prevotes.hasQuorum && r.prevotes.quorumID == nilID:
			n.castPrecommit(nilID)
		// 6. Prevote timer.
		case n.step == stepPrevote && !n.prevoteTimerStarted && validators.isQuorum(r.prevotes.power):
			n.prevoteTimerStarted = true
			n.startTimer(timerPrevote)
		// 7. Precommit timer.
		case !n.precommitTimerStarted && validators.isQuorum(r.precommits.power):
			n.precommitTimerStarted = true
			n.startTimer(timerPrecommit)
		default:
			return
		}
	}
}

func (n *Node) decideBlock(round uint32) {
	precommits := &n.store.rounds[round].precommits
	var c certificate
	precommits.buildCertificate(&c, header{typePrecommit, n.height, round})
	n.finalizeBlock(precommits.quorumBlock, &c)
}

func (n *Node) choosePrevote(p *storedProposal) hashID {
	if !p.isValid {
		return nilID
	}
	if n.lockedRound == noRound || n.lockedID == p.blockID {
		return p.blockID
	}
	if p.validRound != noRound && p.validRound >= n.lockedRound {
		return p.blockID
	}
	return nilID
}

func (n *Node) lockBlock(prevotes *voteSet) {
	b := prevotes.quorumBlock
	var justification certificate
	prevotes.buildCertificate(&justification, header{typePrevote, n.height, n.round})
	n.validRound, n.validBlock = n.round, b.encoded
	n.validJustification = justification.appendVotes(n.validJustification[:0])
	if n.step != stepPrevote {
		return
	}
	n.lockedRound, n.lockedID = n.round, b.id
	if n.hasPower() {
		// Publishing the precommit syncs this record.
		n.storage.logLock(n.height, n.round, n.validJustification, b.encoded)
	}
	n.castPrecommit(b.id)
}

func (n *Node) startRound(round uint32) {
	n.round, n.step = round, stepPropose
	n.prevoteTimerStarted, n.precommitTimerStarted = false, false
	n.store.getRound(round)
	n.cancelTimer(timerPrevote)
	n.cancelTimer(timerPrecommit)
	n.startTimer(timerPropose)
	n.startTimer(timerResend)
	if n.selectProposer(round) != n.index {
		return
	}
	if n.validRound != noRound {
		n.publishProposal(n.validRound, n.validJustification, n.validBlock)
	} else {
		n.publishProposal(noRound, nil, n.buildBlock())
	}
}

func (n *Node) castPrevote(blockID hashID) {
	n.step = stepPrevote
	n.cancelTimer(timerPropose)
	n.publishVote(typePrevote, blockID)
}

func (n *Node) castPrecommit(blockID hashID) {
	n.step = stepPrecommit
	n.cancelTimer(timerPrevote)
	n.publishVote(typePrecommit, blockID)
}

func (n *Node) finalizeBlock(b *block, c *certificate) {
	n.storage.appendCommit(b.encoded, c)
	n.ledger.executeBlock(b)
	n.reportFinalized()
	n.mempool.removeFinalized(b)
	n.storage.truncateLog()
	n.storage.writeSnapshotIfDue(n.ledger)

	n.lastCertificate = *c
	n.enterNextHeight()
	for timer := range TimerCount {
		n.cancelTimer(timer)
	}
	n.startTimer(timerPause)
	n.drainBuffer()
}

// enterNextHeight resets the consensus state for the height after the ledger's last block.
func (n *Node) enterNextHeight() {
	n.height, n.round, n.step = n.ledger.lastHeight+1, 0, stepPause
	n.lockedRound, n.lockedID = noRound, nilID
	n.validRound, n.validBlock = noRound, nil
	n.published = n.published[:0]
	n.store.reset()
}

func (n *Node) selectProposer(round uint32) int {
	return n.ledger.validators.selectProposer(n.genesis.proposerSeed, n.height, round)
}

func (n *Node) hasPower() bool {
	return n.ledger.validators.powers[n.index] > 0
}

// buildBlock returns a new block, which is valid until the next height.
func (n *Node) buildBlock() []byte {
	l := n.ledger
	now := uint64(max(n.host.ReadWallClock(), 0))
	b := appendID(appendU64(n.scratch[:0], n.height), l.lastID)
	b = appendU64(b, min(max(now, l.lastTimestamp+1), l.lastTimestamp+maxTimestampIncrease))
	b = appendBytes(b, n.genesis.addresses[n.index])
	b = appendCertificate(b, &n.lastCertificate)
	n.scratch = n.mempool.appendTransactions(b)
	return n.store.retainBytes(n.scratch)
}

func (n *Node) publishProposal(validRound uint32, justification voteList, block []byte) {
	b := append(appendHeader(n.scratch[:0], header{typeProposal, n.height, n.round}), byte(n.index))
	b = appendVoteList(appendU32(b, validRound), justification)
	n.publishMessage(appendBytes(b, block))
}

func (n *Node) publishVote(voteType messageType, blockID hashID) {
	b := append(appendHeader(n.scratch[:0], header{voteType, n.height, n.round}), byte(n.index))
	n.publishMessage(appendID(b, blockID))
}

// publishMessage implements publish of section 8.1.
func (n *Node) publishMessage(unsigned []byte) {
	if !n.hasPower() {
		return
	}
	n.scratch = appendU64(unsigned, computeHash64(n.genesis.keys[n.index], unsigned))
	message := n.store.retainBytes(n.scratch)
	n.storage.logMessage(message)
	n.host.SyncFile(fileLog)
	n.host.SendMessage(Broadcast, message)
	n.published = append(n.published, message)
	n.storeMessage(message)
}

func (n *Node) resendPublished() {
	for _, message := range n.published {
		r := reader{data: message}
		h := r.readHeader()
		if h.round == n.round || h.round+1 == n.round && h.messageType != typeProposal {
			n.host.SendMessage(Broadcast, message)
		}
	}
}
