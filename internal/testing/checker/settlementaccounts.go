package checker

import (
	"slices"

	"mirova.example/viewsync/payment"
)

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
	switch {
	case !l.mayMapBankCode(member, code):
		return payment.ReasonBankCodeNotOwned
	case reason != payment.ReasonNone:
		return reason
	case account.owner != member:
		return payment.ReasonNotAuthorized
	case l.statuses[account.index] == payment.AccountClosed:
		return payment.ReasonAccountClosed
	case l.hasOtherAccount(string(code), account):
		return payment.ReasonBankCodeInUse
	}
	l.acceptance.settlementAccounts[string(code)] = account
	return payment.ReasonNone
}

func (l *sequentialLedger) mayMapBankCode(member int, code []byte) bool {
	isUnassigned := l.mayUseBankCode(noOwner-1, string(code))
	current, reason := l.findSettlementAccount(code)
	isMappedByAnother := reason == payment.ReasonNone && current.owner != member
	return l.mayUseBankCode(member, string(code)) && (!isUnassigned || !isMappedByAnother)
}

// hasOtherAccount reads every account, whereas the product's ledger counts them.
func (l *sequentialLedger) hasOtherAccount(code string, excluded ledgerAccount) bool {
	hasCode := func(id string) bool { return payment.IsValidIBAN(id) && payment.GetBankCode(id) == code }
	for index := range l.generatedCount {
		if index != excluded.index && hasCode(string(l.generator.AppendID(nil, index))) {
			return true
		}
	}
	for id, accounts := range l.opened {
		if hasCode(id) && slices.ContainsFunc(accounts, func(account ledgerAccount) bool { return account.index != excluded.index }) {
			return true
		}
	}
	return false
}
