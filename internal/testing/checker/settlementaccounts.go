package checker

import (
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// mappingMove is the replacement of the settlement account previous.
type mappingMove struct {
	previous ledgerAccount
	position payment.Position
	day      payment.Date
}

// findDebtorSettlementAccount resolves the bank code that is the debtor of the transfer that member signed.
func (l *sequentialLedger) findDebtorSettlementAccount(member int) (ledgerAccount, payment.Reason) {
	code := string(l.instruction.Account)
	current, reason := l.findSettlementAccount(l.instruction.Account)
	if l.instruction.Purpose != payment.PurposeReturn || l.usesCurrentMapping || reason != payment.ReasonNone {
		return current, reason
	}
	original := l.instruction.CopyOriginal()
	position := payment.Position{Sequence: original.Sequence, Index: original.Index}
	moves := l.acceptance.mappingMoves[code]
	received := current
	if index := slices.IndexFunc(moves, func(move mappingMove) bool { return move.day >= l.cutoff && move.position.Compare(position) > 0 }); index >= 0 {
		received = moves[index].previous
	}
	if own := l.findLastOwnMove(code, member, position); l.getOwner(received.owner) != member && own != nil {
		received = own.previous
	}
	if received.owner = l.getOwner(received.owner); received.owner == member && l.statuses[received.index] != payment.AccountClosed {
		return received, payment.ReasonNone
	}
	return current, payment.ReasonNone
}

// findLastOwnMove returns the last unexpired move of code from an account of member that precedes position, or nil.
func (l *sequentialLedger) findLastOwnMove(code string, member int, position payment.Position) (last *mappingMove) {
	moves := l.acceptance.mappingMoves[code]
	for index, move := range moves {
		if move.day >= l.cutoff && move.position.Compare(position) < 0 && l.getOwner(move.previous.owner) == member {
			last = &moves[index]
		}
	}
	return last
}

// hasMovedAfter reports whether code has an unexpired move after position.
func (l *sequentialLedger) hasMovedAfter(code string, position payment.Position) bool {
	return slices.ContainsFunc(l.acceptance.mappingMoves[code], func(move mappingMove) bool { return move.day >= l.cutoff && move.position.Compare(position) > 0 })
}

// followMappingMove gives reserved, at position, the last settlement account that its payee has set for its creditor.
func (l *sequentialLedger) followMappingMove(reserved *ledgerReservation, position payment.Position) {
	code := reserved.transfer.Creditor
	if !l.hasMovedAfter(code, position) {
		return
	}
	var transfer payment.Instruction
	_ = transfer.Decode(reserved.data) // It was valid when it was reserved.
	if !transfer.Envelope.HidesCreditor {
		return
	}
	payee := reserved.creditor.owner
	if current, _ := l.findSettlementAccount(transfer.Creditor); current.owner == payee {
		reserved.creditor = current
	} else if own := l.findLastOwnMove(code, payee, payment.Position{Sequence: math.MaxUint64}); own != nil {
		reserved.creditor = own.previous
		reserved.creditor.owner = payee
		own.day = l.today
	}
}

// admitMapping applies the limits of version 6 to a mapping of code to account.
func (l *sequentialLedger) admitMapping(call *ledgerCall, code string, account ledgerAccount) payment.Reason {
	a, member := &l.acceptance, call.getMember()
	previous, isMapped := a.settlementAccounts[code]
	ownMoves := slices.DeleteFunc(slices.Clone(a.mappingMoves[code]), func(move mappingMove) bool {
		return move.day < l.cutoff || l.getOwner(move.previous.owner) != member
	})
	isUnassigned := l.mayUseBankCode(noOwner-1, code)
	switch {
	case isMapped && previous.index == account.index:
	case isMapped && len(ownMoves) >= 32:
		return payment.ReasonAccountLimit
	case isMapped:
		move := mappingMove{previous, payment.Position{Sequence: call.sequence, Index: uint32(call.index)}, l.today}
		a.mappingMoves[code] = append(a.mappingMoves[code], move)
	case len(a.settlementAccounts) >= 40_000, isUnassigned && a.unassignedMappingCounts[member] >= 256:
		return payment.ReasonAccountLimit
	case isUnassigned:
		a.unassignedMappingCounts[member]++
	}
	return payment.ReasonNone
}

func (l *sequentialLedger) findSettlementAccount(code []byte) (ledgerAccount, payment.Reason) {
	account, exists := l.acceptance.settlementAccounts[string(code)]
	if !exists {
		return ledgerAccount{}, payment.ReasonUnknownAccount
	}
	account.owner = l.getOwner(account.owner)
	return account, payment.ReasonNone
}

// isOffLedger reports whether id, for which findAccount gave reason, is a customer's IBAN under a mapped bank code.
func (l *sequentialLedger) isOffLedger(id []byte, reason payment.Reason) bool {
	if reason != payment.ReasonUnknownAccount || !payment.IsValidIBAN(string(id)) {
		return false
	}
	_, isMapped := l.acceptance.settlementAccounts[payment.GetBankCode(string(id))]
	return isMapped
}

func (l *sequentialLedger) setSettlementAccount(call *ledgerCall, data []byte) payment.Reason {
	code, accountID, _ := payment.DecodeSetSettlementAccount(data)
	member := call.getMember()
	account, reason := l.findAccount(call.committee.Version, accountID, member)
	hasVersion6 := call.committee.Version >= protocol.Version6
	_, isMapped := l.acceptance.settlementAccounts[string(code)]
	accounts := l.listAccountsUnder(string(code))
	hasOnlyClosedAccount := len(accounts) == 1 && l.statuses[accounts[0]] == payment.AccountClosed
	hasOtherAccount := slices.ContainsFunc(accounts, func(index int) bool { return index != account.index })
	switch {
	case !l.mayMapBankCode(member, code):
		return payment.ReasonBankCodeNotOwned
	case reason != payment.ReasonNone:
		return reason
	case account.owner != member:
		return payment.ReasonNotAuthorized
	case l.statuses[account.index] == payment.AccountClosed:
		return payment.ReasonAccountClosed
	case (!hasVersion6 || !isMapped && !hasOnlyClosedAccount) && hasOtherAccount:
		return payment.ReasonBankCodeInUse
	case hasVersion6:
		reason = l.admitMapping(call, string(code), account)
	}
	if reason == payment.ReasonNone {
		l.acceptance.settlementAccounts[string(code)] = account
	}
	return reason
}

func (l *sequentialLedger) mayMapBankCode(member int, code []byte) bool {
	isUnassigned := l.mayUseBankCode(noOwner-1, string(code))
	current, reason := l.findSettlementAccount(code)
	isMappedByAnother := reason == payment.ReasonNone && current.owner != member
	return l.mayUseBankCode(member, string(code)) && (!isUnassigned || !isMappedByAnother)
}

// listAccountsUnder returns the indexes of the accounts under code. It reads every account, whereas the product's ledger counts them.
func (l *sequentialLedger) listAccountsUnder(code string) (indexes []int) {
	hasCode := func(id string) bool { return payment.IsValidIBAN(id) && payment.GetBankCode(id) == code }
	for index := range l.generatedCount {
		if hasCode(string(l.generator.AppendID(nil, index))) {
			indexes = append(indexes, index)
		}
	}
	for id, accounts := range l.opened {
		for _, account := range accounts {
			if hasCode(id) {
				indexes = append(indexes, account.index)
			}
		}
	}
	return indexes
}
