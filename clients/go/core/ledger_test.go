package core

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

const maxU64 = math.MaxUint64

func createLedger(t *testing.T, encodedGenesis []byte) *ledger {
	t.Helper()
	g, err := decodeGenesis(encodedGenesis)
	if err != nil {
		t.Fatal(err)
	}
	return newLedger(g)
}

func executeEncodedBlock(t *testing.T, l *ledger, encoded []byte) {
	t.Helper()
	b := block{id: computeBlockID(encoded)}
	if !b.decode(encoded) {
		t.Fatalf("block %x is malformed", encoded)
	}
	l.executeBlock(&b)
}

// formatAccounts decodes the accounts section, so that it also checks the cached encoding.
func formatAccounts(l *ledger) string {
	r := reader{data: l.accounts.encodeSection()}
	var entries []string
	for _, a := range r.readAccounts(maxGenesisAccounts) {
		entries = append(entries, fmt.Sprintf("%s:%d:%d", a.address, a.balance, a.nonce))
	}
	return fmt.Sprint(entries)
}

func TestTransactionResults(t *testing.T) {
	transfer := func(address string, amount uint64) []byte { return encodeStep(kindTransfer, address, amount) }
	closeTo := func(address string) []byte { return encodeStep(kindClose, address, 0) }
	fromA := func(steps ...[]byte) []byte { return encodeTransaction("a", 0, 0, maxU64, steps...) }
	const unchanged, nonceSpent = "10:0", "10:1"
	for _, test := range []struct {
		name        string
		transaction []byte
		code        resultCode
		sender      string // balance:nonce
	}{
		{"trailing byte", append(fromA(transfer("b", 1)), 0), resultMalformed, unchanged},
		{"unknown sender", encodeTransaction("b", 0, 0, 0, transfer("a", 0)), resultUnknownSender, unchanged},
		{"expired", encodeTransaction("a", 1, 0, testTimestamp, transfer("a", 0)), resultExpired, unchanged},
		{"expiry at timestamp", encodeTransaction("a", 0, 0, testTimestamp+1, transfer("a", 10)), resultOK, nonceSpent},
		{"nonce MAX", encodeTransaction("full", maxU64, 0, maxU64, transfer("a", 0)), resultBadNonce, unchanged},
		{"fee unpaid", encodeTransaction("a", 0, 11, maxU64, transfer("a", 0)), resultFeeUnpaid, unchanged},
		{"creation undone", fromA(transfer("b", 4), transfer("b", 4), transfer("a", 3)), resultInsufficientFunds, nonceSpent},
		{"close undone", fromA(closeTo("b"), transfer("b", 0)), resultSenderClosed, nonceSpent},
		{"transfer overflow", fromA(transfer("full", 1)), resultOverflow, nonceSpent},
		{"close overflow", fromA(closeTo("full")), resultOverflow, nonceSpent},
		{"close to sender", fromA(closeTo("a")), resultBadBeneficiary, nonceSpent},
		{"bond undone", fromA(encodeStep(kindBond, "node00", 1), encodeStep(kindBond, "b", 1)), resultNotANode, nonceSpent},
		{"bond overflow", fromA(encodeStep(kindBond, "node00", 3), encodeStep(kindBond, "node00", 3)), resultOverflow, nonceSpent},
		{"unbond by user", fromA(encodeStep(kindUnbond, "", 0)), resultNotANode, nonceSpent},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := createLedger(t, encodeGenesis(0, 1, []uint64{maxU64 - 5},
				account{address: "full", balance: maxU64, nonce: maxU64}, account{address: "a", balance: 10}))
			executeEncodedBlock(t, l, encodeNextBlock(l, nil, test.transaction))
			assertEqual(t, "code", resultCode(l.results[0]), test.code)
			assertEqual(t, "accounts", formatAccounts(l), fmt.Sprintf("[a:%s full:%d:%[2]d]", test.sender, uint64(maxU64)))
			assertEqual(t, "queue length", len(l.queue), 0)
		})
	}
}

