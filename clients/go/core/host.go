// Package core implements the Nerova stand-in protocol. It does no I/O: a Node takes inputs through
// its Handle methods and produces outputs through a Host. Section numbers refer to spec/protocol.md.
package core

// Broadcast is the destination that stands for all other nodes.
const Broadcast = 0xFFFF

// Host applies a node's outputs in call order. Slice arguments are valid only during the call.
type Host interface {
	SendMessage(destination int, message []byte)
	SetTimer(timer Timer, delayMillis uint64)
	CancelTimer(timer Timer)
	WriteFile(file File, offset uint64, data []byte)
	TruncateFile(file File, length uint64)
	SyncFile(file File)
	ReportFinalized(height uint64, value []byte, weights []uint64, detail []byte)
	ReportState(height uint64, round, code uint32)
	// ReadWallClock returns milliseconds since 1970.
	ReadWallClock() int64
}
