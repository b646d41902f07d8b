package main

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// The values of the minimal preset.
const (
	historyLength     = 64
	syncCommitteeSize = 32
)

const gasLimit = 30_000_000

// encodeSyncCommittee gives a few seats to two validators of the nodes, and the others to the reserve. A genesis
// can have any members, and 32 that sign in each slot would cause most signatures of a run.
func encodeSyncCommittee(chain chainConfig, firstMember int) (encoded []byte) {
	keySum := new(big.Int)
	for seat := range syncCommitteeSize {
		index := chain.validatorCount + seat%2
		if half := seat / (syncCommitteeSize / 2); seat%(syncCommitteeSize/2) < 3 {
			index = (firstMember + half*chain.validatorCount/2) % chain.validatorCount
		}
		secretKey := deriveSecretKey(index)
		keySum.Add(keySum, secretKey)
		encoded = append(encoded, derivePublicKey(secretKey)...)
	}
	return append(encoded, derivePublicKey(keySum.Mod(keySum, fr.Modulus()))...)
}

// hashEmptyBody returns the root of the default BeaconBlockBody of Electra, or else of Deneb.
func hashEmptyBody(isElectra bool) []byte {
	signature := merkleize(3)
	payload := hashContainer(
		nil, nil, nil, nil, // parent_hash to receipts_root
		merkleize(8),            // logs_bloom
		nil, nil, nil, nil, nil, // prev_randao to timestamp
		hashEmptyList(1), // extra_data
		nil, nil,         // base_fee_per_gas, block_hash
		hashEmptyList(1<<20), hashEmptyList(4), // transactions, withdrawals
		nil, nil, // blob_gas_used, excess_blob_gas
	)
	attesterSlashings, attestations, requests := hashEmptyList(2), hashEmptyList(128), []byte(nil)
	if isElectra {
		attesterSlashings, attestations = hashEmptyList(1), hashEmptyList(8)
		requests = hashContainer(hashEmptyList(8192), hashEmptyList(16), hashEmptyList(2))
	}
	return hashContainer(
		signature, merkleize(3), nil, // randao_reveal, eth1_data, graffiti
		hashEmptyList(16), attesterSlashings, attestations, hashEmptyList(16), hashEmptyList(16), // proposer_slashings to voluntary_exits
		hashContainer(nil, signature), // sync_aggregate
		payload,
		hashEmptyList(16), hashEmptyList(4096), // bls_to_execution_changes, blob_kzg_commitments
		requests,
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
		hashEmptyList(1<<20), hashEmptyList(4), // transactions_root, withdrawals_root
		make([]byte, 8+8), // blob_gas_used, excess_blob_gas
	)
}

// encodeElectraFields returns the last fields of a BeaconState of Electra, with one entry in each queue.
func encodeElectraFields(chain chainConfig) []any {
	target, source := chain.validatorCount+compoundingReserve, chain.validatorCount+consolidatedReserve
	return []any{
		make([]byte, 6*8), // deposit_requests_start_index to earliest_consolidation_epoch
		variableField(slices.Concat(encodeDepositData(target, topUpGwei), encodeUint64(0))),
		variableField(slices.Concat(encodeUint64(uint64(target)), encodeUint64(withdrawalGwei), encodeUint64(1))),
		variableField(slices.Concat(encodeUint64(uint64(source)), encodeUint64(uint64(target)))),
	}
}

// encodeGenesisState returns a BeaconState of the chain's first fork.
func encodeGenesisState(chain chainConfig, seed string) []byte {
	var validators, balances, inactivityScores variableField
	var slashedGwei uint64
	for index, entry := range listValidators(chain) {
		validators = append(validators, entry.encodeEntry(index)...)
		balances = append(balances, encodeUint64(entry.balanceGwei)...)
		inactivityScores = append(inactivityScores, encodeUint64(entry.inactivityScore)...)
		if entry.isSlashed {
			slashedGwei += entry.effectiveEther * gweiPerEther
		}
	}
	genesisTime, blockHash, isElectra := uint64(chain.genesisTime.Unix()), hashBytes([]byte(seed)), chain.electraEpoch == 0
	syncCommittee := encodeSyncCommittee(chain, int(binary.LittleEndian.Uint16(blockHash)))
	emptyList, participation := variableField{}, make(variableField, chain.validatorCount+len(reserveValidators))
	versions, lastFields := slices.Concat(capellaVersion, denebVersion), []any(nil)
	if isElectra {
		versions, lastFields = slices.Concat(denebVersion, electraVersion), encodeElectraFields(chain)
	}
	return encodeContainer(append([]any{
		encodeUint64(genesisTime),
		validatorsRoot,
		encodeUint64(0), // slot
		slices.Concat(versions, encodeUint64(0)),
		slices.Concat(make([]byte, 8+8+32+32), hashEmptyBody(isElectra)), // latest_block_header
		make([]byte, 2*historyLength*chunkSize),                          // block_roots, state_roots
		emptyList,                                                        // historical_roots
		slices.Concat(hashEmptyList(1<<32), encodeUint64(0), blockHash),  // eth1_data, without deposits
		emptyList, encodeUint64(0), // eth1_data_votes, eth1_deposit_index
		validators, balances,
		bytes.Repeat(blockHash, historyLength),                                      // randao_mixes
		slices.Concat(make([]byte, 8*(historyLength-1)), encodeUint64(slashedGwei)), // slashings
		participation, participation,
		make([]byte, 1+3*(8+32)), // justification_bits to finalized_checkpoint
		inactivityScores,
		syncCommittee, syncCommittee,
		variableField(encodePayloadHeader(genesisTime, blockHash)),
		make([]byte, 8+8), // next_withdrawal_index, next_withdrawal_validator_index
		emptyList,         // historical_summaries
	}, lastFields...)...)
}
