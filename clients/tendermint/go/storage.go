package main

import (
	"bytes"
	"io"

	"github.com/cometbft/cometbft/internal/consensus"
	"github.com/cometbft/cometbft/types"
)

const (
	chainFile = iota
	walFile
	signerFile
	fileCount
)

// frameFile is an append-only file of length-prefixed frames. Appends are buffered until the next sync.
type frameFile struct {
	number uint16
	size   uint64
	buffer []byte
}

// openFile returns the complete frames of a file, after it has removed a torn one and synced the rest.
func openFile(number uint16) (*frameFile, [][]byte) {
	var frames [][]byte
	content := fileContents[number]
	rest := content
	for len(rest) >= 4 && int(littleEndian.Uint32(rest)) <= len(rest)-4 {
		end := 4 + littleEndian.Uint32(rest)
		frames, rest = append(frames, rest[4:end]), rest[end:]
	}
	file := &frameFile{number: number, size: uint64(len(content) - len(rest))}
	if len(content) > 0 {
		emitRecord(kindTruncate, number, nil, file.size)
		emitRecord(kindSync, number, nil)
	}
	fileContents[number] = nil
	return file, frames
}

func (file *frameFile) appendFrame(prefix, data []byte) {
	file.buffer = littleEndian.AppendUint32(file.buffer, uint32(len(prefix)+len(data)))
	file.buffer = append(append(file.buffer, prefix...), data...)
}

func (file *frameFile) sync() {
	if len(file.buffer) > 0 {
		emitRecord(kindWrite, file.number, file.buffer, file.size)
		emitRecord(kindSync, file.number, nil)
		file.size += uint64(len(file.buffer))
		file.buffer = file.buffer[:0]
	}
}

func (file *frameFile) clear() {
	emitRecord(kindTruncate, file.number, nil, 0)
	file.size, file.buffer = 0, file.buffer[:0]
}

// The first byte of a frame in the write-ahead log.
const (
	frameEndHeight = iota // The first frame: the last decided height.
	frameEntry            // An entry in CometBFT's encoding.
	frameValue            // A value whose block later entries name.
	frameClaim            // A peer's claim of a majority, which CometBFT does not log.
)

// writeAheadLog is a consensus.WAL that keeps the current height only.
type writeAheadLog struct {
	file      *frameFile
	endHeight int64
	// The frames that remain to be replayed, and the unread part of the current entry.
	frames [][]byte
	entry  bytes.Reader
	// Read reports io.EOF after this many more frames.
	frameBudget int
	replayFrame func(kind byte, data []byte)
}

func openWriteAheadLog(endHeight int64, replayFrame func(kind byte, data []byte)) *writeAheadLog {
	file, frames := openFile(walFile)
	wal := &writeAheadLog{file: file, endHeight: endHeight, replayFrame: replayFrame}
	if len(frames) > 0 && int64(littleEndian.Uint64(frames[0][1:])) == endHeight {
		wal.frames = frames[1:]
	} else {
		wal.reset(endHeight)
	}
	return wal
}

func (wal *writeAheadLog) reset(endHeight int64) {
	wal.endHeight, wal.frames = endHeight, nil
	wal.file.clear()
	wal.file.appendFrame([]byte{frameEndHeight}, littleEndian.AppendUint64(nil, uint64(endHeight)))
}

func (wal *writeAheadLog) Write(message consensus.WALMessage) error {
	switch message := message.(type) {
	case types.EventDataRoundState:
		return nil // Recovery ignores these entries.
	case consensus.EndHeightMessage:
		wal.reset(message.Height)
		return nil
	}
	return consensus.NewWALEncoder(entryWriter{wal.file}).Encode(&consensus.TimedWALMessage{Msg: message})
}

func (wal *writeAheadLog) WriteSync(message consensus.WALMessage) error {
	defer wal.file.sync()
	return wal.Write(message)
}

func (wal *writeAheadLog) FlushAndSync() error {
	wal.file.sync()
	return nil
}

func (wal *writeAheadLog) SearchForEndHeight(
	height int64, _ *consensus.WALSearchOptions,
) (io.ReadCloser, bool, error) {
	return io.NopCloser(wal), height == wal.endHeight, nil
}

// Read returns CometBFT's entries. It replays the adapter's frames when it reaches them.
func (wal *writeAheadLog) Read(buffer []byte) (int, error) {
	for wal.entry.Len() == 0 && len(wal.frames) > 0 && wal.frameBudget > 0 {
		wal.frameBudget--
		kind, data := wal.frames[0][0], wal.frames[0][1:]
		wal.frames = wal.frames[1:]
		if kind == frameEntry {
			wal.entry.Reset(data)
		} else {
			wal.replayFrame(kind, data)
		}
	}
	return wal.entry.Read(buffer)
}

func (*writeAheadLog) Start() error { return nil }
func (*writeAheadLog) Stop() error  { return nil }
func (*writeAheadLog) Wait()        {}

type entryWriter struct{ file *frameFile }

func (writer entryWriter) Write(entry []byte) (int, error) {
	writer.file.appendFrame([]byte{frameEntry}, entry)
	return len(entry), nil
}
