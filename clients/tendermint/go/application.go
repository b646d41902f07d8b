package main

import (
	"bytes"
	"context"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	proto "github.com/cometbft/cometbft/api/cometbft/types/v1"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

const chainID = "f"

// Defect codes of a value. Any other code but 0 gives the block a wrong application hash.
const (
	defectHeight = iota + 1
	defectParent
	defectEarly
)

// getVoteTime returns the timestamp of every vote of height, since the wire has none.
func getVoteTime(height int64) time.Time { return time.Unix(1e9+height, 0).UTC() }

// createState returns the state after the last decision, or the genesis state if that is empty.
func createState(parameters genesis, last decision) sm.State {
	document := &types.GenesisDoc{ChainID: chainID, GenesisTime: getVoteTime(0)}
	for index, power := range parameters.powers {
		if power > 0 {
			document.Validators = append(document.Validators, types.GenesisValidator{PubKey: publicKeys[index], Power: power})
		}
	}
	state, err := sm.MakeGenesisState(document)
	panicOnError(err)
	if height := last.commit.Height; height == 0 {
		for range parameters.rotationOffset {
			state.Validators.IncrementProposerPriority(1)
		}
	} else {
		for position, validator := range state.Validators.Validators {
			validator.ProposerPriority = int64(littleEndian.Uint64(last.priorities[8*position:]))
		}
		state.LastBlockHeight, state.LastBlockID = height, last.commit.BlockID
		state.LastBlockTime, state.LastValidators = getVoteTime(height-1), state.Validators.Copy()
		state.Validators.IncrementProposerPriority(1)
		state.LastResultsHash = sm.TxResultsHash(transactionResults)
	}
	state.NextValidators = state.Validators.CopyIncrementProposerPriority(1)
	return state
}

// localBlock is a value as a CometBFT block. It contains this node's commit of the previous height,
// so its hash differs between nodes and never reaches the wire.
type localBlock struct {
	block *types.Block
	part  *types.Part
	id    types.BlockID
}

func createBlock(state *sm.State, lastCommit *types.Commit, content value) *localBlock {
	transactions := []types.Tx{littleEndian.AppendUint64(nil, uint64(content))}
	block := state.MakeBlock(state.LastBlockHeight+1, transactions, lastCommit, nil, getAddress(content.getProposer()))
	switch content.getDefect() {
	case 0:
	case defectHeight:
		block.Height++
	case defectParent:
		block.LastBlockID.Hash = block.ValidatorsHash
	case defectEarly:
		block.Time = block.Time.Add(-time.Hour)
	default:
		block.AppHash = block.ValidatorsHash
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	panicOnError(err)
	return &localBlock{block, parts.GetPart(0), types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
}

// decision is one frame of the chain file. priorities has each validator's proposer priority at that height.
type decision struct {
	value      value
	priorities []byte
	commit     *types.Commit
}

func decodeDecision(frame []byte) decision {
	commitOffset := 9 + 8*int(frame[8])
	var encoded proto.Commit
	panicOnError(encoded.Unmarshal(frame[commitOffset:]))
	seenCommit, err := types.CommitFromProto(&encoded)
	panicOnError(err)
	return decision{value(littleEndian.Uint64(frame)), frame[9:commitOffset], seenCommit}
}

// blockStore keeps each decided value with its commit. Methods that consensus never calls are absent.
type blockStore struct {
	sm.BlockStore
	file     *frameFile
	frames   [][]byte
	last     decision
	getState func() *sm.State
	// By block hash, for the current height.
	values map[string]value
}

// openBlockStore decodes only the last frame, so that a long chain fits the fuel limit.
func openBlockStore() *blockStore {
	file, frames := openFile(chainFile)
	store := &blockStore{file: file, frames: frames, values: map[string]value{}}
	store.last.commit = &types.Commit{}
	if len(frames) > 0 {
		store.last = decodeDecision(frames[len(frames)-1])
		reportDecision(store.Height(), frames[len(frames)-1][:8])
	}
	return store
}

func (store *blockStore) getValue(hash []byte) value {
	if content, isKnown := store.values[string(hash)]; isKnown || len(hash) == 0 {
		return content
	}
	if !bytes.Equal(store.last.commit.BlockID.Hash, hash) {
		panic(fmt.Sprintf("block hash %X belongs to no value", hash))
	}
	return store.last.value
}

func (store *blockStore) Height() int64                  { return int64(len(store.frames)) }
func (*blockStore) LoadBlockMeta(int64) *types.BlockMeta { return nil }

// LoadSeenCommit is only called for the last height.
func (store *blockStore) LoadSeenCommit(int64) *types.Commit { return store.last.commit }

func (store *blockStore) SaveBlock(block *types.Block, _ *types.PartSet, seenCommit *types.Commit) {
	validators := store.getState().Validators.Validators
	frame := append(bytes.Clone(block.Txs[0]), byte(len(validators)))
	for _, validator := range validators {
		frame = littleEndian.AppendUint64(frame, uint64(validator.ProposerPriority))
	}
	store.last = decision{value(littleEndian.Uint64(frame)), frame[9:], seenCommit}
	encoded, err := seenCommit.ToProto().Marshal()
	panicOnError(err)
	frame = append(frame, encoded...)
	store.file.appendFrame(nil, frame)
	store.file.sync()
	store.frames = append(store.frames, frame)
}

// stateStore saves nothing, because createState derives the state from the last commit.
type stateStore struct {
	sm.Store
	validators *types.ValidatorSet
}

func (store stateStore) LoadValidators(int64) (*types.ValidatorSet, error) {
	return store.validators, nil
}
func (stateStore) Save(sm.State) error                                                { return nil }
func (stateStore) SaveFinalizeBlockResponse(int64, *abci.FinalizeBlockResponse) error { return nil }

var transactionResults = []*abci.ExecTxResult{{}}

// application puts one value in each block, as its only transaction.
type application struct {
	proxy.AppConnConsensus
	createValue func() value
}

func (app application) PrepareProposal(
	context.Context, *abci.PrepareProposalRequest,
) (*abci.PrepareProposalResponse, error) {
	return &abci.PrepareProposalResponse{Txs: [][]byte{littleEndian.AppendUint64(nil, uint64(app.createValue()))}}, nil
}

func (application) ProcessProposal(
	context.Context, *abci.ProcessProposalRequest,
) (*abci.ProcessProposalResponse, error) {
	return &abci.ProcessProposalResponse{Status: abci.PROCESS_PROPOSAL_STATUS_ACCEPT}, nil
}

func (application) FinalizeBlock(
	_ context.Context, request *abci.FinalizeBlockRequest,
) (*abci.FinalizeBlockResponse, error) {
	reportDecision(request.Height, request.Txs[0])
	return &abci.FinalizeBlockResponse{TxResults: transactionResults}, nil
}

func (application) Commit(context.Context) (*abci.CommitResponse, error) {
	return &abci.CommitResponse{}, nil
}

func reportDecision(height int64, content []byte) {
	emitRecord(kindFinalize, 0, content, uint64(height), uint64(len(content)))
}
