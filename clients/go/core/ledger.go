package core

import (
	"math/bits"
	"slices"
)

const maxTimestampIncrease = 3_600_000

// The hash keys of section 6.5.
const (
	keyAccounts = iota + 1
	keyResults
	keyStakes
	keyQueue
	keyValidators
	keyStateRoot
)

type stakeChange struct {
	dueHeight uint64
	node      uint8
	kind      stepKind
	amount    uint64
}

// A ledger is the state of section 6 after the last executed block.
type ledger struct {
	genesis *genesis

	lastHeight    uint64
	lastID        hashID
	lastTimestamp uint64

	accounts       accountTable
	stakes         []uint64
	queue          []stakeChange
	validators     *validatorSet // of lastHeight + 1
	lastValidators *validatorSet // of lastHeight; empty at genesis

	// The reports of the last executed block.
	value  []byte
	detail []byte

	// Caches.
	nodeAccounts     []*account // by node index
	stakesDigest     hashID
	validatorsDigest hashID

	// Working state of executeBlock, kept to reuse the buffers.
	pool    uint64
	results []byte
	undoLog []undoEntry
	scratch []byte
}

// newLedger returns the ledger of block 0. It takes ownership of g.accounts.
func newLedger(g *genesis) *ledger {
	l := &ledger{
		genesis:        g,
		lastID:         g.id,
		lastTimestamp:  g.timestamp,
		accounts:       newAccountTable(g.accounts),
		stakes:         slices.Clone(g.stakes),
		validators:     chooseValidators(g, g.stakes),
		lastValidators: newValidatorSet(nil, g.stakes),
	}
	l.initializeCaches()
	return l
}

func (l *ledger) initializeCaches() {
	l.nodeAccounts = make([]*account, len(l.stakes))
	l.scratch = make([]byte, 0, 1+9*len(l.stakes))
	l.updateStakeDigests()
}

// isValidBlock reports whether the decoded block b is valid at the next height (section 5).
func (l *ledger) isValidBlock(b *block) bool {
	if b.height != l.lastHeight+1 || b.parentID != l.lastID {
		return false
	}
	if b.timestamp <= l.lastTimestamp || b.timestamp-l.lastTimestamp > maxTimestampIncrease {
		return false
	}
	proposer := l.genesis.findNode(b.proposer)
	return proposer >= 0 && l.validators.powers[proposer] > 0
}

// executeBlock runs the five stages of section 6, and sets value and detail.
func (l *ledger) executeBlock(b *block) {
	l.pool = l.genesis.blockReward
	l.results = l.results[:0]
	for r := (reader{data: b.transactions}); r.hasMore(); {
		l.results = append(l.results, byte(l.executeTransaction(r.readTransactionBytes(), b)))
	}
	l.payRewards(b)
	stakesChanged := l.applyStakeChanges(b.height)

	l.lastValidators = l.validators
	if stakesChanged {
		if next := chooseValidators(l.genesis, l.stakes); next != nil {
			l.validators = next
		}
		l.updateStakeDigests()
	}

	l.lastHeight, l.lastID, l.lastTimestamp = b.height, b.id, b.timestamp
	l.computeFinalizedValue()
}

// findNodeAccount returns the account of node, or nil.
func (l *ledger) findNodeAccount(node int) *account {
	a := l.nodeAccounts[node]
	if a == nil || a.deleted {
		a = l.accounts.byAddress[l.genesis.addresses[node]]
		l.nodeAccounts[node] = a
	}
	return a
}

func (l *ledger) creditAddress(address []byte, amount uint64) {
	a, _ := l.accounts.findOrCreateAccount(address)
	a.credit(amount)
}

// payRewards implements section 6.2.
func (l *ledger) payRewards(b *block) {
	validators := l.lastValidators
	var parent certificate
	subject := voteSubject{header{typePrecommit, b.height - 1, b.parentRound}, b.parentID}
	parent.collectSupport(subject, b.parentVotes, l.genesis.keys, validators)

	// In ranking order, so the first has the highest power and, on a tie, the lowest address.
	eligible := make([]uint8, 0, maxNodes)
	var eligiblePower uint64
	for _, node := range validators.ranking {
		if parent.signers.contains(int(node)) && l.findNodeAccount(int(node)) != nil {
			eligible = append(eligible, node)
			eligiblePower += validators.powers[node]
		}
	}

	proposerReward := l.pool
	if len(eligible) > 0 {
		proposerReward = l.pool / 4
		rest := l.pool - proposerReward
		remainder := rest
		for _, node := range eligible {
			share := computeShare(rest, validators.powers[node], eligiblePower)
			l.nodeAccounts[node].credit(share)
			remainder -= share
		}
		l.nodeAccounts[eligible[0]].credit(remainder)
	}
	if proposerReward > 0 {
		l.creditAddress(b.proposer, proposerReward)
	}
}

// computeShare returns floor(amount * power / totalPower), for power <= totalPower.
func computeShare(amount, power, totalPower uint64) uint64 {
	high, low := bits.Mul64(amount, power)
	share, _ := bits.Div64(high, low, totalPower)
	return share
}

// applyStakeChanges implements section 6.3, and reports whether any entry was due.
func (l *ledger) applyStakeChanges(height uint64) bool {
	pending := l.queue[:0]
	for _, change := range l.queue {
		switch {
		case change.dueHeight != height:
			pending = append(pending, change)
		case change.kind == kindBond:
			l.stakes[change.node] += change.amount
		default:
			l.stakes[change.node] -= change.amount
			l.creditAddress([]byte(l.genesis.addresses[change.node]), change.amount)
		}
	}
	applied := len(pending) < len(l.queue)
	l.queue = pending
	return applied
}

func (l *ledger) updateStakeDigests() {
	l.scratch = appendStakes(l.scratch[:0], l.stakes)
	l.stakesDigest = computeHash(keyStakes, l.scratch)
	l.scratch = appendValidators(l.scratch[:0], l.validators)
	l.validatorsDigest = computeHash(keyValidators, l.scratch)
}

// computeFinalizedValue implements section 6.5.
func (l *ledger) computeFinalizedValue() {
	digests := appendID(l.detail[:0], computeHash(keyAccounts, l.accounts.encodeSection()))
	l.scratch = appendBytes(l.scratch[:0], l.results)
	digests = appendID(digests, computeHash(keyResults, l.scratch))
	digests = appendID(digests, l.stakesDigest)
	l.scratch = appendQueue(l.scratch[:0], l.queue)
	digests = appendID(digests, computeHash(keyQueue, l.scratch))
	digests = appendID(digests, l.validatorsDigest)

	l.value = appendID(appendID(l.value[:0], l.lastID), computeHash(keyStateRoot, digests))
	l.detail = appendBytes(digests, l.results)
}

func appendStakes(b []byte, stakes []uint64) []byte {
	b = appendVarint(b, uint64(len(stakes)))
	for _, stake := range stakes {
		b = appendU64(b, stake)
	}
	return b
}

func appendQueue(b []byte, queue []stakeChange) []byte {
	b = appendVarint(b, uint64(len(queue)))
	for _, change := range queue {
		b = appendU64(b, change.dueHeight)
		b = appendU64(append(b, change.node, byte(change.kind)), change.amount)
	}
	return b
}
