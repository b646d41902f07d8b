package core

import "math"

const (
	maxMemoSize     = 256
	maxSteps        = 8
	maxQueueEntries = 64
)

type stepKind uint8

const (
	kindTransfer stepKind = iota + 1
	kindBond
	kindUnbond
	kindClose
)

type resultCode uint8

const (
	resultOK resultCode = iota
	resultMalformed
	resultUnknownSender
	resultExpired
	resultBadNonce
	resultFeeUnpaid
	resultSenderClosed
	resultInsufficientFunds
	resultOverflow
	resultNotANode
	resultInsufficientStake
	resultQueueFull
	resultBadBeneficiary
)

type transactionStep struct {
	kind    stepKind
	address []byte // the recipient, validator or beneficiary
	amount  uint64
}

type transaction struct {
	sender    []byte
	nonce     uint64
	fee       uint64
	expiry    uint64
	stepCount int
	steps     [maxSteps]transactionStep
}

func (t *transaction) decode(encoded []byte) bool {
	r := reader{data: encoded}
	t.sender = r.readAddress()
	t.nonce = r.readVarint()
	t.fee = r.readVarint()
	t.expiry = r.readU64()
	r.readBytes(0, maxMemoSize)
	t.stepCount = r.readCount(1, maxSteps)
	for i := range t.stepCount {
		s := &t.steps[i]
		switch s.kind = stepKind(r.readU8()); s.kind {
		case kindTransfer, kindBond:
			s.address, s.amount = r.readAddress(), r.readVarint()
		case kindUnbond:
			s.amount = r.readVarint()
		case kindClose:
			s.address = r.readAddress()
		default:
			return false
		}
	}
	return r.isComplete()
}

// An undoEntry reverts one credit of the current transaction.
type undoEntry struct {
	account *account
	balance uint64
	created bool
}

// executeTransaction implements section 6.1.
func (l *ledger) executeTransaction(encoded []byte, b *block) resultCode {
	var t transaction
	if !t.decode(encoded) {
		return resultMalformed
	}
	sender := l.accounts.findAccount(t.sender)
	switch {
	case sender == nil:
		return resultUnknownSender
	case t.expiry < b.timestamp:
		return resultExpired
	case t.nonce != sender.nonce || t.nonce == math.MaxUint64:
		return resultBadNonce
	case sender.balance < t.fee:
		return resultFeeUnpaid
	}
	sender.balance -= t.fee
	l.pool = addSaturating(l.pool, t.fee)
	sender.nonce++

	l.undoLog = l.undoLog[:0]
	senderBalance, queueLength := sender.balance, len(l.queue)
	for i := range t.stepCount {
		if code := l.executeStep(sender, &t.steps[i], b.height); code != resultOK {
			l.undoSteps(sender, senderBalance, queueLength)
			return code
		}
	}
	return resultOK
}

func (l *ledger) undoSteps(sender *account, senderBalance uint64, queueLength int) {
	for i := len(l.undoLog) - 1; i >= 0; i-- {
		entry := &l.undoLog[i]
		entry.account.balance = entry.balance
		if entry.created {
			l.accounts.deleteAccount(entry.account)
		}
	}
	if sender.deleted {
		l.accounts.insertAccount(sender)
	}
	sender.balance = senderBalance
	l.queue = l.queue[:queueLength]
}

func (l *ledger) executeStep(sender *account, s *transactionStep, height uint64) resultCode {
	if sender.deleted {
		return resultSenderClosed
	}
	switch s.kind {
	case kindTransfer:
		return l.executeTransfer(sender, s.address, s.amount)
	case kindBond:
		return l.executeBond(sender, s.address, s.amount, height)
	case kindUnbond:
		return l.executeUnbond(sender, s.amount, height)
	default:
		return l.executeClose(sender, s.address)
	}
}

// prepareCredit returns the account of address, created if necessary, and records how to undo it.
func (l *ledger) prepareCredit(address []byte) *account {
	a, created := l.accounts.findOrCreateAccount(address)
	l.undoLog = append(l.undoLog, undoEntry{account: a, balance: a.balance, created: created})
	return a
}

func (l *ledger) executeTransfer(sender *account, address []byte, amount uint64) resultCode {
	if sender.balance < amount {
		return resultInsufficientFunds
	}
	recipient := l.prepareCredit(address)
	if recipient != sender && recipient.balance > math.MaxUint64-amount {
		return resultOverflow
	}
	sender.balance -= amount
	recipient.balance += amount
	return resultOK
}

func (l *ledger) executeBond(sender *account, address []byte, amount, height uint64) resultCode {
	node := l.genesis.findNode(address)
	if node < 0 {
		return resultNotANode
	}
	if sender.balance < amount {
		return resultInsufficientFunds
	}
	if bonded, ok := l.sumStakesAndBonds(); !ok || bonded > math.MaxUint64-amount {
		return resultOverflow
	}
	if len(l.queue) >= maxQueueEntries {
		return resultQueueFull
	}
	sender.balance -= amount
	l.queue = append(l.queue, stakeChange{dueHeight: height + 1, node: uint8(node), kind: kindBond, amount: amount})
	return resultOK
}

func (l *ledger) executeUnbond(sender *account, amount, height uint64) resultCode {
	node := l.genesis.findNode([]byte(sender.address))
	if node < 0 {
		return resultNotANode
	}
	if available, ok := l.computeAvailableStake(node); !ok || amount > available {
		return resultInsufficientStake
	}
	if len(l.queue) >= maxQueueEntries {
		return resultQueueFull
	}
	l.queue = append(l.queue, stakeChange{dueHeight: height + 1, node: uint8(node), kind: kindUnbond, amount: amount})
	return resultOK
}

func (l *ledger) executeClose(sender *account, address []byte) resultCode {
	if string(address) == sender.address {
		return resultBadBeneficiary
	}
	beneficiary := l.prepareCredit(address)
	if beneficiary.balance > math.MaxUint64-sender.balance {
		return resultOverflow
	}
	beneficiary.balance += sender.balance
	l.accounts.deleteAccount(sender)
	return resultOK
}

// sumStakesAndBonds returns all stakes plus all queued bonds, or false if that exceeds MAX.
func (l *ledger) sumStakesAndBonds() (uint64, bool) {
	sum, ok := sumChecked(l.stakes)
	for _, change := range l.queue {
		if change.kind == kindBond {
			ok = ok && sum <= math.MaxUint64-change.amount
			sum += change.amount
		}
	}
	return sum, ok
}

// computeAvailableStake returns the stake of node minus its queued unbonds, or false if that is negative.
func (l *ledger) computeAvailableStake(node int) (uint64, bool) {
	available := l.stakes[node]
	for _, change := range l.queue {
		if change.kind == kindUnbond && int(change.node) == node {
			if change.amount > available {
				return 0, false
			}
			available -= change.amount
		}
	}
	return available, true
}
