package core

import "sync"

// recoverState implements the four steps of "Starting" in section 9.
func (n *Node) recoverState(files [FileCount][]byte) {
	frames := readAllFrames(files)
	n.storage.commits = trimMalformedCommits(frames[fileBlocks])
	n.repairFiles(files, frames[fileLog])

	n.ledger = n.loadSnapshot(frames)
	if n.ledger == nil {
		n.ledger = newLedger(n.genesis)
	}
	n.replayCommits()
	n.storage.writeSnapshotIfDue(n.ledger)
	n.enterNextHeight()

	for _, record := range frames[fileLog] {
		n.replayLogRecord(record)
	}

	if n.step == stepPause {
		n.startTimer(timerPause)
		return
	}
	n.store.getRound(n.round)
	if n.step == stepPropose {
		n.startTimer(timerPropose)
	}
	n.startTimer(timerResend)
	n.applyRules()
}

// readAllFrames verifies the checksums of the files concurrently.
func readAllFrames(files [FileCount][]byte) (frames [FileCount][][]byte) {
	var workers sync.WaitGroup
	for file, data := range files {
		if len(data) > 0 {
			workers.Go(func() { frames[file] = readFrames(data) })
		}
	}
	workers.Wait()
	return frames
}

// decodeCommit decodes a payload of the block file, and its block into b.
func decodeCommit(payload []byte, b *block) (commit, bool) {
	r := reader{data: payload}
	c := r.readCommit()
	return c, r.isComplete() && b.decode(c.block)
}

// trimMalformedCommits treats a payload that is not the commit of its height like a corrupt frame.
func trimMalformedCommits(payloads [][]byte) [][]byte {
	var b block
	for i, payload := range payloads {
		if _, ok := decodeCommit(payload, &b); !ok || b.height != uint64(i+1) {
			return payloads[:i]
		}
	}
	return payloads
}

// repairFiles truncates the log and the block file after their last intact frames, then syncs them.
func (n *Node) repairFiles(files [FileCount][]byte, logRecords [][]byte) {
	s := &n.storage
	for file, payloads := range [...][][]byte{fileLog: logRecords, fileBlocks: s.commits} {
		for _, payload := range payloads {
			s.lengths[file] += frameHeaderSize + uint64(len(payload))
		}
		if s.lengths[file] < uint64(len(files[file])) {
			s.truncateFile(File(file), s.lengths[file])
		}
	}
	for _, file := range [...]File{fileLog, fileBlocks} {
		if s.lengths[file] > 0 {
			n.host.SyncFile(file)
		}
	}
}

// loadSnapshot returns the ledger of the highest snapshot whose height is in the block file, or nil.
func (n *Node) loadSnapshot(frames [FileCount][][]byte) *ledger {
	readHeight := func(file File) uint64 {
		if len(frames[file]) == 0 {
			return 0
		}
		r := reader{data: frames[file][0]}
		return r.readU64()
	}
	order := [...]File{fileSnapshotA, fileSnapshotB}
	if readHeight(fileSnapshotB) > readHeight(fileSnapshotA) {
		order = [...]File{fileSnapshotB, fileSnapshotA}
	}
	for _, file := range order {
		height := readHeight(file)
		if height < 1 || height > uint64(len(n.storage.commits)) {
			continue
		}
		if l := decodeSnapshot(n.genesis, frames[file][0]); l != nil {
			var b block
			decodeCommit(n.storage.commits[height-1], &b)
			l.lastID, l.lastTimestamp = computeBlockID(b.encoded), b.timestamp
			n.storage.snapshotHeight, n.storage.snapshotFile = height, file
			return l
		}
	}
	return nil
}

// replayCommits executes and reports the commits after the ledger's height, and sets lastCertificate.
func (n *Node) replayCommits() {
	l, commits := n.ledger, n.storage.commits
	var b block
	for _, payload := range commits[l.lastHeight:] {
		decodeCommit(payload, &b)
		b.id = computeBlockID(b.encoded)
		l.executeBlock(&b)
		n.reportFinalized()
	}
	var last commit
	if len(commits) > 0 {
		last, _ = decodeCommit(commits[len(commits)-1], &b)
	}
	subject := voteSubject{header{typePrecommit, l.lastHeight, last.round}, l.lastID}
	n.lastCertificate.collectSupport(subject, last.votes, n.genesis.keys, l.lastValidators)
}

// replayLogRecord ignores a record that is malformed or of another height.
func (n *Node) replayLogRecord(record []byte) {
	r := reader{data: record}
	switch r.readU8() {
	case recordMessage:
		n.replayMessage(record[1:])
	case recordLock:
		height, round, justification, block := r.readU64(), r.readU32(), r.readVoteList(), r.readBytes(0, maxBlockSize)
		if r.isComplete() && height == n.height {
			n.lockedRound, n.lockedID = round, computeBlockID(block)
			n.validRound, n.validBlock = round, block
			n.validJustification = append(n.validJustification[:0], justification...)
		}
	}
}

func (n *Node) replayMessage(message []byte) {
	r := reader{data: message}
	h, signer := r.readHeader(), int(r.readU8())
	if h.height != n.height || h.round > maxRound || signer >= len(n.genesis.keys) {
		return
	}
	switch {
	case h.messageType == typeProposal && new(proposal).decode(message):
		n.step = stepPropose
	case h.messageType == typePrevote && len(message) == voteSize:
		n.step = stepPrevote
	case h.messageType == typePrecommit && len(message) == voteSize:
		n.step = stepPrecommit
	default:
		return
	}
	n.round = h.round
	n.published = append(n.published, message)
	n.storeMessage(message)
}
