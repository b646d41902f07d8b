package core

import (
	"math"
	"slices"
)

type account struct {
	address string
	balance uint64
	nonce   uint64
	deleted bool // invalidates cached pointers
}

// credit adds amount to the balance, which stops at MAX.
func (a *account) credit(amount uint64) {
	a.balance = addSaturating(a.balance, amount)
}

func addSaturating(a, b uint64) uint64 {
	return a + min(b, math.MaxUint64-a)
}

// compareAddresses orders addresses by content, a prefix first (section 1).
func compareAddresses(a, b string) int {
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] {
			return int(a[i]) - int(b[i])
		}
	}
	return len(a) - len(b)
}

func (r *reader) readAccounts(maxCount int) []account {
	accounts := make([]account, r.readCount(0, maxCount))
	for i := range accounts {
		a := &accounts[i]
		a.address, a.balance, a.nonce = string(r.readAddress()), r.readU64(), r.readU64()
	}
	return accounts
}

// An accountTable holds the accounts. It keeps their order and their encoding between blocks,
// because every block hashes all of them and few blocks create or delete one.
type accountTable struct {
	byAddress map[string]*account
	sorted    []*account
	section   []byte // empty after a creation or a deletion
}

// newAccountTable takes ownership of accounts.
func newAccountTable(accounts []account) accountTable {
	t := accountTable{byAddress: make(map[string]*account, len(accounts))}
	for i := range accounts {
		t.byAddress[accounts[i].address] = &accounts[i]
	}
	t.sorted = make([]*account, 0, len(accounts)+8)
	for _, a := range t.byAddress {
		t.sorted = append(t.sorted, a)
	}
	slices.SortFunc(t.sorted, func(a, b *account) int { return compareAddresses(a.address, b.address) })
	return t
}

// findAccount returns the account of address, or nil.
func (t *accountTable) findAccount(address []byte) *account {
	return t.byAddress[string(address)]
}

func (t *accountTable) findOrCreateAccount(address []byte) (a *account, created bool) {
	if a = t.findAccount(address); a != nil {
		return a, false
	}
	a = &account{address: string(address)}
	t.insertAccount(a)
	return a, true
}

func (t *accountTable) insertAccount(a *account) {
	a.deleted = false
	t.byAddress[a.address] = a
	t.sorted = slices.Insert(t.sorted, t.findSortedIndex(a.address), a)
	t.section = t.section[:0]
}

func (t *accountTable) deleteAccount(a *account) {
	a.deleted = true
	delete(t.byAddress, a.address)
	index := t.findSortedIndex(a.address)
	t.sorted = slices.Delete(t.sorted, index, index+1)
	t.section = t.section[:0]
}

func (t *accountTable) findSortedIndex(address string) int {
	index, _ := slices.BinarySearchFunc(t.sorted, address, func(a *account, address string) int {
		return compareAddresses(a.address, address)
	})
	return index
}

// encodeSection returns the accounts section, which is valid until the table changes.
func (t *accountTable) encodeSection() []byte {
	if len(t.section) == 0 {
		b := slices.Grow(t.section, 10+len(t.sorted)*(1+maxAddressSize+16))
		b = appendVarint(b, uint64(len(t.sorted)))
		for _, a := range t.sorted {
			b = append(append(b, byte(len(a.address))), a.address...)
			b = appendU64(appendU64(b, a.balance), a.nonce)
		}
		t.section = b
		return b
	}
	// The addresses are unchanged, so only the numbers are rewritten.
	section := t.section
	offset := len(appendVarint(section[:0], uint64(len(t.sorted))))
	for _, a := range t.sorted {
		offset += 1 + len(a.address) + 16
		numbers := (*[16]byte)(section[offset-16:])
		storeU64(numbers[:], a.balance)
		storeU64(numbers[8:], a.nonce)
	}
	return section
}
