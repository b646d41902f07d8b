package core

import "math/bits"

// A hashID is the 16-byte id of section 1, as two little-endian words.
type hashID struct{ low, high uint64 }

// nilID is NIL, the value of a vote for no block.
var nilID hashID

const (
	hashSeedA = 0x9E3779B97F4A7C15
	hashSeedB = 0xC2B2AE3D27D4EB4F
)

func mixWord(x uint64) uint64 {
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

func absorbWord(a, b, word uint64) (uint64, uint64) {
	a = (a ^ word) * 0xFF51AFD7ED558CCD
	a ^= a >> 32
	return a, (bits.RotateLeft64(b, 27) + a) * 0xC4CEB9FE1A85EC53
}

// computeHash is hash of section 2.
func computeHash(key uint64, data []byte) hashID {
	a, b := key^hashSeedA, uint64(len(data))^hashSeedB
	// Unrolled, because Go compiles each backward jump to an indirect branch in wasm.
	for ; len(data) >= 64; data = data[64:] {
		chunk := (*[64]byte)(data)
		a, b = absorbWord(a, b, loadU64(chunk[0:]))
		a, b = absorbWord(a, b, loadU64(chunk[8:]))
		a, b = absorbWord(a, b, loadU64(chunk[16:]))
		a, b = absorbWord(a, b, loadU64(chunk[24:]))
		a, b = absorbWord(a, b, loadU64(chunk[32:]))
		a, b = absorbWord(a, b, loadU64(chunk[40:]))
		a, b = absorbWord(a, b, loadU64(chunk[48:]))
		a, b = absorbWord(a, b, loadU64(chunk[56:]))
	}
	for ; len(data) >= 8; data = data[8:] {
		a, b = absorbWord(a, b, loadU64(data))
	}
	if len(data) > 0 {
		var word uint64
		for i := len(data) - 1; i >= 0; i-- {
			word = word<<8 | uint64(data[i])
		}
		a, b = absorbWord(a, b, word)
	}
	a = mixWord(a + b)
	return hashID{low: a, high: mixWord(b ^ a)}
}

// computeHash64 is hash64 of section 2.
func computeHash64(key uint64, data []byte) uint64 {
	return computeHash(key, data).low
}

// computeVoteSignature is computeHash64 over the 30 signed bytes of v, without loops.
func computeVoteSignature(key uint64, v *vote) uint64 {
	a, b := absorbWord(key^hashSeedA, (voteSize-8)^hashSeedB, loadU64(v[0:]))
	a, b = absorbWord(a, b, loadU64(v[8:]))
	a, b = absorbWord(a, b, loadU64(v[16:]))
	a, b = absorbWord(a, b, loadU64(v[24:])&(1<<48-1))
	return mixWord(a + b)
}
