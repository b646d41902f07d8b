package main

import (
	"bytes"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	tickMillis     = 100
	heartbeatTicks = 2
	maxBatchSize   = 4096
)

// Commands. The lower ones propose an entry of that type.
const (
	commandTransfer = iota + 3
	commandCampaign
	commandStall
)

// A node drives one RawNode. It ignores the errors of Step, which only say that an input was dropped.
type node struct {
	id      uint64
	config  genesis
	raw     *raft.RawNode
	storage *storage
	// MsgStorageApply messages, which wait while stallTicks is positive.
	applyQueue         []*pb.Message
	stallTicks         byte
	term, commit       uint64
	role               raft.StateType
	reportedState      [2]uint64
	pendingChangeCount uint64
	// By node index, the ticks until the last snapshot sent to it counts as lost, or 0.
	snapshotTicks []uint64
}

// A quietLogger skips the formatting of routine messages. It still panics.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}

var logger = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func startNode(id uint64, config genesis, file []byte) *node {
	n := &node{id: id, config: config, storage: recoverStorage(config, file)}
	n.snapshotTicks = make([]uint64, config.nodeCount)
	options := &raft.Config{
		ID:                       id,
		ElectionTick:             int(config.electionTicks),
		HeartbeatTick:            heartbeatTicks,
		Storage:                  n.storage,
		Applied:                  n.storage.applied.Metadata.GetIndex(),
		AsyncStorageWrites:       true,
		MaxCommittedSizePerReady: math.MaxUint64,
		MaxInflightMsgs:          int(config.maxInflight),
		CheckQuorum:              config.checksQuorum,
		PreVote:                  config.hasPreVote,
		StepDownOnRemoval:        true,
		Logger:                   logger,
	}
	if config.batchesEntries {
		options.MaxSizePerMsg = maxBatchSize
	}
	var err error
	n.raw, err = raft.NewRawNode(options)
	panicOnError(err)
	status := n.raw.BasicStatus()
	n.term, n.commit = status.GetTerm(), status.GetCommit()
	n.reportApplied()
	// Nodes that tick in phase would split every vote.
	emitRecord(kindSetTimer, 0, nil, 1+id*37%tickMillis)
	if len(file) == 0 && id == config.firstCandidate {
		_ = n.raw.Campaign()
	}
	return n
}

func (n *node) handleMessage(data []byte) {
	if message := decodeEnvelope(data); message.GetTo() == n.id {
		_ = n.raw.Step(message)
	}
}

func (n *node) handleTick() {
	emitRecord(kindSetTimer, 0, nil, tickMillis)
	if n.stallTicks > 0 {
		n.stallTicks--
	}
	if n.role == raft.StateLeader {
		n.proposeWorkload()
	}
	n.reportLostSnapshots()
	n.raw.Tick()
}

// reportLostSnapshots reports each timeout. The library ignores that if the receiver has responded.
func (n *node) reportLostSnapshots() {
	for index, ticks := range n.snapshotTicks {
		if ticks > 0 {
			n.snapshotTicks[index]--
		}
		if ticks == 1 {
			n.raw.ReportSnapshot(uint64(index)+1, raft.SnapshotFailure)
		}
	}
}

func (n *node) handleCommand(command []byte) {
	if len(command) == 0 {
		return
	}
	switch kind, data := command[0], command[1:]; {
	case kind < commandTransfer:
		n.proposeEntry(pb.EntryType(kind), bytes.Clone(data))
	case kind == commandTransfer && len(data) == 1:
		n.raw.TransferLeader(uint64(data[0]))
	case kind == commandCampaign:
		_ = n.raw.Campaign()
	case kind == commandStall && len(data) == 1:
		n.stallTicks = data[0]
	}
}

func (n *node) proposeEntry(entryType pb.EntryType, data []byte) {
	entries := []*pb.Entry{{Type: &entryType, Data: data}}
	_ = n.raw.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &n.id, Entries: entries})
}

// processReady does all the work that the last input caused.
func (n *node) processReady() {
	for n.applyEntries(); n.raw.HasReady(); n.applyEntries() {
		ready := n.raw.Ready()
		if ready.SoftState != nil {
			n.role = ready.RaftState
		}
		if ready.HardState != nil {
			n.term, n.commit = ready.GetTerm(), ready.GetCommit()
		}
		for _, message := range ready.Messages {
			n.routeMessage(message)
		}
	}
	n.reportState()
}

func (n *node) routeMessage(message *pb.Message) {
	switch receiver := message.GetTo(); receiver {
	case raft.LocalAppendThread:
		n.persistUpdate(message)
	case raft.LocalApplyThread:
		n.queueEntries(message)
	case n.id:
		_ = n.raw.Step(message)
	default:
		height, round := n.getPosition()
		emitRecord(kindSend, uint16(receiver-1), encodeEnvelope(message, height, round))
		if message.GetType() == pb.MsgSnap {
			n.snapshotTicks[receiver-1] = n.config.electionTicks
		}
	}
}

// persistUpdate syncs only if the library requires it: when a response waits for the write.
func (n *node) persistUpdate(update *pb.Message) {
	record := &pb.Message{
		Term: update.Term, From: update.Vote, Commit: update.Commit, Entries: update.Entries, Snapshot: update.Snapshot,
	}
	n.storage.saveRecord(record, len(update.Responses) > 0)
	if update.Snapshot != nil {
		n.reportApplied()
	}
	for _, response := range update.Responses {
		n.routeMessage(response)
	}
}

func (n *node) getPosition() (height uint64, round uint32) {
	return min(n.commit+1, n.config.lastHeight), uint32(n.term - n.storage.applied.Metadata.GetTerm())
}

func (n *node) reportState() {
	height, round := n.getPosition()
	members := n.storage.applied.Metadata.ConfState
	code := uint64(n.role) | min(n.pendingChangeCount, 3)<<2 | uint64(min(len(members.VotersOutgoing), 1))<<4
	state := [2]uint64{height, uint64(round) | (code|createMask(members.Voters)>>(n.id-1)&1<<5)<<32}
	if state != n.reportedState {
		n.reportedState = state
		emitRecord(kindState, 0, nil, state[:]...)
	}
}
