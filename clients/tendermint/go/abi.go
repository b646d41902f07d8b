// Command forkhunt hosts CometBFT's consensus state machine as a WASI reactor module
// (spec/abi.md, docs/tendermint.md).
package main

import (
	"bytes"
	"encoding/binary"
	"unsafe"
)

const (
	kindFile = iota + 1
	kindStart
	kindMessage
	kindTimer
)

const (
	kindSend = iota + 16
	kindSetTimer
	_
	kindWrite
	kindTruncate
	kindSync
	kindFinalize
	kindState
)

const allNodes = 0xFFFF

var (
	littleEndian = binary.LittleEndian
	inbox        [131072]byte
	outbox       = make([]byte, 0, 16<<10)
	fileContents [fileCount][]byte
	current      *node
)

// main is never called in a reactor module.
func main() {}

//go:wasmimport wasi_snapshot_preview1 random_get
func getRandomBytes(buffer *uint32, length uint32) uint32

//go:wasmexport forkhunt_inbox
func getInboxAddress() unsafe.Pointer {
	return unsafe.Pointer(&inbox)
}

//go:wasmexport forkhunt_step
func runStep(length uint32) uint64 {
	outbox = outbox[:0]
	for offset := uint32(0); offset < length; {
		header := littleEndian.Uint64(inbox[offset:])
		size := uint32(header >> 32)
		handleRecord(uint16(header), uint16(header>>16), inbox[offset+8:][:size:size])
		offset += 8 + (size+7)&^7
	}
	return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(outbox))))<<32 | uint64(len(outbox))
}

func handleRecord(kind, argument uint16, payload []byte) {
	switch kind {
	case kindFile:
		if argument < fileCount {
			fileContents[argument] = append(fileContents[argument], payload...)
		}
		return
	case kindStart:
		current = startNode(byte(argument), decodeGenesis(payload))
	case kindMessage:
		current.backlog = append(current.backlog, peerMessage{argument, bytes.Clone(payload)})
	case kindTimer:
		current.handleTimer(argument)
	default:
		return
	}
	current.processBacklog()
}

// emitRecord appends an outbox record whose payload is words, then data.
func emitRecord(kind, argument uint16, data []byte, words ...uint64) {
	size := uint64(8*len(words) + len(data))
	outbox = littleEndian.AppendUint64(outbox, size<<32|uint64(argument)<<16|uint64(kind))
	for _, word := range words {
		outbox = littleEndian.AppendUint64(outbox, word)
	}
	var padding [8]byte
	outbox = append(append(outbox, data...), padding[:-len(data)&7]...)
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
