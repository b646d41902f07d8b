package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	proto "github.com/cometbft/cometbft/api/cometbft/types/v1"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"
	backend "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const maxNodeCount = 64

// The identities of the nodes, in order of address: CometBFT breaks ties between proposers by address.
var (
	publicKeys [maxNodeCount]ed25519.PubKey
	addresses  [maxNodeCount]types.Address
	// By the first byte of a public key.
	nodesByKey [maxNodeCount]byte
)

func init() {
	for index := range publicKeys {
		publicKeys[index] = bytes.Repeat([]byte{byte(index)}, ed25519.PubKeySize)
	}
	slices.SortFunc(publicKeys[:], func(a, b ed25519.PubKey) int { return bytes.Compare(a.Address(), b.Address()) })
	for index, key := range publicKeys {
		addresses[index], nodesByKey[key[0]] = key.Address(), byte(index)
	}
}

// getAddress returns an address of no validator if index is out of range.
func getAddress(index byte) types.Address {
	if index >= maxNodeCount {
		return bytes.Repeat([]byte{index}, crypto.AddressSize)
	}
	return addresses[index]
}

func expandSignature(signature uint64) []byte {
	result := make([]byte, ed25519.SignatureSize)
	littleEndian.PutUint64(result, signature)
	return result
}

// verifySignature checks the wire signature of the vote or proposal whose canonical encoding is signBytes.
func (store *blockStore) verifySignature(key backend.PublicKey, signBytes, signature []byte) bool {
	_, prefixSize := binary.Uvarint(signBytes)
	body := signBytes[prefixSize:]
	message := signedMessage{header: header{signer: nodesByKey[key[0]]}}
	var blockID *proto.CanonicalBlockID
	// The type is the first field of both encodings.
	if types.SignedMsgType(body[1]) == types.ProposalType {
		var proposal proto.CanonicalProposal
		panicOnError(proposal.Unmarshal(body))
		message.kind, message.height, message.round = typeProposal, proposal.Height, int32(proposal.Round)
		message.validRound, blockID = int32(proposal.POLRound), proposal.BlockID
	} else {
		var vote proto.CanonicalVote
		panicOnError(vote.Unmarshal(body))
		message.kind, message.height, message.round = getVoteKind(vote.Type), vote.Height, int32(vote.Round)
		blockID = vote.BlockID
	}
	message.value = store.getValue(blockID.GetHash())
	return littleEndian.Uint64(signature) == message.computeSignature()
}

func getVoteKind(voteType types.SignedMsgType) byte { return byte(voteType) + 1 }
func getVoteType(kind byte) types.SignedMsgType     { return types.SignedMsgType(kind - 1) }

// signer is privval.FilePV on the simulated disk. The message types equal FilePV's step numbers.
type signer struct {
	index     byte
	store     *blockStore
	file      *frameFile
	lastState privval.FilePVLastSignState
}

func openSigner(index byte, store *blockStore) *signer {
	file, frames := openFile(signerFile)
	result := &signer{index: index, store: store, file: file}
	if len(frames) > 0 {
		result.setLastState(frames[len(frames)-1])
	}
	return result
}

func (signer *signer) setLastState(message []byte) {
	head, _ := decodeHeader(message)
	end := len(message) - signatureSize
	signer.lastState = privval.FilePVLastSignState{
		Height: head.height, Round: head.round, Step: int8(head.kind), SignBytes: message[:end], Signature: message[end:],
	}
}

func (signer *signer) signMessage(message signedMessage) ([]byte, error) {
	isRepeated, err := signer.lastState.CheckHRS(message.height, message.round, int8(message.kind))
	if err != nil {
		return nil, err
	}
	message.signature = message.computeSignature()
	if !isRepeated {
		encoded := message.appendTo(nil, nil)
		signer.file.appendFrame(nil, encoded)
		signer.file.sync()
		signer.setLastState(encoded)
	} else if !bytes.Equal(signer.lastState.SignBytes, message.appendUnsigned(nil)) {
		return nil, fmt.Errorf("conflicting data at height %d, round %d", message.height, message.round)
	}
	return expandSignature(message.signature), nil
}

func (signer *signer) SignVote(_ string, vote *proto.Vote, _ bool) (err error) {
	head := header{getVoteKind(vote.Type), signer.index, vote.Round, vote.Height}
	vote.Timestamp = getVoteTime(vote.Height)
	vote.Signature, err = signer.signMessage(signedMessage{header: head, value: signer.store.getValue(vote.BlockID.Hash)})
	return err
}

func (signer *signer) SignProposal(_ string, proposal *proto.Proposal) (err error) {
	head := header{typeProposal, signer.index, proposal.Round, proposal.Height}
	block := signer.store.getValue(proposal.BlockID.Hash)
	proposal.Signature, err = signer.signMessage(signedMessage{header: head, value: block, validRound: proposal.PolRound})
	return err
}

func (signer *signer) GetPubKey() (crypto.PubKey, error) { return publicKeys[signer.index], nil }
func (*signer) SignBytes([]byte) ([]byte, error)         { return nil, errors.ErrUnsupported }
