package main

import (
	"bytes"
	"math"
	"math/big"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// The values of the minimal preset.
const (
	historyLength     = 64
	syncCommitteeSize = 32
	validatorLimit    = 1 << 40
	balanceGwei       = 32_000_000_000
)

const gasLimit = 30_000_000

// These equal DENEB_FORK_VERSION and ELECTRA_FORK_VERSION in the recipe's config.yaml.
var previousForkVersion, forkVersion = []byte{0x20, 0, 0, 0x93}, []byte{0x20, 0, 0, 0x94}

// deriveSecretKey returns the publicly known "interop" key of the validator with index.
func deriveSecretKey(index int) *big.Int {
	digest := hashBytes(padChunk(encodeUint64(uint64(index))))
	slices.Reverse(digest)
	key := new(big.Int).SetBytes(digest)
	return key.Mod(key, fr.Modulus())
}

func derivePublicKey(secretKey *big.Int) []byte {
	encoded := new(bls.G1Affine).ScalarMultiplicationBase(secretKey).Bytes()
	return encoded[:]
}

// encodeValidator returns an active Validator and its root. Each second one has an address for withdrawals.
func encodeValidator(index int) (encoded, root []byte) {
	publicKey := derivePublicKey(deriveSecretKey(index))
	credentials := slices.Concat([]byte{0}, hashBytes(publicKey)[1:])
	if index%2 == 1 {
		credentials = slices.Concat([]byte{1}, make([]byte, 11), hashBytes(publicKey)[:20])
	}
	isSlashed, genesisEpoch, farFutureEpoch := []byte{0}, encodeUint64(0), encodeUint64(math.MaxUint64)
	fields := [][]byte{
		publicKey, credentials, encodeUint64(balanceGwei), isSlashed,
		genesisEpoch, genesisEpoch, farFutureEpoch, farFutureEpoch,
	}
	encoded = slices.Concat(fields...)
	fields[0] = hashContainer(publicKey[:chunkSize], publicKey[chunkSize:])
	return encoded, hashContainer(fields...)
}

// encodeSyncCommittee spreads the members evenly over the validators. A genesis can have any members.
func encodeSyncCommittee(validatorCount int) (encoded []byte) {
	keySum := new(big.Int)
	for member := range syncCommitteeSize {
		secretKey := deriveSecretKey(member * validatorCount / syncCommitteeSize)
		keySum.Add(keySum, secretKey)
		encoded = append(encoded, derivePublicKey(secretKey)...)
	}
	return append(encoded, derivePublicKey(keySum.Mod(keySum, fr.Modulus()))...)
}

// hashEmptyBody returns the root of the default BeaconBlockBody.
func hashEmptyBody() []byte {
	signature := merkleize(3)
	payload := hashContainer(
		nil, nil, nil, nil, // parent_hash to receipts_root
		merkleize(8),            // logs_bloom
		nil, nil, nil, nil, nil, // prev_randao to timestamp
		hashList(1), // extra_data
		nil, nil,    // base_fee_per_gas, block_hash
		hashList(1<<20), hashList(4), // transactions, withdrawals
		nil, nil, // blob_gas_used, excess_blob_gas
	)
	return hashContainer(
		signature, merkleize(3), nil, // randao_reveal, eth1_data, graffiti
		hashList(16), hashList(1), hashList(8), hashList(16), hashList(16), // proposer_slashings to voluntary_exits
		hashContainer(nil, signature), // sync_aggregate
		payload,
		hashList(16), hashList(4096), // bls_to_execution_changes, blob_kzg_commitments
		hashContainer(hashList(8192), hashList(16), hashList(2)), // execution_requests
	)
}

// encodePayloadHeader returns an ExecutionPayloadHeader. With a blockHash, the chain starts after the merge.
func encodePayloadHeader(genesisTime uint64, blockHash []byte) []byte {
	return encodeContainer(
		make([]byte, 32+20+32+32+256+32+8), // parent_hash to block_number
		encodeUint64(gasLimit), encodeUint64(0), encodeUint64(genesisTime),
		variableField{},     // extra_data
		padChunk([]byte{7}), // base_fee_per_gas
		blockHash,
		hashList(1<<20), hashList(4), // transactions_root, withdrawals_root
		make([]byte, 8+8), // blob_gas_used, excess_blob_gas
	)
}

// encodeGenesisState returns a BeaconState of Electra.
func encodeGenesisState(genesisTime uint64, validatorCount int, seed string) []byte {
	var validators variableField
	var validatorRoots [][]byte
	for index := range validatorCount {
		encoded, root := encodeValidator(index)
		validators, validatorRoots = append(validators, encoded...), append(validatorRoots, root)
	}
	blockHash, syncCommittee := hashBytes([]byte(seed)), encodeSyncCommittee(validatorCount)
	emptyList, participation := variableField{}, make(variableField, validatorCount)
	return encodeContainer(
		encodeUint64(genesisTime),
		hashList(validatorLimit, validatorRoots...),
		encodeUint64(0), // slot
		slices.Concat(previousForkVersion, forkVersion, encodeUint64(0)),
		slices.Concat(make([]byte, 8+8+32+32), hashEmptyBody()),    // latest_block_header
		make([]byte, 2*historyLength*chunkSize),                    // block_roots, state_roots
		emptyList,                                                  // historical_roots
		slices.Concat(hashList(1<<32), encodeUint64(0), blockHash), // eth1_data, without deposits
		emptyList, encodeUint64(0), // eth1_data_votes, eth1_deposit_index
		validators,
		variableField(bytes.Repeat(encodeUint64(balanceGwei), validatorCount)),
		bytes.Repeat(blockHash, historyLength), // randao_mixes
		make([]byte, 8*historyLength),          // slashings
		participation, participation,
		make([]byte, 1+3*(8+32)),              // justification_bits to finalized_checkpoint
		make(variableField, 8*validatorCount), // inactivity_scores
		syncCommittee, syncCommittee,
		variableField(encodePayloadHeader(genesisTime, blockHash)),
		make([]byte, 8+8),               // next_withdrawal_index, next_withdrawal_validator_index
		emptyList,                       // historical_summaries
		make([]byte, 6*8),               // deposit_requests_start_index to earliest_consolidation_epoch
		emptyList, emptyList, emptyList, // pending_deposits to pending_consolidations
	)
}