func TestClosedAccountRestartsFromZero(t *testing.T) {
	l := createLedger(t, encodeGenesis(0, 1, []uint64{1}, account{address: "a", balance: 10, nonce: 5}))
	executeEncodedBlock(t, l, encodeNextBlock(l, nil,
		encodeTransaction("a", 5, 1, maxU64, encodeStep(kindClose, "ab", 0)),
		encodeTransaction("ab", 0, 0, maxU64, encodeStep(kindTransfer, "a", 0))))
	assertEqual(t, "accounts", formatAccounts(l), "[a:0:0 ab:9:1 node00:1:0]")
}

func TestQueueHolds64Entries(t *testing.T) {
	l := createLedger(t, encodeGenesis(0, 1, []uint64{1}, account{address: "a"}))
	var transactions [][]byte
	for nonce := range uint64(9) {
		steps := slices.Repeat([][]byte{encodeStep(kindBond, "node00", 0)}, maxSteps)
		transactions = append(transactions, encodeTransaction("a", nonce, 0, maxU64, steps...))
	}
	executeEncodedBlock(t, l, encodeNextBlock(l, nil, transactions...))
	assertEqual(t, "results", fmt.Sprint(l.results), "[0 0 0 0 0 0 0 0 11]")
}

func TestRewardsUseWideArithmetic(t *testing.T) {
	const stake = maxU64 / 4
	l := createLedger(t, encodeGenesis(1003, 4, []uint64{stake - 1, stake, stake, stake},
		account{address: "node01"}, account{address: "node02"}))
	executeEncodedBlock(t, l, encodeNextBlock(l, []int{1, 2}))
	assertEqual(t, "accounts at height 1", formatAccounts(l), "[node00:1003:0 node01:0:0 node02:0:0]")
	// Node 3 has no account, the duplicate counts once, and node 1 wins the tie for the remainder.
	executeEncodedBlock(t, l, encodeNextBlock(l, []int{3, 2, 2, 1}))
	assertEqual(t, "accounts at height 2", formatAccounts(l), "[node00:1253:0 node01:377:0 node02:376:0]")
}

func TestStakeChangesApplyAfterTwoHeights(t *testing.T) {
	l := createLedger(t, encodeGenesis(0, 1, []uint64{5, 4}, account{address: "node00"}, account{address: "node01"}))
	unbond := func(sender string, nonce, amount uint64) []byte {
		return encodeTransaction(sender, nonce, 0, maxU64, encodeStep(kindUnbond, "", amount))
	}
	executeEncodedBlock(t, l, encodeNextBlock(l, nil, unbond("node00", 0, 5), unbond("node00", 1, 1)))
	assertEqual(t, "second code", resultCode(l.results[1]), resultInsufficientStake)
	assertEqual(t, "powers of height 2", fmt.Sprint(l.validators.powers), "[5 0]")
	executeEncodedBlock(t, l, encodeNextBlock(l, nil, unbond("node01", 0, 4)))
	assertEqual(t, "powers of height 3", fmt.Sprint(l.validators.powers), "[0 4]")
	executeEncodedBlock(t, l, encodeNextBlock(l, nil))
	assertEqual(t, "powers without any stake", fmt.Sprint(l.validators.powers), "[0 4]")
	assertEqual(t, "accounts", formatAccounts(l), "[node00:5:2 node01:4:1]")
}

func TestThresholdsAreStrict(t *testing.T) {
	for _, total := range []uint64{3, maxU64} {
		s := newValidatorSet([]uint8{0}, []uint64{total})
		third := total / 3
		if s.isThird(third) || !s.isThird(third+1) || s.isQuorum(2*third) || !s.isQuorum(2*third+1) {
			t.Errorf("wrong thresholds for total power %d: %+v", total, s)
		}
	}
}
