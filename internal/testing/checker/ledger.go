package checker

import (
	"bytes"
	"slices"
	"strconv"

	"mirova.example/viewsync/payment"
)

// sequentialLedger executes one instruction at a time on generated opening accounts.
type sequentialLedger struct {
	memberCount    int
	generatedCount int
	// balances holds the generated accounts by index, then the opened ones.
	balances     []int64
	opened       map[string]ledgerAccount
	openedCounts map[int]int
}

type ledgerAccount struct{ index, owner int }

func newSequentialLedger(memberCount, accountCount int) *sequentialLedger {
	return &sequentialLedger{
		memberCount: memberCount, generatedCount: accountCount,
		balances: slices.Repeat([]int64{payment.GeneratedBalance}, accountCount),
		opened:   map[string]ledgerAccount{}, openedCounts: map[int]int{},
	}
}

func (l *sequentialLedger) findAccount(id []byte) (ledgerAccount, bool) {
	const prefixSize = len("ZZ00") // the country code and the check digits precede the index
	if len(id) == payment.GeneratedIDSize {
		var buffer [payment.GeneratedIDSize]byte
		index, err := strconv.Atoi(string(id[prefixSize:]))
		if err == nil && index >= 0 && index < l.generatedCount && bytes.Equal(id, payment.AppendGeneratedID(buffer[:0], index)) {
			return ledgerAccount{index: index, owner: index % l.memberCount}, true
		}
	}
	account, found := l.opened[string(id)]
	return account, found
}

func (l *sequentialLedger) executeInstruction(member int, data []byte) payment.Result {
	var instruction payment.Instruction
	if instruction.Decode(data) != nil {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	account, hasAccount := l.findAccount(instruction.Account)
	isTransfer := instruction.Kind == payment.KindTransfer
	creditor, hasCreditor := l.findAccount(instruction.Creditor)
	switch {
	case instruction.Kind == payment.KindOpenAccount && hasAccount:
		return payment.Result{Reason: payment.ReasonAccountExists}
	case instruction.Kind == payment.KindOpenAccount:
		return payment.Result{Reason: l.openAccount(member, string(instruction.Account))}
	case isTransfer && instruction.Amount < 1:
		return payment.Result{Reason: payment.ReasonInvalidAmount}
	case !hasAccount || isTransfer && !hasCreditor:
		return payment.Result{Reason: payment.ReasonUnknownAccount}
	case account.owner != member:
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	case !isTransfer:
		return payment.Result{Balance: l.balances[account.index]}
	case instruction.Amount > l.balances[account.index]:
		return payment.Result{Reason: payment.ReasonInsufficientFunds}
	}
	l.balances[account.index] -= instruction.Amount
	l.balances[creditor.index] += instruction.Amount
	return payment.Result{CreditorMember: creditor.owner}
}

func (l *sequentialLedger) openAccount(member int, id string) payment.Reason {
	if l.openedCounts[member] == payment.MaxOpenedAccounts {
		return payment.ReasonAccountLimit
	}
	l.openedCounts[member]++
	l.opened[id] = ledgerAccount{index: len(l.balances), owner: member}
	l.balances = append(l.balances, 0)
	return payment.ReasonNone
}
