package core

import "slices"

// File is a file number of section 9.
type File uint16

const (
	fileLog File = iota
	fileBlocks
	fileSnapshotA
	fileSnapshotB

	// FileCount is the number of files that a Node uses, from 0.
	FileCount
)

const (
	frameHeaderSize  = 12
	keyChecksum      = 7
	snapshotInterval = 4

	recordMessage = 1
	recordLock    = 2
)

// storage writes the files of section 9.
type storage struct {
	host    Host
	lengths [FileCount]uint64
	// The payloads of the block file, by height - 1. A Host cannot read, so catch-up needs a copy.
	commits [][]byte

	snapshotHeight uint64 // of the newest snapshot, or 0
	snapshotFile   File   // the file that holds it, if any

	frame []byte // reused by every write
}

// beginFrame returns a buffer with room for the frame header. The caller appends the payload.
func (s *storage) beginFrame() []byte {
	return slices.Grow(s.frame[:0], frameHeaderSize)[:frameHeaderSize]
}

func (s *storage) appendFrame(file File, frame []byte) {
	payload := frame[frameHeaderSize:]
	storeU32(frame, uint32(len(payload)))
	storeU64(frame[4:], computeHash64(keyChecksum, payload))
	s.host.WriteFile(file, s.lengths[file], frame)
	s.lengths[file] += uint64(len(frame))
	s.frame = frame
}

// readFrames returns the payloads before the first frame that is incomplete or has a wrong checksum.
func readFrames(data []byte) (payloads [][]byte) {
	for len(data) >= frameHeaderSize {
		length, checksum, rest := loadU32(data), loadU64(data[4:]), data[frameHeaderSize:]
		if uint64(length) > uint64(len(rest)) || computeHash64(keyChecksum, rest[:length]) != checksum {
			break
		}
		payloads, data = append(payloads, rest[:length]), rest[length:]
	}
	return payloads
}

func (s *storage) truncateFile(file File, length uint64) {
	s.host.TruncateFile(file, length)
	s.lengths[file] = length
}

func (s *storage) truncateLog() {
	s.truncateFile(fileLog, 0)
}

func (s *storage) logMessage(message []byte) {
	s.appendFrame(fileLog, append(append(s.beginFrame(), recordMessage), message...))
}

func (s *storage) logLock(height uint64, round uint32, justification voteList, block []byte) {
	frame := appendU32(appendU64(append(s.beginFrame(), recordLock), height), round)
	s.appendFrame(fileLog, appendBytes(appendVoteList(frame, justification), block))
}

// appendCommit appends a commit to the block file and syncs it.
func (s *storage) appendCommit(block []byte, c *certificate) {
	frame := appendCertificate(appendBytes(s.beginFrame(), block), c)
	s.appendFrame(fileBlocks, frame)
	s.host.SyncFile(fileBlocks)
	s.commits = append(s.commits, slices.Clone(frame[frameHeaderSize:]))
}

func (s *storage) writeSnapshotIfDue(l *ledger) {
	if l.lastHeight-s.snapshotHeight < snapshotInterval {
		return
	}
	file := fileSnapshotA
	if s.snapshotFile == fileSnapshotA {
		file = fileSnapshotB
	}
	s.truncateFile(file, 0)
	s.appendFrame(file, appendSnapshot(s.beginFrame(), l))
	s.host.SyncFile(file)
	s.snapshotHeight, s.snapshotFile = l.lastHeight, file
}

func appendSnapshot(b []byte, l *ledger) []byte {
	b = append(appendU64(b, l.lastHeight), l.accounts.encodeSection()...)
	b = appendQueue(appendStakes(b, l.stakes), l.queue)
	return appendValidators(appendValidators(b, l.validators), l.lastValidators)
}

// decodeSnapshot returns a ledger without lastID and lastTimestamp, or nil if payload is malformed
// or breaks an invariant that execution relies on.
func decodeSnapshot(g *genesis, payload []byte) *ledger {
	const minAccountSize = 18
	r, nodeCount := reader{data: payload}, len(g.keys)
	l := &ledger{genesis: g, lastHeight: r.readU64()}
	l.accounts = newAccountTable(r.readAccounts(len(payload) / minAccountSize))
	l.stakes = make([]uint64, r.readCount(nodeCount, nodeCount))
	for i := range l.stakes {
		l.stakes[i] = r.readU64()
	}
	l.queue = make([]stakeChange, r.readCount(0, maxQueueEntries))
	for i := range l.queue {
		l.queue[i] = stakeChange{dueHeight: r.readU64(), node: r.readU8(), kind: stepKind(r.readU8()), amount: r.readU64()}
	}
	l.validators = r.readValidators(nodeCount)
	l.lastValidators = r.readValidators(nodeCount)
	if !r.isComplete() {
		return nil
	}
	for _, change := range l.queue {
		if int(change.node) >= nodeCount || change.kind != kindBond && change.kind != kindUnbond {
			return nil
		}
		if _, ok := l.computeAvailableStake(int(change.node)); !ok {
			return nil
		}
	}
	if _, ok := l.sumStakesAndBonds(); !ok {
		return nil
	}
	l.initializeCaches()
	return l
}
