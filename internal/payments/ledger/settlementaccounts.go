package ledger

import "mirova.example/viewsync/payment"

// setSettlementAccount executes the instruction of payment.KindSetSettlementAccount that member signed.
func (ledger *Ledger) setSettlementAccount(member int, data []byte) payment.Reason {
	s := ledger.state
	code, accountID, _ := payment.DecodeSetSettlementAccount(data) // Decode has validated it.
	use := s.bankCodes.getUse(padBankCode(code))
	owner, isAssigned := s.directory.bankCodeOwners[string(code)]
	// In a trial cluster, an unassigned code belongs to the first member that maps it.
	if !isAssigned && s.isTrial {
		owner, isAssigned = member, true
		if use.IsMapped {
			owner = ledger.getAccountOwner(use.SettlementAccount)
		}
	}
	if !isAssigned || owner != member {
		return payment.ReasonBankCodeNotOwned
	}
	account, result := ledger.readAccount(member, accountID)
	switch {
	case result.Reason != payment.ReasonNone:
		return result.Reason
	case result.AccountStatus == payment.AccountClosed:
		return payment.ReasonAccountClosed
	case use.AccountCount > 1, use.AccountCount == 1 && int(use.FirstAccount) != account:
		return payment.ReasonBankCodeInUse
	}
	use.IsMapped = true
	use.SettlementAccount = uint32(account)
	s.bankCodes.setUse(use)
	return payment.ReasonNone
}

func (ledger *Ledger) getAccountOwner(account uint32) int {
	return accountOwners{&ledger.table, ledger.state.directory}.getOwner(account)
}

// resolveWithBankCodes is directory.resolveTransfer that also applies the settlement accounts. It modifies transfer.
func (ledger *Ledger) resolveWithBankCodes(member int, transfer *payment.Instruction, debtor, creditor *lookup, resolved *resolvedTransfer) {
	s := ledger.state
	if transfer.Envelope.HidesDebtor {
		transfer.Account, _ = ledger.findSettlementAccount(transfer.Account, debtor)
	}
	if transfer.Envelope.HidesCreditor {
		var owner int
		transfer.Creditor, owner = ledger.findSettlementAccount(transfer.Creditor, creditor)
		// A bank code says whose account it is, whatever the ID of its settlement account.
		if !transfer.HasCreditorMember {
			transfer.HasCreditorMember = true
			transfer.CreditorMember = owner
		}
	}
	s.directory.resolveTransfer(&ledger.table, member, transfer, debtor, creditor, resolved)
	isOffLedger := func(id []byte, l *lookup) bool {
		return s.bankCodes.isMappedIBAN(string(id)) && s.directory.resolveAccount(&ledger.table, id, nil, anyMember, l) == payment.ReasonUnknownAccount
	}
	// The gateway has not yet learned of the settlement account, and must seal the transfer again.
	if resolved.accountReason == payment.ReasonUnknownAccount && (isOffLedger(transfer.Account, debtor) || isOffLedger(transfer.Creditor, creditor)) {
		resolved.accountReason = payment.ReasonWrongEnvelopeKey
	}
}

// findSettlementAccount returns the ID and the owner of the settlement account of code, and begins its lookup in l. The
// ID is empty if there is none.
func (ledger *Ledger) findSettlementAccount(code []byte, l *lookup) (id []byte, owner int) {
	if use := ledger.state.bankCodes.getUse(padBankCode(code)); use.IsMapped {
		id = ledger.table.records.getRecord(int(use.SettlementAccount)).getID()
		owner = ledger.getAccountOwner(use.SettlementAccount)
	}
	*l = ledger.table.newLookup(id)
	return id, owner
}
