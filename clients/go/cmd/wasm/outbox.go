//go:build wasip1

package main

import (
	"slices"
	"time"

	"clients/go/core"
)

// Outbox record kinds.
const (
	kindSend = iota + 16
	kindSetTimer
	kindCancelTimer
	kindWrite
	kindTruncate
	kindSync
	kindFinalize
	kindState
)

// initialRecords is static so that ordinary steps never grow the outbox. Unused pages cost nothing.
var initialRecords [64 << 10]byte

// An outbox is the core.Host that encodes outputs as records.
type outbox struct {
	records []byte
}

func (o *outbox) reset() {
	if o.records == nil {
		o.records = initialRecords[:]
	}
	o.records = o.records[:0]
}

// addRecord appends a record and returns its payload for the caller to fill.
func (o *outbox) addRecord(kind, argument uint16, payloadSize int) []byte {
	start, size := len(o.records), recordHeaderSize+(payloadSize+7)&^7
	o.records = slices.Grow(o.records, size)[:start+size]
	record := o.records[start:]
	// Zero padding keeps the output independent of earlier steps.
	storeU64(record[size-8:], 0)
	storeU64(record, uint64(kind)|uint64(argument)<<16|uint64(payloadSize)<<32)
	return record[recordHeaderSize : recordHeaderSize+payloadSize]
}

// storeU64 replaces encoding/binary, which would link reflect.
func storeU64(b []byte, v uint64) {
	_ = b[7]
	b[0], b[1], b[2], b[3] = byte(v), byte(v>>8), byte(v>>16), byte(v>>24)
	b[4], b[5], b[6], b[7] = byte(v>>32), byte(v>>40), byte(v>>48), byte(v>>56)
}

func (o *outbox) SendMessage(destination int, message []byte) {
	copy(o.addRecord(kindSend, uint16(destination), len(message)), message)
}

func (o *outbox) SetTimer(timer core.Timer, delayMillis uint64) {
	storeU64(o.addRecord(kindSetTimer, uint16(timer), 8), delayMillis)
}

func (o *outbox) CancelTimer(timer core.Timer) {
	o.addRecord(kindCancelTimer, uint16(timer), 0)
}

func (o *outbox) WriteFile(file core.File, offset uint64, data []byte) {
	payload := o.addRecord(kindWrite, uint16(file), 8+len(data))
	storeU64(payload, offset)
	copy(payload[8:], data)
}

func (o *outbox) TruncateFile(file core.File, length uint64) {
	storeU64(o.addRecord(kindTruncate, uint16(file), 8), length)
}

func (o *outbox) SyncFile(file core.File) {
	o.addRecord(kindSync, uint16(file), 0)
}

func (o *outbox) ReportFinalized(height uint64, value []byte, weights []uint64, detail []byte) {
	payload := o.addRecord(kindFinalize, 0, 16+len(value)+8*len(weights)+len(detail))
	storeU64(payload, height)
	storeU64(payload[8:], uint64(len(value))|uint64(len(weights))<<32)
	offset := 16 + copy(payload[16:], value)
	for _, weight := range weights {
		storeU64(payload[offset:], weight)
		offset += 8
	}
	copy(payload[offset:], detail)
}

func (o *outbox) ReportState(height uint64, round, code uint32) {
	payload := o.addRecord(kindState, 0, 16)
	storeU64(payload, height)
	storeU64(payload[8:], uint64(round)|uint64(code)<<32)
}

func (o *outbox) ReadWallClock() int64 {
	return time.Now().UnixMilli()
}
