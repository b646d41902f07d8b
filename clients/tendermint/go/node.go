package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/internal/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	backend "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	consensusTimer = iota
	gossipTimer
	backlogTimer
)

const (
	gossipIntervalMs = 300
	// The limit on buffered messages of the next height, and on buffered proposals of later rounds.
	maxBufferedCount = 512
	// How many votes or log entries the node handles in one millisecond. It keeps steps within the fuel limit.
	maxWorkCount = 64
)

var consensusConfig = config.ConsensusConfig{
	TimeoutPropose: 300 * time.Millisecond, TimeoutProposeDelta: 100 * time.Millisecond,
	TimeoutPrevote: 100 * time.Millisecond, TimeoutPrevoteDelta: 50 * time.Millisecond,
	TimeoutPrecommit: 100 * time.Millisecond, TimeoutPrecommitDelta: 50 * time.Millisecond,
	TimeoutCommit: time.Millisecond, CreateEmptyBlocks: true,
}

// A stopped bus discards events without a goroutine switch.
var eventBus = types.NewEventBus()

func init() {
	panicOnError(eventBus.Start())
	panicOnError(eventBus.Stop())
	// A collection scans all that the packages allocated at startup, so a short run should need none.
	debug.SetGCPercent(400)
	runtime.GC()
}

// failureLogger turns the panic that the receive routine recovers from into a client failure.
type failureLogger struct{}

func (failureLogger) Debug(string, ...any)          {}
func (failureLogger) Info(string, ...any)           {}
func (logger failureLogger) With(...any) log.Logger { return logger }

func (failureLogger) Error(message string, pairs ...any) {
	if message == "CONSENSUS FAILURE!!!" {
		panic(fmt.Sprint(pairs[1]))
	}
}

type peerMessage struct {
	peer uint16
	data []byte
}

type peerProposal struct {
	peer     uint16
	proposal signedMessage
}

// heightState is what the adapter keeps in place of CometBFT's reactor.
type heightState struct {
	height int64
	blocks map[value]*localBlock
	// The blocks that came with a proposal. A vote names a block, but does not deliver it.
	receivedBlocks  []*localBlock
	futureProposals []peerProposal
	futureMessages  []peerMessage
	votes           []signedMessage
	hasVote         map[signedMessage]bool
	ownProposal     []byte
}

type node struct {
	heightState
	index      byte
	lastHeight int64
	stepper    *consensus.Stepper
	executor   *sm.BlockExecutor
	store      *blockStore
	wal        *writeAheadLog
	// CometBFT orders validators by power. A node outside the set has an index past its end.
	validatorIndexes [256]int32
	nodeIndexes      []byte
	reportedState    [2]uint64
	// Messages wait here during recovery, and once workCount has reached its limit for workTime.
	backlog      []peerMessage
	isRecovering bool
	workCount    int
	workTime     time.Time
}

func startNode(index byte, parameters genesis) *node {
	store := openBlockStore()
	backend.Verify = store.verifySignature
	state := createState(parameters, store.last)
	n := &node{index: index, lastHeight: parameters.lastHeight, store: store, isRecovering: true}
	n.indexValidators(state.Validators)
	n.wal = openWriteAheadLog(store.Height(), n.replayFrame)
	pool, evidence := &mempool.NopMempool{}, sm.EmptyEvidencePool{}
	app, states := application{createValue: n.createValue}, stateStore{validators: state.Validators}
	n.executor = sm.NewBlockExecutor(states, failureLogger{}, app, pool, evidence, store)
	machine := consensus.NewState(&consensusConfig, state, n.executor, store, pool, evidence)
	n.stepper = consensus.NewStepper(machine, n.wal, func(delay time.Duration) {
		emitRecord(kindSetTimer, consensusTimer, nil, uint64(max(delay.Milliseconds(), 1)))
	})
	store.getState = n.stepper.ChainState
	machine.SetLogger(failureLogger{})
	machine.SetEventBus(eventBus)
	machine.SetPrivValidator(openSigner(index, store))
	n.startHeight()
	return n
}

func (n *node) indexValidators(validators *types.ValidatorSet) {
	for index := range n.validatorIndexes {
		n.validatorIndexes[index] = int32(validators.Size() + index)
	}
	for position, validator := range validators.Validators {
		index := nodesByKey[validator.PubKey.Bytes()[0]]
		n.validatorIndexes[index], n.nodeIndexes = int32(position), append(n.nodeIndexes, index)
	}
}

func (n *node) startHeight() {
	n.backlog = append(n.futureMessages, n.backlog...)
	n.heightState = heightState{
		height: n.stepper.Height, blocks: map[value]*localBlock{}, hasVote: map[signedMessage]bool{},
	}
	clear(n.store.values)
	emitRecord(kindSetTimer, gossipTimer, nil, gossipIntervalMs)
	// Each applied block starts a goroutine that updates the mempool.
	runtime.Gosched()
}

func (n *node) isFinished() bool { return n.height > n.lastHeight }

