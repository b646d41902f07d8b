package main

import (
	"math/big"
	"slices"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// The chain has the minimal preset.
const slotsPerEpoch = 8

const gweiPerEther = 1_000_000_000

// These equal the fork versions in the recipe's config.yaml.
var (
	genesisVersion = []byte{0x20, 0, 0, 0x89}
	capellaVersion = []byte{0x20, 0, 0, 0x92}
	denebVersion   = []byte{0x20, 0, 0, 0x93}
	electraVersion = []byte{0x20, 0, 0, 0x94}
)

// The genesis_validators_root. It only separates chains, so it is constant, and the plug-in can sign with it.
var validatorsRoot = hashBytes([]byte("forkhunt"))

// chainConfig is equal on all nodes. The reserve validators follow the validatorCount that the nodes run.
type chainConfig struct {
	genesisTime                  time.Time
	slotDuration                 time.Duration
	validatorCount, electraEpoch int
}

func (chain chainConfig) getCurrentSlot() int {
	return max(0, int(time.Since(chain.genesisTime)/chain.slotDuration))
}

// getFork returns the name and the version of the fork of slot.
func (chain chainConfig) getFork(slot int) (string, []byte) {
	if slot/slotsPerEpoch < chain.electraEpoch {
		return "deneb", denebVersion
	}
	return "electra", electraVersion
}

// getSlotTime returns the time at which percent of slot has passed.
func (chain chainConfig) getSlotTime(slot, percent int) time.Time {
	return chain.genesisTime.Add(chain.slotDuration * time.Duration(100*slot+percent) / 100)
}

// waitForSlot sleeps until percent of the next slot that has not reached that point, and returns that slot.
func (chain chainConfig) waitForSlot(percent int) int {
	slot := max(0, int((time.Since(chain.getSlotTime(0, percent))+chain.slotDuration)/chain.slotDuration))
	time.Sleep(time.Until(chain.getSlotTime(slot, percent)))
	return slot
}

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

func hashPublicKey(publicKey []byte) []byte {
	return hashContainer(publicKey[:chunkSize], publicKey[chunkSize:])
}

func deriveAddress(publicKey []byte) []byte { return hashBytes(publicKey)[:20] }

// encodeCredentials returns withdrawal credentials. With the prefix 0, publicKey is also the withdrawal key.
func encodeCredentials(prefix byte, publicKey []byte) []byte {
	if prefix == 0 {
		return slices.Concat([]byte{0}, hashBytes(publicKey)[1:])
	}
	return slices.Concat([]byte{prefix}, make([]byte, 11), deriveAddress(publicKey))
}

// signRoot returns the signature of the validator with index for the object with root.
func signRoot(index int, root []byte, domainType byte, forkVersion, chainRoot []byte) []byte {
	domain := slices.Concat([]byte{domainType, 0, 0, 0}, hashContainer(forkVersion, chainRoot)[:28])
	// Only a longer tag gives an error.
	point, _ := bls.HashToG2(hashContainer(root, domain), []byte("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"))
	encoded := point.ScalarMultiplication(&point, deriveSecretKey(index)).Bytes()
	return encoded[:]
}
