package core

import "slices"

const maxMempoolEntries = 256

type mempoolEntry struct {
	checksum  uint64 // makes most comparisons one word long
	encoded   string
	finalized bool
}

// A mempool is the list of section 7, in arrival order.
type mempool struct {
	entries []mempoolEntry
}

// findEntry returns the entry that equals encoded, or nil.
func (m *mempool) findEntry(encoded []byte, checksum uint64) *mempoolEntry {
	for i := range m.entries {
		if entry := &m.entries[i]; entry.checksum == checksum && entry.encoded == string(encoded) {
			return entry
		}
	}
	return nil
}

// admitTransaction appends encoded if it is admissible, and reports whether it was.
func (m *mempool) admitTransaction(encoded []byte, l *ledger) bool {
	var t transaction
	if len(encoded) > maxTransactionSize || len(m.entries) >= maxMempoolEntries || !t.decode(encoded) {
		return false
	}
	checksum := computeHash64(0, encoded)
	if m.findEntry(encoded, checksum) != nil {
		return false
	}
	if t.expiry < l.lastTimestamp {
		return false
	}
	if sender := l.accounts.findAccount(t.sender); sender != nil && t.nonce < sender.nonce {
		return false
	}
	m.entries = append(m.entries, mempoolEntry{checksum: checksum, encoded: string(encoded)})
	return true
}

// removeFinalized removes the entries that equal a transaction of b.
func (m *mempool) removeFinalized(b *block) {
	if len(m.entries) == 0 {
		return
	}
	for r := (reader{data: b.transactions}); r.hasMore(); {
		encoded := r.readTransactionBytes()
		if entry := m.findEntry(encoded, computeHash64(0, encoded)); entry != nil {
			entry.finalized = true
		}
	}
	m.entries = slices.DeleteFunc(m.entries, func(entry mempoolEntry) bool { return entry.finalized })
}

// appendTransactions encodes the transaction list of a new block.
func (m *mempool) appendTransactions(b []byte) []byte {
	selected := m.entries[:min(len(m.entries), maxBlockTransactions)]
	b = appendVarint(b, uint64(len(selected)))
	for i := range selected {
		b = appendBytes(b, selected[i].encoded)
	}
	return b
}
