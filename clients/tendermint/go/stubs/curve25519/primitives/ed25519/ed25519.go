// Package ed25519 forwards CometBFT's signature checks to the adapter, which uses a keyed hash.
package ed25519

import (
	"errors"
	"io"
	"slices"
)

type (
	PublicKey  []byte
	PrivateKey []byte
	Options    struct{ Verify int }
)

const VerifyOptionsZIP_215 = 0

// Verify is set by the adapter.
var Verify func(key PublicKey, message, signature []byte) bool

func Sign(PrivateKey, []byte) []byte                       { panic(errors.ErrUnsupported) }
func NewKeyFromSeed([]byte) PrivateKey                     { panic(errors.ErrUnsupported) }
func GenerateKey(io.Reader) (PublicKey, PrivateKey, error) { return nil, nil, errors.ErrUnsupported }

type BatchVerifier struct{ results []bool }

func NewBatchVerifier() *BatchVerifier { return &BatchVerifier{} }

func (batch *BatchVerifier) Add(key PublicKey, message, signature []byte) {
	batch.results = append(batch.results, Verify(key, message, signature))
}

// Verify reports whether the batch has entries and all are valid, and the result of each.
func (batch *BatchVerifier) Verify(io.Reader) (bool, []bool) {
	return len(batch.results) > 0 && !slices.Contains(batch.results, false), batch.results
}
