package main

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	chunkSize  = 32
	offsetSize = 4
)

// variableField is the encoding of a container's field whose size is not fixed.
type variableField []byte

func encodeUint64(value uint64) []byte { return binary.LittleEndian.AppendUint64(nil, value) }

// encodeContainer takes a []byte or a variableField for each field.
func encodeContainer(fields ...any) []byte {
	fixedSize := 0
	for _, field := range fields {
		if encoded, isFixed := field.([]byte); isFixed {
			fixedSize += len(encoded)
		} else {
			fixedSize += offsetSize
		}
	}
	var fixedPart, variablePart []byte
	for _, field := range fields {
		if encoded, isFixed := field.([]byte); isFixed {
			fixedPart = append(fixedPart, encoded...)
		} else {
			fixedPart = binary.LittleEndian.AppendUint32(fixedPart, uint32(fixedSize+len(variablePart)))
			variablePart = append(variablePart, field.(variableField)...)
		}
	}
	return append(fixedPart, variablePart...)
}

func hashBytes(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:]
}

func padChunk(data []byte) []byte { return slices.Concat(data, make([]byte, chunkSize-len(data))) }

// merkleize returns the root of a tree with room for limit chunks. Missing chunks and bytes are zeros.
func merkleize(limit uint64, chunks ...[]byte) []byte {
	zeroRoot, layer := padChunk(nil), [][]byte{}
	for _, chunk := range chunks {
		layer = append(layer, padChunk(chunk))
	}
	for width := uint64(1); width < limit; width *= 2 {
		var parents [][]byte
		for pair := range slices.Chunk(layer, 2) {
			parents = append(parents, hashBytes(pair[0], append(pair[1:len(pair):len(pair)], zeroRoot)[0]))
		}
		layer, zeroRoot = parents, hashBytes(zeroRoot, zeroRoot)
	}
	return append(layer, zeroRoot)[0]
}

func hashContainer(fieldRoots ...[]byte) []byte {
	return merkleize(uint64(len(fieldRoots)), fieldRoots...)
}

func hashEmptyList(limit uint64) []byte { return hashContainer(merkleize(limit), nil) }
