package main

import "math"

const (
	typeProposal = iota + 1
	typePrevote
	typePrecommit
	typeStatus
	typeVotes
	typeBlocks
)

const (
	headerSize       = 14
	signatureSize    = 8
	unsignedVoteSize = headerSize + 8
	voteSize         = unsignedVoteSize + signatureSize
	// The signature of a proposal covers this prefix, and not the justification.
	proposalPrefixSize = unsignedVoteSize + 4
	commitHeaderSize   = 14
	// Finding a round's proposer takes time in proportion to the round.
	maxRound       = 1000
	maxCommitCount = 8
)

// value is a block on the wire: the proposer's index, a defect code, and a nonce. Zero is nil.
type value uint64

func (block value) getProposer() byte { return byte(block) }
func (block value) getDefect() byte   { return byte(block >> 8) }

type genesis struct {
	lastHeight     int64
	rotationOffset int
	powers         []int64
}

func decodeGenesis(data []byte) genesis {
	result := genesis{lastHeight: int64(littleEndian.Uint64(data)), rotationOffset: int(littleEndian.Uint64(data[8:]))}
	for data = data[16:]; len(data) > 0; data = data[8:] {
		result.powers = append(result.powers, int64(littleEndian.Uint64(data)))
	}
	return result
}

type header struct {
	kind   byte
	signer byte
	round  int32
	height int64
}

func decodeHeader(data []byte) (header, bool) {
	if len(data) < headerSize {
		return header{}, false
	}
	height, round := littleEndian.Uint64(data[1:]), littleEndian.Uint32(data[9:])
	isValid := height >= 1 && height <= math.MaxInt32 && round <= maxRound
	return header{data[0], data[13], int32(round), int64(height)}, isValid
}

func (head header) appendTo(data []byte) []byte {
	data = littleEndian.AppendUint64(append(data, head.kind), uint64(head.height))
	return append(littleEndian.AppendUint32(data, uint32(head.round)), head.signer)
}

// signedMessage is a vote, or a proposal without its justification.
type signedMessage struct {
	header
	value      value
	validRound int32
	signature  uint64
}

func decodeVote(data []byte) (signedMessage, bool) {
	head, isValid := decodeHeader(data)
	if !isValid || len(data) != voteSize || (head.kind != typePrevote && head.kind != typePrecommit) {
		return signedMessage{}, false
	}
	block, signature := littleEndian.Uint64(data[headerSize:]), littleEndian.Uint64(data[unsignedVoteSize:])
	return signedMessage{header: head, value: value(block), signature: signature}, true
}

// decodeProposal also returns the justification.
func decodeProposal(head header, data []byte) (signedMessage, []byte, bool) {
	end := len(data) - signatureSize
	if end < proposalPrefixSize || (end-proposalPrefixSize)%voteSize != 0 {
		return signedMessage{}, nil, false
	}
	block, validRound := littleEndian.Uint64(data[headerSize:]), int32(littleEndian.Uint32(data[unsignedVoteSize:]))
	proposal := signedMessage{head, value(block), validRound, littleEndian.Uint64(data[end:])}
	return proposal, data[proposalPrefixSize:end], block != 0 && validRound >= -1 && validRound <= maxRound
}

func (message signedMessage) appendUnsigned(data []byte) []byte {
	data = littleEndian.AppendUint64(message.header.appendTo(data), uint64(message.value))
	if message.kind == typeProposal {
		return littleEndian.AppendUint32(data, uint32(message.validRound))
	}
	return data
}

func (message signedMessage) appendTo(data, justification []byte) []byte {
	return littleEndian.AppendUint64(append(message.appendUnsigned(data), justification...), message.signature)
}

// computeSignature returns the keyed hash by which message.signer signs.
func (message signedMessage) computeSignature() uint64 {
	var words [32]byte
	message.appendUnsigned(words[:0])
	state := uint64(message.signer) + 1
	for offset := 0; offset < len(words); offset += 8 {
		state = (state*0x9E3779B97F4A7C15 ^ littleEndian.Uint64(words[offset:])) * 0xBF58476D1CE4E5B9
		state ^= state >> 32
	}
	return state
}

// commit is one entry of a blocks message.
type commit struct {
	round int32
	value value
	votes []byte
}

func (entry commit) appendTo(data []byte) []byte {
	data = littleEndian.AppendUint64(littleEndian.AppendUint32(data, uint32(entry.round)), uint64(entry.value))
	return append(littleEndian.AppendUint16(data, uint16(len(entry.votes)/voteSize)), entry.votes...)
}

// decodeCommit also returns the bytes after the first commit of data.
func decodeCommit(data []byte) (commit, []byte, bool) {
	if len(data) < commitHeaderSize {
		return commit{}, nil, false
	}
	round, block := littleEndian.Uint32(data), littleEndian.Uint64(data[4:])
	end := commitHeaderSize + voteSize*int(littleEndian.Uint16(data[12:]))
	if end > len(data) || round > maxRound || block == 0 {
		return commit{}, nil, false
	}
	return commit{int32(round), value(block), data[commitHeaderSize:end]}, data[end:], true
}
