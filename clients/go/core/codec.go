package core

// The fixed-width helpers replace encoding/binary, which would link reflect into the wasm build.

func loadU32(b []byte) uint32 {
	_ = b[3]
	return uint32(b[0]) | uint32(b[1])<<8 | uint32(b[2])<<16 | uint32(b[3])<<24
}

func loadU64(b []byte) uint64 {
	_ = b[7]
	return uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16 | uint64(b[3])<<24 |
		uint64(b[4])<<32 | uint64(b[5])<<40 | uint64(b[6])<<48 | uint64(b[7])<<56
}

func storeU32(b []byte, v uint32) {
	_ = b[3]
	b[0], b[1], b[2], b[3] = byte(v), byte(v>>8), byte(v>>16), byte(v>>24)
}

func storeU64(b []byte, v uint64) {
	_ = b[7]
	b[0], b[1], b[2], b[3] = byte(v), byte(v>>8), byte(v>>16), byte(v>>24)
	b[4], b[5], b[6], b[7] = byte(v>>32), byte(v>>40), byte(v>>48), byte(v>>56)
}

func appendU32(b []byte, v uint32) []byte {
	return append(b, byte(v), byte(v>>8), byte(v>>16), byte(v>>24))
}

func appendU64(b []byte, v uint64) []byte {
	return append(b, byte(v), byte(v>>8), byte(v>>16), byte(v>>24),
		byte(v>>32), byte(v>>40), byte(v>>48), byte(v>>56))
}

func appendID(b []byte, id hashID) []byte {
	return appendU64(appendU64(b, id.low), id.high)
}

func appendVarint(b []byte, v uint64) []byte {
	for ; v >= 0x80; v >>= 7 {
		b = append(b, byte(v)|0x80)
	}
	return append(b, byte(v))
}

func appendBytes[T []byte | string](b []byte, content T) []byte {
	return append(appendVarint(b, uint64(len(content))), content...)
}

// A reader decodes the types of section 1. An error is sticky and later reads return zero values, so
// callers check once, with isComplete. Returned slices alias data.
type reader struct {
	data   []byte
	offset int
	failed bool
}

func (r *reader) fail() {
	r.failed, r.offset = true, len(r.data)
}

func (r *reader) hasMore() bool {
	return r.offset < len(r.data)
}

// isComplete reports whether the whole input was consumed without an error.
func (r *reader) isComplete() bool {
	return !r.failed && r.offset == len(r.data)
}

func (r *reader) readRaw(length int) []byte {
	if length > len(r.data)-r.offset {
		r.fail()
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset]
}

func (r *reader) readU8() uint8 {
	if !r.hasMore() {
		r.fail()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

func (r *reader) readU32() uint32 {
	if b := r.readRaw(4); len(b) == 4 {
		return loadU32(b)
	}
	return 0
}

func (r *reader) readU64() uint64 {
	if b := r.readRaw(8); len(b) == 8 {
		return loadU64(b)
	}
	return 0
}

func (r *reader) readID() hashID {
	return hashID{low: r.readU64(), high: r.readU64()}
}

func (r *reader) readVarint() uint64 {
	var value uint64
	for shift := uint(0); ; shift += 7 {
		b := r.readU8()
		overflows := shift == 63 && b > 1
		overlong := shift > 0 && b == 0
		if overflows || overlong {
			r.fail()
			return 0
		}
		value |= uint64(b&0x7F) << shift
		if b < 0x80 {
			return value
		}
	}
}

// readCount reads a varint from minimum to maximum.
func (r *reader) readCount(minimum, maximum int) int {
	count := r.readVarint()
	if count < uint64(minimum) || count > uint64(maximum) {
		r.fail()
		return 0
	}
	return int(count)
}

func (r *reader) readBytes(minimum, maximum int) []byte {
	// Most lengths take one byte, and calls are slow in wasm.
	if r.hasMore() {
		if length := int(r.data[r.offset]); length < 0x80 && length >= minimum && length <= maximum {
			r.offset++
			return r.readRaw(length)
		}
	}
	return r.readRaw(r.readCount(minimum, maximum))
}

func (r *reader) readAddress() []byte {
	return r.readBytes(1, maxAddressSize)
}
