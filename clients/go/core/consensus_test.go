package core

import (
	"bytes"
	"testing"
)

// A fixture drives node 7 of eight. Nodes 0 to 2 are a quorum, and node 7 almost never proposes.
type fixture struct {
	*Node
	t        testing.TB
	recorder *memoryHost
}

var fixtureGenesis = encodeGenesis(10, 8, []uint64{1000, 1000, 1000, 1, 1, 1, 1, 1}, account{address: "a", balance: 9})

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, recorder: newMemoryHost()}
	f.restartNode()
	f.HandleTimer(timerPause)
	return f
}

func (f *fixture) restartNode() {
	f.Node = f.recorder.startNode(f.t, 7, fixtureGenesis)
}

func (f *fixture) encodeVotes(voteType messageType, round uint32, blockID hashID, signers ...int) (votes voteList) {
	for _, signer := range signers {
		votes = append(votes, encodeVote(f.genesis, header{voteType, f.height, round}, signer, blockID)...)
	}
	return votes
}

func (f *fixture) deliverVotes(voteType messageType, round uint32, blockID hashID, signers ...int) {
	for votes := f.encodeVotes(voteType, round, blockID, signers...); len(votes) > 0; votes = votes[voteSize:] {
		f.HandleMessage(0, votes[:voteSize])
	}
}

func (f *fixture) encodeProposal(round, validRound uint32, justification voteList, block []byte) []byte {
	signer := f.selectProposer(round)
	b := append(appendHeader(nil, header{typeProposal, f.height, round}), byte(signer))
	b = appendBytes(appendVoteList(appendU32(b, validRound), justification), block)
	return appendU64(b, computeHash64(f.genesis.keys[signer], b))
}

func (f *fixture) encodeBlocksMessage(block []byte, signers ...int) []byte {
	b := appendBytes(append(appendHeader(nil, header{typeBlocks, 0, 0}), 1), block)
	return appendVoteList(appendU32(b, 0), f.encodeVotes(typePrecommit, 0, computeBlockID(block), signers...))
}

func (f *fixture) assertLastVote(voteType messageType, round uint32, blockID hashID) {
	f.t.Helper()
	actual, expected := f.recorder.sent[len(f.recorder.sent)-1].message, f.encodeVotes(voteType, round, blockID, f.index)
	if !bytes.Equal(actual, expected) {
		f.t.Fatalf("last message = %x, expected %x", actual, expected)
	}
}

func TestLockSurvivesRestartUntilLaterQuorum(t *testing.T) {
	f := newFixture(t)
	first, second := encodeNextBlock(f.ledger, nil), encodeNextBlock(f.ledger, nil, []byte("x"))
	firstID, secondID := computeBlockID(first), computeBlockID(second)
	f.HandleMessage(0, f.encodeProposal(0, noRound, nil, first))
	f.deliverVotes(typePrevote, 0, firstID, 0, 1, 2)
	f.assertLastVote(typePrecommit, 0, firstID)

	f.restartNode()
	assertEqual(t, "state", f.recorder.state, stateReport{1, 0, 3 + 4 + 12})
	f.deliverVotes(typePrevote, 1, nilID, 0, 1)
	f.HandleMessage(0, f.encodeProposal(1, noRound, nil, second))
	f.assertLastVote(typePrevote, 1, nilID)

	f.deliverVotes(typePrevote, 3, nilID, 0, 1)
	f.HandleMessage(0, f.encodeProposal(3, 2, f.encodeVotes(typePrevote, 2, secondID, 0, 1, 1), second))
	assertEqual(t, "step after a justification with a duplicate", f.step, stepPropose)
	f.HandleMessage(0, f.encodeProposal(3, 2, f.encodeVotes(typePrevote, 2, secondID, 0, 1, 2), second))
	f.assertLastVote(typePrevote, 3, secondID)
}

func TestDecisionWaitsForBlockAndCollectsLatePrecommits(t *testing.T) {
	f := newFixture(t)
	block := encodeNextBlock(f.ledger, nil)
	blockID := computeBlockID(block)
	f.deliverVotes(typePrecommit, 0, nilID, 3)
	f.deliverVotes(typePrecommit, 0, blockID, 0, 1, 2, 3)
	late := f.encodeVotes(typePrecommit, 0, blockID, 4)
	assertEqual(t, "height without the block", f.height, 1)
	f.HandleMessage(0, f.encodeProposal(2, noRound, nil, block))
	f.HandleMessage(0, late)
	assertEqual(t, "state", f.recorder.state, stateReport{2, 0, 0})
	assertEqual(t, "certificate signers", f.lastCertificate.signers, 0b10111)
}

func TestCatchUpRequiresDistinctSigners(t *testing.T) {
	f := newFixture(t)
	block := encodeNextBlock(f.ledger, nil)
	f.HandleMessage(1, f.encodeBlocksMessage(block, 0, 1, 1))
	assertEqual(t, "height after a duplicate signer", f.height, 1)
	f.HandleMessage(1, f.encodeBlocksMessage(block, 2, 1, 0))
	assertEqual(t, "height after a quorum", f.height, 2)
	assertEqual(t, "reply", string(f.recorder.sent[0].message), string(appendHeader(nil, header{typeStatus, 2, 0})))
}

// FuzzHandleInput checks that no message, transaction or frame payload causes a panic.
func FuzzHandleInput(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	transaction := encodeTransaction("a", 0, 1, maxU64, encodeStep(kindBond, "node03", 2), encodeStep(kindClose, "b", 0))
	block := encodeNextBlock(f.ledger, []int{0}, transaction)
	proposal := f.encodeProposal(1, 0, f.encodeVotes(typePrevote, 0, computeBlockID(block), 0, 1, 2), block)
	blocks := f.encodeBlocksMessage(block, 0, 1, 2)
	f.HandleMessage(0, blocks)
	for _, seed := range [][]byte{
		transaction, block, proposal, blocks, f.storage.commits[0], appendSnapshot(nil, f.ledger),
		append([]byte{recordMessage}, f.encodeVotes(typePrevote, maxRound, nilID, 7)...),
		appendHeader(nil, header{typeStatus, maxU64, noRound}),
	} {
		fuzzer.Add(seed)
	}
	fuzzer.Fuzz(func(t *testing.T, input []byte) {
		f := newFixture(t)
		f.HandleMessage(1, input)
		f.HandleSubmission(input)
		f.HandleMessage(1, f.encodeProposal(0, noRound, nil, input))
		f.HandleMessage(1, f.encodeBlocksMessage(input, 0, 1, 2))
		f.HandleMessage(1, f.encodeBlocksMessage(encodeNextBlock(f.ledger, nil, input), 0, 1, 2))
		for file := range FileCount {
			f.storage.appendFrame(file, append(f.storage.beginFrame(), input...))
		}
		f.restartNode()
		f.HandleTimer(timerPause)
		f.HandleMessage(1, f.encodeBlocksMessage(encodeNextBlock(f.ledger, []int{0, 1}), 0, 1, 2))
	})
}
