package core

import "errors"

type step uint32

const (
	stepPause step = iota
	stepPropose
	stepPrevote
	stepPrecommit
)

type stateReport struct {
	height      uint64
	round, code uint32
}

// A Node is one participant. It is not safe for concurrent use, and its Handle methods do not
// retain their arguments.
type Node struct {
	host    Host
	index   int
	genesis *genesis
	ledger  *ledger
	mempool mempool
	storage storage

	// The state of section 8.1.
	height             uint64
	round              uint32
	step               step
	lockedRound        uint32
	lockedID           hashID
	validRound         uint32
	validBlock         []byte
	validJustification voteList
	store              messageStore
	buffer             messageBuffer
	lastCertificate    certificate

	prevoteTimerStarted   bool     // rule 6 has run in this round
	precommitTimerStarted bool     // rule 7 has run in this round
	published             [][]byte // at this height, in order
	timerRunning          [TimerCount]bool
	aheadPeer             int
	lastReport            stateReport

	scratch []byte // the outgoing message under construction
}

// StartNode starts the node with that index from the contents of its files, which are empty on the
// first start. It takes ownership of files.
func StartNode(host Host, index int, encodedGenesis []byte, files [FileCount][]byte) (*Node, error) {
	g, err := decodeGenesis(encodedGenesis)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= len(g.keys) {
		return nil, errors.New("index is not a node index of the genesis")
	}
	n := &Node{host: host, index: index, genesis: g, storage: storage{host: host}}
	n.allocateBuffers()
	n.recoverState(files)
	n.reportState()
	return n, nil
}

// allocateBuffers sizes the reused buffers for a typical height. Growing them from empty would
// touch a page of every allocator size class on the way, which dominates a short-lived node's cost.
func (n *Node) allocateBuffers() {
	const size = 8 << 10
	n.scratch = make([]byte, 0, size)
	n.storage.frame = make([]byte, 0, size)
	n.store.arena = make([]byte, 0, size)
	n.buffer.data = make([]byte, 0, size)
	n.validJustification = make([]byte, 0, size)
}

// CountNodes returns the number of nodes in encodedGenesis.
func CountNodes(encodedGenesis []byte) (int, error) {
	g, err := decodeGenesis(encodedGenesis)
	if err != nil {
		return 0, err
	}
	return len(g.keys), nil
}

// HandleMessage handles any bytes from the node whose index is peer.
func (n *Node) HandleMessage(peer int, message []byte) {
	if peer < 0 || peer >= len(n.genesis.keys) || len(message) < headerSize || len(message) > MaxMessageSize {
		return
	}
	switch messageType(message[0]) {
	case typePrevote, typePrecommit:
		if len(message) == voteSize {
			n.receiveVote(peer, (*vote)(message))
		}
	case typeProposal:
		n.receiveProposal(peer, message)
	case typeTransaction:
		n.receiveTransaction(message)
	case typeStatus:
		n.receiveStatus(peer, message)
	case typeBlocks:
		n.receiveBlocks(peer, message)
	}
	n.applyRules()
	n.reportState()
}

// HandleSubmission handles any bytes that a user submits as a transaction.
func (n *Node) HandleSubmission(transaction []byte) {
	if n.mempool.admitTransaction(transaction, n.ledger) {
		n.scratch = appendBytes(appendHeader(n.scratch[:0], header{typeTransaction, n.height, 0}), transaction)
		n.host.SendMessage(Broadcast, n.scratch)
	}
}

func (n *Node) reportFinalized() {
	l := n.ledger
	n.host.ReportFinalized(l.lastHeight, l.value, l.validators.powers, l.detail)
}

// reportState reports the state of section 10 if it differs from the last report.
func (n *Node) reportState() {
	code := uint32(n.step) + 4*n.computeRelation(n.lockedRound) + 12*n.computeRelation(n.validRound)
	if report := (stateReport{n.height, n.round, code}); report != n.lastReport {
		n.lastReport = report
		n.host.ReportState(n.height, n.round, code)
	}
}

func (n *Node) computeRelation(round uint32) uint32 {
	switch round {
	case noRound:
		return 0
	case n.round:
		return 1
	default:
		return 2
	}
}
