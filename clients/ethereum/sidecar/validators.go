package main

import (
	"math"
	"slices"
)

const farFutureEpoch = math.MaxUint64

// The prefixes of withdrawal credentials.
const (
	keyPrefix byte = iota
	addressPrefix
	compoundingPrefix
)

// validator is an entry of the genesis. An exitEpoch of 0 means that it has no exit.
type validator struct {
	prefix                            byte
	effectiveEther, balanceGwei       uint64
	isSlashed                         bool
	eligibilityEpoch, activationEpoch uint64
	exitEpoch, withdrawableEpoch      uint64
	inactivityScore                   uint64
}

// Indexes into reserveValidators.
const (
	compoundingReserve  = 1
	consolidatedReserve = 7
)

// No node runs the reserve validators, so operations on them change no node's stake. An exit takes five epochs
// and an activation more, so some start in the middle of one. With deposits, they stay below RESERVE_STAKE of
// the plug-in.
var reserveValidators = []validator{
	{prefix: addressPrefix, effectiveEther: 32, balanceGwei: 32_700_000_000, inactivityScore: 40},
	compoundingReserve: {prefix: compoundingPrefix, effectiveEther: 32, balanceGwei: 35_100_000_000},
	{prefix: keyPrefix, effectiveEther: 4, balanceGwei: 4_000_000_000, inactivityScore: 5000},
	{prefix: addressPrefix, effectiveEther: 5, balanceGwei: 5_900_000_000},
	// Its first penalty lowers its effective balance to EJECTION_BALANCE.
	{prefix: addressPrefix, effectiveEther: 3, balanceGwei: 2_750_000_001},
	// It gets the correlation penalty at the end of epoch 1.
	{prefix: addressPrefix, effectiveEther: 32, balanceGwei: 31_000_000_000, isSlashed: true, exitEpoch: 1, withdrawableEpoch: 33},
	{prefix: addressPrefix, effectiveEther: 3, balanceGwei: 3_000_000_000, exitEpoch: 1, withdrawableEpoch: 2},
	consolidatedReserve: {prefix: addressPrefix, effectiveEther: 2, balanceGwei: 2_300_000_000, exitEpoch: 1, withdrawableEpoch: 3},
	{prefix: keyPrefix, effectiveEther: 3, balanceGwei: 3_000_000_000, activationEpoch: 2},
	{prefix: keyPrefix, effectiveEther: 3, balanceGwei: 3_000_000_000, activationEpoch: farFutureEpoch},
	{prefix: keyPrefix, effectiveEther: 1, balanceGwei: 1_000_000_000, eligibilityEpoch: farFutureEpoch, activationEpoch: farFutureEpoch},
}

// listValidators returns the validators of the nodes, each second one with an address, and then the reserve.
func listValidators(chain chainConfig) (validators []validator) {
	for index := range chain.validatorCount {
		validators = append(validators, validator{prefix: byte(index % 2), effectiveEther: 32, balanceGwei: 32 * gweiPerEther})
	}
	return append(validators, reserveValidators...)
}

// encodeEntry returns the Validator with index.
func (entry validator) encodeEntry(index int) []byte {
	publicKey, isSlashed := derivePublicKey(deriveSecretKey(index)), []byte{0}
	if entry.isSlashed {
		isSlashed[0] = 1
	}
	if entry.exitEpoch == 0 {
		entry.exitEpoch, entry.withdrawableEpoch = farFutureEpoch, farFutureEpoch
	}
	return slices.Concat(
		publicKey, encodeCredentials(entry.prefix, publicKey), encodeUint64(entry.effectiveEther*gweiPerEther), isSlashed,
		encodeUint64(entry.eligibilityEpoch), encodeUint64(entry.activationEpoch),
		encodeUint64(entry.exitEpoch), encodeUint64(entry.withdrawableEpoch),
	)
}
