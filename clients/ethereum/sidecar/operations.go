package main

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// The first bytes of the signature domains.
const (
	proposerDomain    = 0
	attesterDomain    = 1
	depositDomain     = 3
	exitDomain        = 4
	credentialsDomain = 10
)

const (
	topUpGwei      = 1_300_000_000
	withdrawalGwei = 1_100_000_000
)

// submitter takes a request body "KIND=N", and signs that operation for the reserve validator N.
type submitter struct {
	chain  chainConfig
	api    *beaconClient
	engine *engine
}

func formatHex(data []byte) string { return fmt.Sprintf("0x%x", data) }

// encodeDepositData returns the public key, credentials, amount and signature of a deposit.
func encodeDepositData(index int, amountGwei uint64) []byte {
	publicKey, amount := derivePublicKey(deriveSecretKey(index)), encodeUint64(amountGwei)
	credentials := encodeCredentials(addressPrefix, publicKey)
	root := hashContainer(hashPublicKey(publicKey), credentials, amount)
	return slices.Concat(publicKey, credentials, amount, signRoot(index, root, depositDomain, genesisVersion, nil))
}

func createSignature(index int, root []byte, domainType byte, forkVersion []byte) string {
	return formatHex(signRoot(index, root, domainType, forkVersion, validatorsRoot))
}

// createHeader returns a SignedBeaconBlockHeader, which differs for each bodyNumber.
func (node *submitter) createHeader(index, slot int, bodyNumber byte) object {
	bodyRoot, zeros := padChunk([]byte{bodyNumber}), formatZeros(chunkSize)
	root := hashContainer(encodeUint64(uint64(slot)), encodeUint64(uint64(index)), nil, nil, bodyRoot)
	_, version := node.chain.getFork(slot)
	return object{
		"message": object{
			"slot": strconv.Itoa(slot), "proposer_index": strconv.Itoa(index),
			"parent_root": zeros, "state_root": zeros, "body_root": formatHex(bodyRoot),
		},
		"signature": createSignature(index, root, proposerDomain, version),
	}
}

// createAttestation returns an IndexedAttestation, which differs for each blockNumber.
func (node *submitter) createAttestation(index, slot int, blockNumber byte) object {
	blockRoot, zeros, epoch := padChunk([]byte{blockNumber}), formatZeros(chunkSize), slot/slotsPerEpoch
	source, target := hashContainer(nil, nil), hashContainer(encodeUint64(uint64(epoch)), nil)
	root := hashContainer(encodeUint64(uint64(slot)), nil, blockRoot, source, target)
	_, version := node.chain.getFork(slot)
	return object{
		"attesting_indices": []string{strconv.Itoa(index)},
		"data": object{
			"slot": strconv.Itoa(slot), "index": "0", "beacon_block_root": formatHex(blockRoot),
			"source": object{"epoch": "0", "root": zeros}, "target": object{"epoch": strconv.Itoa(epoch), "root": zeros},
		},
		"signature": createSignature(index, root, attesterDomain, version),
	}
}

// submitOperation hands an operation to the node's pools, or to the engine for the node's next payload.
func (node *submitter) submitOperation(kind string, reserveIndex int) error {
	index, slot := node.chain.validatorCount+reserveIndex, node.chain.getCurrentSlot()
	publicKey, indexText := derivePublicKey(deriveSecretKey(index)), strconv.Itoa(index)
	address := deriveAddress(publicKey)
	fork, _ := node.chain.getFork(slot)
	switch kind {
	case "exit":
		signature := createSignature(index, hashContainer(nil, encodeUint64(uint64(index))), exitDomain, capellaVersion)
		message := object{"epoch": "0", "validator_index": indexText}
		return node.api.postJSON("/eth/v1/beacon/pool/voluntary_exits", fork, object{"message": message, "signature": signature})
	case "credentials":
		root := hashContainer(encodeUint64(uint64(index)), hashPublicKey(publicKey), address)
		message := object{"validator_index": indexText, "from_bls_pubkey": formatHex(publicKey), "to_execution_address": formatHex(address)}
		change := object{"message": message, "signature": createSignature(index, root, credentialsDomain, genesisVersion)}
		return node.api.postJSON("/eth/v1/beacon/pool/bls_to_execution_changes", fork, []object{change})
	case "double_proposal":
		slashing := object{"signed_header_1": node.createHeader(index, slot, 1), "signed_header_2": node.createHeader(index, slot, 2)}
		return node.api.postJSON("/eth/v1/beacon/pool/proposer_slashings", fork, slashing)
	case "double_vote":
		slashing := object{"attestation_1": node.createAttestation(index, slot, 1), "attestation_2": node.createAttestation(index, slot, 2)}
		return node.api.postJSON("/eth/v2/beacon/pool/attester_slashings", fork, slashing)
	case "deposit":
		amountGwei := uint64(topUpGwei)
		if reserveIndex == len(reserveValidators) {
			amountGwei = 32 * gweiPerEther
		}
		node.engine.addRequest(depositRequest, slices.Concat(encodeDepositData(index, amountGwei), encodeUint64(0)))
	case "withdrawal":
		node.engine.addRequest(withdrawalRequest, slices.Concat(address, publicKey, encodeUint64(withdrawalGwei)))
	case "exit_request":
		node.engine.addRequest(withdrawalRequest, slices.Concat(address, publicKey, encodeUint64(0)))
	case "compounding":
		node.engine.addRequest(consolidationRequest, slices.Concat(address, publicKey, publicKey))
	case "consolidation":
		targetKey := derivePublicKey(deriveSecretKey(node.chain.validatorCount + compoundingReserve))
		node.engine.addRequest(consolidationRequest, slices.Concat(address, publicKey, targetKey))
	default:
		return fmt.Errorf("unknown operation %q", kind)
	}
	return nil
}

func (node *submitter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	kind, indexText, _ := strings.Cut(string(body), "=")
	reserveIndex, err := strconv.Atoi(indexText)
	if err != nil || reserveIndex < 0 || reserveIndex > len(reserveValidators) {
		err = fmt.Errorf("expected a reserve validator from 0 to %d, got %q", len(reserveValidators), indexText)
	} else {
		err = node.submitOperation(kind, reserveIndex)
	}
	if err != nil {
		fmt.Printf("observer: cannot submit %q: %v\n", body, err)
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	fmt.Printf("observer: submitted %s\n", body)
}