func (n *node) createValue() value {
	var nonce uint32
	getRandomBytes(&nonce, 4)
	content := value(nonce|1)<<32 | value(n.stepper.Round)<<16 | value(n.index)
	n.getBlock(content)
	return content
}

// getBlock logs each new value, so that recovery can resolve the block hashes in later entries.
func (n *node) getBlock(content value) *localBlock {
	if n.blocks[content] == nil {
		n.wal.file.appendFrame([]byte{frameValue}, littleEndian.AppendUint64(nil, uint64(content)))
		n.addBlock(content)
	}
	return n.blocks[content]
}

func (n *node) addBlock(content value) {
	block := createBlock(n.stepper.ChainState(), n.store.last.commit, content)
	n.blocks[content], n.store.values[string(block.id.Hash)] = block, content
}

func (n *node) getBlockID(content value) types.BlockID {
	if content == 0 {
		return types.BlockID{}
	}
	return n.getBlock(content).id
}

func (n *node) replayFrame(kind byte, data []byte) {
	if kind == frameValue {
		n.addBlock(value(littleEndian.Uint64(data)))
	} else {
		claim, _ := decodeVote(data)
		n.applyClaim(claim)
	}
}

func (n *node) handleTimer(timer uint16) {
	switch {
	case n.isFinished() || timer == backlogTimer:
	case n.isRecovering:
		emitRecord(kindSetTimer, timer, nil, 1)
	case timer == consensusTimer:
		n.stepper.FireTimeout()
	default:
		n.sendGossip()
	}
}

func getPeerID(peer uint16) p2p.ID { return p2p.ID(rune('0' + peer)) }

// deliverMessage hands a peer's message to CometBFT, after the check that the reactor makes.
func (n *node) deliverMessage(peer uint16, message consensus.Message) {
	n.workCount++
	if message.ValidateBasic() == nil {
		n.stepper.Deliver(message, getPeerID(peer))
		n.processPending()
	}
}

// processBacklog continues the recovery, and then handles messages, as far as maxWorkCount allows.
func (n *node) processBacklog() {
	if now := time.Now(); now.Sub(n.workTime) >= time.Millisecond {
		n.workTime, n.workCount = now, 0
	}
	if n.isRecovering && n.workCount < maxWorkCount {
		n.wal.frameBudget = maxWorkCount
		panicOnError(n.stepper.ReplayLog())
		n.workCount += maxWorkCount - n.wal.frameBudget
		if n.isRecovering = len(n.wal.frames) > 0; !n.isRecovering {
			n.stepper.StartRounds()
		}
	}
	for !n.isRecovering {
		n.processPending()
		if len(n.backlog) == 0 {
			return
		}
		if n.workCount >= maxWorkCount {
			break
		}
		message := n.backlog[0]
		n.backlog = n.backlog[1:]
		n.handleMessage(message.peer, message.data)
	}
	emitRecord(kindSetTimer, backlogTimer, nil, 1)
}

// processPending runs until CometBFT needs a message or a timeout.
func (n *node) processPending() {
	stepper := n.stepper
	for {
		for _, vote := range stepper.AddedVotes {
			message := n.convertVote(vote)
			n.votes, n.hasVote[message] = append(n.votes, message), true
		}
		stepper.AddedVotes = stepper.AddedVotes[:0]
		if len(stepper.OwnMessages) > 0 {
			message := stepper.OwnMessages[0]
			stepper.OwnMessages = stepper.OwnMessages[1:]
			n.publishMessage(message)
		} else if stepper.Height != n.height {
			n.startHeight()
		} else if !n.deliverFutureProposal() && !n.deliverBlockPart() {
			break
		}
	}
	code := uint64(stepper.Step) | uint64(min(stepper.LockedRound+1, 3))<<4 | uint64(min(stepper.ValidRound+1, 3))<<6
	if state := [2]uint64{uint64(n.height), code<<32 | uint64(stepper.Round)}; state != n.reportedState {
		n.reportedState = state
		emitRecord(kindState, 0, nil, state[0], state[1])
	}
}

// deliverFutureProposal delivers a proposal that came before its round, as the reactor's gossip would.
func (n *node) deliverFutureProposal() bool {
	index := slices.IndexFunc(n.futureProposals, func(entry peerProposal) bool {
		return entry.proposal.round <= n.stepper.Round
	})
	if index < 0 {
		return false
	}
	entry := n.futureProposals[index]
	n.futureProposals = slices.Delete(n.futureProposals, index, index+1)
	n.deliverProposal(entry.peer, entry.proposal)
	return true
}

// deliverBlockPart delivers the block that CometBFT is waiting for, if the node has received it.
func (n *node) deliverBlockPart() bool {
	parts := n.stepper.ProposalBlockParts
	if parts == nil || parts.IsComplete() {
		return false
	}
	for _, block := range n.receivedBlocks {
		if parts.HasHeader(block.id.PartSetHeader) {
			message := &consensus.BlockPartMessage{Height: n.height, Round: n.stepper.Round, Part: block.part}
			n.stepper.Deliver(message, getPeerID(uint16(n.index)))
			return parts.IsComplete()
		}
	}
	return false
}
