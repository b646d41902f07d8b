package main

import (
	"math/bits"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// proposeWorkload extends the log to the last height, then adds every absent node so that it gets there too.
func (n *node) proposeWorkload() {
	lastIndex, _ := n.storage.LastIndex()
	applied := n.storage.applied.Metadata
	members := applied.ConfState
	absentID := uint64(bits.TrailingZeros64(^createMask(members.Voters)&^createMask(members.Learners))) + 1
	switch {
	case lastIndex < n.config.lastHeight:
		if lastIndex-n.commit < n.config.window {
			n.proposeEntry(pb.EntryNormal, []byte{byte(n.id)})
		}
	case lastIndex > applied.GetIndex() || absentID > n.config.nodeCount:
	case len(members.VotersOutgoing) > 0:
		n.proposeEntry(pb.EntryConfChangeV2, nil)
	default:
		data, err := proto.Marshal(&pb.ConfChange{Type: wireAddLearner.Enum(), NodeId: &absentID})
		panicOnError(err)
		n.proposeEntry(pb.EntryConfChange, data)
	}
}

func (n *node) queueEntries(batch *pb.Message) {
	n.applyQueue = append(n.applyQueue, batch)
	for _, entry := range batch.Entries {
		if entry.GetType() != pb.EntryNormal {
			n.pendingChangeCount++
		}
	}
}

func (n *node) applyEntries() {
	if n.stallTicks > 0 {
		return
	}
	for _, batch := range n.applyQueue {
		for _, entry := range batch.Entries {
			// A snapshot can overtake queued entries.
			if entry.GetIndex() > n.storage.applied.Metadata.GetIndex() {
				n.applyEntry(entry)
			}
		}
		for _, response := range batch.Responses {
			n.routeMessage(response)
		}
	}
	n.applyQueue, n.pendingChangeCount = n.applyQueue[:0], 0
}

func (n *node) applyEntry(entry *pb.Entry) {
	members := n.storage.applied.Metadata.ConfState
	if entry.GetType() != pb.EntryNormal {
		if change := decodeChange(entry); leavesVoter(members, change) {
			members = n.raw.ApplyConfChange(change)
		}
	}
	value := encodeValue(entry.GetTerm(), entry.GetType(), entry.Data)
	n.storage.applied = createSnapshot(entry.GetIndex(), entry.GetTerm(), members, value)
	n.reportApplied()
	if interval := n.config.snapshotInterval; interval != 0 && entry.GetIndex()%interval == 0 {
		n.storage.saveRecord(&pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: n.storage.applied}, false)
	}
}

// leavesVoter is the validation that the library leaves to its application.
func leavesVoter(members *pb.ConfState, change *pb.ConfChangeV2) bool {
	voters := createMask(members.Voters)
	for _, single := range change.Changes {
		bit := uint64(1) << (single.GetNodeId() - 1)
		if voters &^= bit; single.GetType() == pb.ConfChangeAddNode {
			voters |= bit
		}
	}
	return voters != 0
}

func (n *node) reportApplied() {
	applied := n.storage.applied
	emitRecord(kindFinalize, 0, applied.Data, applied.Metadata.GetIndex(), uint64(len(applied.Data)))
}
