package main

import (
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	checksumSize = 4
	envelopeSize = checksumSize + 13
	// The wire has the numbering of the raft crate, which lacks ConfChangeUpdateNode.
	wireAddLearner = pb.ConfChangeUpdateNode
)

type genesis struct {
	voters, learners, lastHeight                                                    uint64
	nodeCount, firstCandidate, electionTicks, window, snapshotInterval, maxInflight uint64
	hasPreVote, checksQuorum, batchesEntries                                        bool
}

var encodingBuffer = make([]byte, 0, 1<<10)

// The first use of a message type builds its codec. Here, that is part of the cached boot state.
func init() {
	snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: &pb.ConfState{}}}
	message := &pb.Message{Entries: []*pb.Entry{{}}, Snapshot: snapshot}
	proto.Clone(decodeEnvelope(encodeEnvelope(message, 0, 0)))
	decodeChange(&pb.Entry{Type: pb.EntryConfChange.Enum()})
	decodeChange(&pb.Entry{Type: pb.EntryConfChangeV2.Enum(), Data: []byte{0x12, 0}})
}

func decodeGenesis(data []byte) genesis {
	word := func(index int) uint64 { return littleEndian.Uint64(data[8*index:]) }
	return genesis{
		word(0), word(1), word(2), word(3), word(4), word(5), word(6), word(7), word(8),
		word(9) != 0, word(10) != 0, word(11) != 0,
	}
}

// appendMessage appends the protobuf encoding of message to prefix.
func appendMessage(prefix []byte, message *pb.Message) []byte {
	data, err := proto.MarshalOptions{AllowPartial: true}.MarshalAppend(prefix, message)
	panicOnError(err)
	return data
}

// decodeMessage discards the fields that only the raft crate has.
func decodeMessage(data []byte) *pb.Message {
	message := &pb.Message{}
	options := proto.UnmarshalOptions{Merge: true, AllowPartial: true, DiscardUnknown: true}
	panicOnError(options.Unmarshal(data, message))
	return message
}

// encodeEnvelope returns a slice that is valid until the next use of encodingBuffer.
func encodeEnvelope(message *pb.Message, height uint64, round uint32) []byte {
	data := append(encodingBuffer[:checksumSize], byte(message.GetType()))
	data = appendMessage(littleEndian.AppendUint32(littleEndian.AppendUint64(data, height), round), message)
	littleEndian.PutUint32(data, crc32.ChecksumIEEE(data[checksumSize:]))
	return data
}

// decodeEnvelope returns nil for corrupt data, which a real transport would not deliver.
func decodeEnvelope(data []byte) *pb.Message {
	if len(data) < envelopeSize || littleEndian.Uint32(data) != crc32.ChecksumIEEE(data[checksumSize:]) {
		return nil
	}
	return decodeMessage(data[envelopeSize:])
}

// decodeChange returns the membership change in entry, with the library's numbering.
func decodeChange(entry *pb.Entry) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	if entry.GetType() == pb.EntryConfChange {
		simple := &pb.ConfChange{}
		panicOnError(proto.Unmarshal(entry.Data, simple))
		change = simple.AsV2()
	} else {
		panicOnError(proto.Unmarshal(entry.Data, change))
	}
	for _, single := range change.Changes {
		if single.GetType() == wireAddLearner {
			single.Type = pb.ConfChangeAddLearnerNode.Enum()
		}
	}
	return change
}

// encodeValue returns the finalized value of an entry, which is also the data of a snapshot at it.
func encodeValue(term uint64, entryType pb.EntryType, data []byte) []byte {
	value := littleEndian.AppendUint64(make([]byte, 0, 9+len(data)), term)
	return append(append(value, byte(entryType)), data...)
}

// createMask returns the set of ids, in which bit 0 is id 1.
func createMask(ids []uint64) (mask uint64) {
	for _, id := range ids {
		mask |= 1 << (id - 1)
	}
	return mask
}

func listIDs(mask uint64) (ids []uint64) {
	for id := uint64(1); mask != 0; id, mask = id+1, mask>>1 {
		if mask&1 != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}
