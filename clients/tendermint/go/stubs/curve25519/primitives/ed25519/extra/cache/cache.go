// Package cache has the verifier that CometBFT calls. It caches nothing.
package cache

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

type (
	Cache    struct{}
	Verifier struct{}
)

func NewLRUCache(int) Cache      { return Cache{} }
func NewVerifier(Cache) Verifier { return Verifier{} }

func (Verifier) VerifyWithOptions(key ed25519.PublicKey, message, signature []byte, _ *ed25519.Options) bool {
	return ed25519.Verify(key, message, signature)
}

func (Verifier) AddWithOptions(
	batch *ed25519.BatchVerifier, key ed25519.PublicKey, message, signature []byte, _ *ed25519.Options,
) {
	batch.Add(key, message, signature)
}
