package main

import (
	"slices"
	"strconv"

	"github.com/cometbft/cometbft/internal/consensus"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

// Malachite ignores votes more than 10 rounds ahead.
const maxRoundSkip = 8

func (n *node) handleMessage(peer uint16, data []byte) {
	head, isValid := decodeHeader(data)
	switch {
	case !isValid:
	case head.kind == typeStatus:
		n.handleStatus(peer, head)
	case n.isFinished():
	case head.kind == typeBlocks:
		n.handleBlocks(peer, head.height, data[headerSize:])
	case head.height == n.height+1 && len(n.futureMessages) < maxBufferedCount:
		n.futureMessages = append(n.futureMessages, peerMessage{peer, data})
	case head.height != n.height:
	case head.kind == typeProposal:
		n.handleProposal(peer, head, data)
	case head.kind == typeVotes:
		n.handleVotes(peer, data[headerSize:])
	case len(data) == voteSize:
		n.handleVotes(peer, data)
	}
}

func (n *node) handleVotes(peer uint16, data []byte) {
	for encoded := range slices.Chunk(data, voteSize) {
		vote, isValid := decodeVote(encoded)
		if !isValid || vote.height != n.height || n.hasVote[vote] {
			continue
		}
		n.deliverMessage(peer, &consensus.VoteMessage{Vote: &types.Vote{
			Type: getVoteType(vote.kind), Height: vote.height, Round: vote.round,
			BlockID: n.getBlockID(vote.value), Timestamp: getVoteTime(vote.height),
			ValidatorAddress: getAddress(vote.signer), ValidatorIndex: n.validatorIndexes[vote.signer],
			Signature: expandSignature(vote.signature),
		}})
	}
}

func (n *node) handleProposal(peer uint16, head header, data []byte) {
	proposal, justification, isValid := decodeProposal(head, data)
	if !isValid {
		return
	}
	if block := n.getBlock(proposal.value); !slices.Contains(n.receivedBlocks, block) {
		n.receivedBlocks = append(n.receivedBlocks, block)
	}
	if proposal.validRound >= 0 && len(justification) > 0 {
		claimHeader := header{typePrevote, byte(peer), proposal.validRound, head.height}
		claim := signedMessage{header: claimHeader, value: proposal.value}
		n.wal.file.appendFrame([]byte{frameClaim}, claim.appendTo(nil, nil))
		n.applyClaim(claim)
		n.handleVotes(peer, justification)
	}
	if head.height != n.height {
		return
	}
	if head.round > n.stepper.Round && len(n.futureProposals) < maxBufferedCount {
		n.futureProposals = append(n.futureProposals, peerProposal{peer, proposal})
	}
	n.deliverProposal(peer, proposal)
}

// applyClaim does what a VoteSetMaj23Message does: CometBFT then counts a vote for
// claim.value even if it has another vote of the same validator.
func (n *node) applyClaim(claim signedMessage) {
	// CometBFT takes one claim per peer and round, and its reactor would hear a true one from every peer.
	// Here only proposers claim, so each value has its own peer, or a false claim would block the true one.
	peer := p2p.ID(strconv.FormatUint(uint64(claim.value), 16))
	_ = n.stepper.Votes.SetPeerMaj23(claim.round, types.PrevoteType, peer, n.getBlockID(claim.value))
}

func (n *node) deliverProposal(peer uint16, proposal signedMessage) {
	block := n.getBlock(proposal.value)
	converted := types.NewProposal(proposal.height, proposal.round, proposal.validRound, block.id, block.block.Time)
	converted.Signature = expandSignature(proposal.signature)
	n.deliverMessage(peer, &consensus.ProposalMessage{Proposal: converted})
}

func (n *node) convertVote(vote *types.Vote) signedMessage {
	return signedMessage{
		header:    header{getVoteKind(vote.Type), n.nodeIndexes[vote.ValidatorIndex], vote.Round, vote.Height},
		value:     n.store.getValue(vote.BlockID.Hash),
		signature: littleEndian.Uint64(vote.Signature),
	}
}

// publishMessage hands the node's own message back to CometBFT, which logs it, and then sends it.
func (n *node) publishMessage(message consensus.Message) {
	// A late precommit would change the commit that createBlock reproduces after a restart.
	if n.stepper.Height == n.height {
		n.stepper.Deliver(message, "")
	}
	switch message := message.(type) {
	case *consensus.VoteMessage:
		emitRecord(kindSend, allNodes, n.convertVote(message.Vote).appendTo(nil, nil))
	case *consensus.ProposalMessage:
		proposal := message.Proposal
		head := header{typeProposal, n.index, proposal.Round, proposal.Height}
		content, signature := n.store.getValue(proposal.BlockID.Hash), littleEndian.Uint64(proposal.Signature)
		justification := n.appendVotes(nil, func(vote signedMessage) bool {
			return vote.kind == typePrevote && vote.round == proposal.POLRound && vote.value == content
		})
		n.ownProposal = signedMessage{head, content, proposal.POLRound, signature}.appendTo(nil, justification)
		emitRecord(kindSend, allNodes, n.ownProposal)
	}
}

func (n *node) appendVotes(data []byte, isSelected func(signedMessage) bool) []byte {
	for _, vote := range n.votes {
		if isSelected(vote) {
			data = vote.appendTo(data, nil)
		}
	}
	return data
}

// sendGossip repeats the node's messages of its round, and asks for what it is missing.
func (n *node) sendGossip() {
	emitRecord(kindSetTimer, gossipTimer, nil, gossipIntervalMs)
	if head, isPresent := decodeHeader(n.ownProposal); isPresent && head.round == n.stepper.Round {
		emitRecord(kindSend, allNodes, n.ownProposal)
	}
	for _, vote := range n.votes {
		if vote.signer == n.index && vote.round == n.stepper.Round {
			emitRecord(kindSend, allNodes, vote.appendTo(nil, nil))
		}
	}
	n.sendStatus(allNodes)
}

func (n *node) sendStatus(receiver uint16) {
	emitRecord(kindSend, receiver, header{typeStatus, n.index, n.stepper.Round, n.height}.appendTo(nil))
}

func (n *node) handleStatus(peer uint16, status header) {
	if status.height < n.height {
		n.workCount += maxCommitCount
		reply := header{typeBlocks, n.index, 0, status.height}.appendTo(nil)
		for _, frame := range n.store.frames[status.height-1 : min(n.height-1, status.height-1+maxCommitCount)] {
			reply = n.convertDecision(decodeDecision(frame)).appendTo(reply)
		}
		emitRecord(kindSend, peer, reply)
	} else if status.height == n.height && status.round < n.stepper.Round {
		round := min(n.stepper.Round, status.round+maxRoundSkip)
		reply := n.appendVotes(header{typeVotes, n.index, round, n.height}.appendTo(nil), func(vote signedMessage) bool {
			return vote.round == round || vote.round == round-1
		})
		emitRecord(kindSend, peer, reply)
	}
}

func (n *node) convertDecision(entry decision) commit {
	result := commit{round: entry.commit.Round, value: entry.value}
	for position, signature := range entry.commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			head := header{typePrecommit, n.nodeIndexes[position], result.round, entry.commit.Height}
			vote := signedMessage{header: head, value: entry.value, signature: littleEndian.Uint64(signature.Signature)}
			result.votes = vote.appendTo(result.votes, nil)
		}
	}
	return result
}

