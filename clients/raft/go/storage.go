package main

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const lengthSize = 4

// A storage is the library's MemoryStorage, backed by a write-ahead log in file 0.
type storage struct {
	*raft.MemoryStorage
	// The state machine: the last applied entry, and the membership after it.
	applied  *pb.Snapshot
	fileSize uint64
}

func createSnapshot(index, term uint64, members *pb.ConfState, value []byte) *pb.Snapshot {
	return &pb.Snapshot{Data: value, Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: members}}
}

// recoverStorage replays file over the genesis snapshot, and truncates a torn last record.
func recoverStorage(config genesis, file []byte) *storage {
	s := &storage{MemoryStorage: raft.NewMemoryStorage()}
	members := &pb.ConfState{Voters: listIDs(config.voters), Learners: listIDs(config.learners)}
	snapshot := createSnapshot(1, 1, members, encodeValue(1, pb.EntryNormal, nil))
	s.loadRecord(&pb.Message{Term: new(uint64(1)), Commit: new(uint64(1)), Snapshot: snapshot})
	for len(file) >= lengthSize {
		end := lengthSize + uint64(littleEndian.Uint32(file))
		if end > uint64(len(file)) {
			break
		}
		s.loadRecord(decodeMessage(file[lengthSize:end]))
		s.fileSize, file = s.fileSize+end, file[end:]
	}
	if len(file) > 0 {
		emitRecord(kindTruncate, 0, nil, s.fileSize)
	}
	// A record that survived a process crash may not be durable yet.
	if s.fileSize > 0 {
		emitRecord(kindSync, 0, nil)
	}
	return s
}

// Snapshot returns the current state, because a node rejects a snapshot that predates its addition.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	return s.applied, nil
}

// saveRecord appends record to the file, and loads it.
func (s *storage) saveRecord(record *pb.Message, mustSync bool) {
	data := appendMessage(encodingBuffer[:lengthSize], record)
	littleEndian.PutUint32(data, uint32(len(data)-lengthSize))
	emitRecord(kindWrite, 0, data, s.fileSize)
	s.fileSize += uint64(len(data))
	if mustSync {
		emitRecord(kindSync, 0, nil)
	}
	s.loadRecord(record)
}

func (s *storage) loadRecord(record *pb.Message) {
	if metadata := record.GetSnapshot().GetMetadata(); metadata != nil {
		s.applied = record.Snapshot
		if record.GetType() == pb.MsgSnap {
			_, err := s.CreateSnapshot(metadata.GetIndex(), metadata.ConfState, s.applied.Data)
			panicOnError(err)
			panicOnError(s.Compact(metadata.GetIndex()))
		} else {
			panicOnError(s.ApplySnapshot(s.applied))
		}
	}
	panicOnError(s.Append(record.Entries))
	if record.GetTerm() != 0 {
		panicOnError(s.SetHardState(&pb.HardState{Term: record.Term, Vote: record.From, Commit: record.Commit}))
	}
}
