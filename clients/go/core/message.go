package core

import "math"

// MaxMessageSize is the size limit of a message, in bytes.
const MaxMessageSize = 65536

const (
	headerSize           = 13
	voteSize             = 38
	maxListedVotes       = 128
	maxBlockSize         = 40000
	maxBlockTransactions = 32
	maxTransactionSize   = 1024
	maxCommitsPerMessage = 8

	noRound  = math.MaxUint32
	maxRound = 1023
)

type messageType uint8

const (
	typeProposal messageType = iota + 1
	typePrevote
	typePrecommit
	typeTransaction
	typeStatus
	typeBlocks
)

type header struct {
	messageType messageType
	height      uint64
	round       uint32
}

func appendHeader(b []byte, h header) []byte {
	return appendU32(appendU64(append(b, byte(h.messageType)), h.height), h.round)
}

func (r *reader) readHeader() header {
	return header{messageType: messageType(r.readU8()), height: r.readU64(), round: r.readU32()}
}

// A vote is an encoded PREVOTE or PRECOMMIT. Its fields are read from the encoding, to avoid a copy.
type vote [voteSize]byte

func (v *vote) messageType() messageType { return messageType(v[0]) }
func (v *vote) height() uint64           { return loadU64(v[1:]) }
func (v *vote) round() uint32            { return loadU32(v[9:]) }
func (v *vote) signer() int              { return int(v[13]) }
func (v *vote) blockID() hashID          { return hashID{low: loadU64(v[14:]), high: loadU64(v[22:])} }
func (v *vote) signature() uint64        { return loadU64(v[30:]) }

// A voteSubject is what a vote supports.
type voteSubject struct {
	header
	blockID hashID
}

func (v *vote) encode(subject *voteSubject, signer int, signature uint64) {
	v[0] = byte(subject.messageType)
	storeU64(v[1:], subject.height)
	storeU32(v[9:], subject.round)
	v[13] = byte(signer)
	storeU64(v[14:], subject.blockID.low)
	storeU64(v[22:], subject.blockID.high)
	storeU64(v[30:], signature)
}

// A voteList is the concatenated entries of a list(Vote), without the count.
type voteList []byte

func (r *reader) readVoteList() voteList {
	return r.readRaw(r.readCount(0, maxListedVotes) * voteSize)
}

func appendVoteList(b []byte, votes voteList) []byte {
	return append(appendVarint(b, uint64(len(votes)/voteSize)), votes...)
}

type proposal struct {
	header
	signer        int
	validRound    uint32
	justification voteList
	block         []byte
	signature     uint64
}

func (p *proposal) decode(message []byte) bool {
	r := reader{data: message}
	p.header = r.readHeader()
	p.signer = int(r.readU8())
	p.validRound = r.readU32()
	p.justification = r.readVoteList()
	p.block = r.readBytes(0, maxBlockSize)
	p.signature = r.readU64()
	return r.isComplete()
}

func decodeTransactionMessage(message []byte) ([]byte, bool) {
	r := reader{data: message, offset: headerSize}
	encoded := r.readTransactionBytes()
	return encoded, r.isComplete()
}

// A commit is a block and its certificate, neither of them verified.
type commit struct {
	block []byte
	round uint32
	votes voteList
}

func (r *reader) readCommit() commit {
	return commit{block: r.readBytes(0, maxBlockSize), round: r.readU32(), votes: r.readVoteList()}
}

// A block is a decoded Block. Its slices alias encoded.
type block struct {
	encoded      []byte
	id           hashID
	height       uint64
	parentID     hashID
	timestamp    uint64
	proposer     []byte
	parentRound  uint32
	parentVotes  voteList
	transactions []byte // the entries of the list, without the count
}

// decode sets every field except id, which many callers have already or do not need.
func (b *block) decode(encoded []byte) bool {
	r := reader{data: encoded}
	b.encoded = encoded
	b.height = r.readU64()
	b.parentID = r.readID()
	b.timestamp = r.readU64()
	b.proposer = r.readAddress()
	b.parentRound = r.readU32()
	b.parentVotes = r.readVoteList()
	count := r.readCount(0, maxBlockTransactions)
	b.transactions = encoded[r.offset:]
	for range count {
		r.readTransactionBytes()
	}
	return r.isComplete()
}

func (r *reader) readTransactionBytes() []byte {
	return r.readBytes(0, maxTransactionSize)
}

func computeBlockID(encoded []byte) hashID {
	return computeHash(0, encoded)
}