func (n *node) handleBlocks(peer uint16, firstHeight int64, data []byte) {
	previousHeight := n.height
	for height := firstHeight; height < firstHeight+maxCommitCount && !n.isFinished(); height++ {
		entry, rest, isValid := decodeCommit(data)
		if !isValid || height > n.height || (height == n.height && !n.applyCommit(entry)) {
			break
		}
		data = rest
	}
	if n.height > previousHeight && !n.isFinished() {
		n.sendStatus(peer)
	}
}

// applyCommit verifies, saves and applies a block as the block sync reactor does.
func (n *node) applyCommit(entry commit) bool {
	n.workCount += len(n.nodeIndexes)
	state, block := n.stepper.GetState(), n.getBlock(entry.value)
	signatures := slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, len(n.nodeIndexes))
	for vote := range slices.Chunk(entry.votes, voteSize) {
		signer := vote[headerSize-1]
		position := int(n.validatorIndexes[signer])
		if position >= len(signatures) {
			return false
		}
		signatures[position] = types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: getAddress(signer), Timestamp: getVoteTime(n.height),
			Signature: expandSignature(littleEndian.Uint64(vote[unsignedVoteSize:])),
		}
	}
	seenCommit := &types.Commit{Height: n.height, Round: entry.round, BlockID: block.id, Signatures: signatures}
	if state.Validators.VerifyCommit(chainID, block.id, n.height, seenCommit) != nil ||
		n.executor.ValidateBlock(state, block.block) != nil {
		return false
	}
	n.store.SaveBlock(block.block, nil, seenCommit)
	n.wal.reset(n.height)
	state, err := n.executor.ApplyVerifiedBlock(state, block.id, block.block, n.height)
	panicOnError(err)
	n.stepper.SwitchToState(state)
	n.processPending()
	return true
}
