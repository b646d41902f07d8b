package core

import "sync"

func (n *Node) sendStatus(peer int, round uint32) {
	n.scratch = appendHeader(n.scratch[:0], header{typeStatus, n.height, round})
	n.host.SendMessage(peer, n.scratch)
}

// receiveStatus answers a peer that is behind with BLOCKS (section 8.5).
func (n *Node) receiveStatus(peer int, message []byte) {
	r := reader{data: message}
	start := r.readHeader().height
	if !r.isComplete() || start < 1 || start >= n.height {
		return
	}
	commits := n.storage.commits[start-1:]
	b := append(appendHeader(n.scratch[:0], header{typeBlocks, start, 0}), 0)
	for _, encoded := range commits[:min(len(commits), maxCommitsPerMessage)] {
		if len(b)+len(encoded) > MaxMessageSize {
			break
		}
		b = append(b, encoded...)
		b[headerSize]++ // the count is a one-byte varint
	}
	n.scratch = b
	n.host.SendMessage(peer, b)
}

// A receivedCommit is an entry of a BLOCKS message.
type receivedCommit struct {
	commit
	decoded block
	decodes bool
}

func decodeBlocksMessage(message []byte) ([]receivedCommit, bool) {
	r := reader{data: message, offset: headerSize}
	commits := make([]receivedCommit, r.readCount(1, maxCommitsPerMessage))
	for i := range commits {
		commits[i].commit = r.readCommit()
	}
	return commits, r.isComplete()
}

func (n *Node) receiveBlocks(peer int, message []byte) {
	commits, ok := decodeBlocksMessage(message)
	if !ok {
		return
	}
	decodeBlocks(commits, n.height)

	startHeight := n.height
	for i := range commits {
		c := &commits[i]
		if !c.decodes {
			break
		}
		if c.decoded.height < n.height {
			continue
		}
		var support certificate
		if !n.verifyCommit(c, &support) {
			break
		}
		n.finalizeBlock(&c.decoded, &support)
	}
	if n.height > startHeight {
		n.sendStatus(peer, 0)
	}
}

// decodeBlocks decodes every block, and computes concurrently the ids of those from startHeight on.
func decodeBlocks(commits []receivedCommit, startHeight uint64) {
	var workers sync.WaitGroup
	for i := range commits {
		c := &commits[i]
		c.decodes = c.decoded.decode(c.block)
		if c.decodes && c.decoded.height >= startHeight {
			workers.Go(func() { c.decoded.id = computeBlockID(c.block) })
		}
	}
	workers.Wait()
}

// verifyCommit reports whether c finalizes the node's height, and sets support to its supporting votes.
func (n *Node) verifyCommit(c *receivedCommit, support *certificate) bool {
	if !n.ledger.isValidBlock(&c.decoded) {
		return false
	}
	validators := n.ledger.validators
	subject := voteSubject{header{typePrecommit, n.height, c.round}, c.decoded.id}
	return validators.isQuorum(support.collectSupport(subject, c.votes, n.genesis.keys, validators))
}
