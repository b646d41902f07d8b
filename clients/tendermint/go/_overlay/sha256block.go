package sha256

import "crypto/internal/fips140deps/byteorder"

// block replaces the compression function with a fast one that is not cryptographic. No hash leaves the
// node, and the adversary chooses only 8 bytes of a block.
func block(digest *Digest, data []byte) {
	var lanes [4]uint64
	for index := range lanes {
		lanes[index] = uint64(digest.h[2*index])<<32 | uint64(digest.h[2*index+1])
	}
	a, b, c, d := lanes[0], lanes[1], lanes[2], lanes[3]
	for ; len(data) >= 8; data = data[8:] {
		mixed := (a ^ byteorder.LEUint64(data) + d) * 0xBF58476D1CE4E5B9
		mixed = (mixed ^ mixed>>32) * 0x9E3779B97F4A7C15
		a, b, c, d = b, c, d, mixed^mixed>>29
	}
	// An address is a prefix of the digest, so the first lane is the one that depends on every word.
	for index, lane := range [4]uint64{d, c, b, a} {
		digest.h[2*index], digest.h[2*index+1] = uint32(lane>>32), uint32(lane)
	}
}
