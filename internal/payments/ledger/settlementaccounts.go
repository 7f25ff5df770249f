package ledger

import "mirova.example/viewsync/payment"

// setSettlementAccount executes the instruction of payment.KindSetSettlementAccount that member signed at position.
func (ledger *Ledger) setSettlementAccount(member int, position payment.Position, data []byte) payment.Reason {
	s := ledger.state
	code, accountID, _ := payment.DecodeSetSettlementAccount(data) // Decode has validated it.
	use := s.bankCodes.getUse(padBankCode(code))
	owner, isAssigned := s.directory.bankCodeOwners[string(code)]
	// In a trial cluster, an unassigned code belongs to the first member that maps it.
	if !isAssigned && s.isTrial {
		owner = member
		if use.IsMapped {
			owner = ledger.getAccountOwner(use.SettlementAccount)
		}
	}
	if !isAssigned && !s.isTrial || owner != member {
		return payment.ReasonBankCodeNotOwned
	}
	account, result := ledger.readAccount(member, accountID)
	hasOtherAccount := use.AccountCount > 1 || use.AccountCount == 1 && int(use.FirstAccount) != account
	// The one account under a mapped code has been its settlement account. So may a closed one have been, in the cluster
	// from whose export this one was formed.
	mayMove := s.version >= versionMappingMoves && (use.IsMapped || s.hasOnlyClosedAccount(use))
	switch {
	case result.Reason != payment.ReasonNone:
		return result.Reason
	case result.AccountStatus == payment.AccountClosed:
		return payment.ReasonAccountClosed
	case hasOtherAccount && !mayMove:
		return payment.ReasonBankCodeInUse
	case s.version < versionMappingMoves, use.IsMapped && int(use.SettlementAccount) == account:
	case use.IsMapped:
		result.Reason = ledger.admitMove(member, &use, position)
	default:
		result.Reason = s.admitFirstMapping(member, isAssigned)
	}
	if result.Reason == payment.ReasonNone {
		use.IsMapped = true
		use.SettlementAccount = uint32(account)
		s.bankCodes.setUse(use)
	}
	return result.Reason
}

// hasOnlyClosedAccount reports whether exactly one account is under the code of use, and is closed.
func (s *state) hasOnlyClosedAccount(use bankCodeUse) bool {
	return use.AccountCount == 1 && s.statuses.getStatus(int(use.FirstAccount)) == payment.AccountClosed
}

// admitMove keeps the settlement account of use, which member replaces at position. The moves of a previous owner do not
// count against member.
func (ledger *Ledger) admitMove(member int, use *bankCodeUse, position payment.Position) payment.Reason {
	s := ledger.state
	if s.formerMappings.countMappings(use.Code, member, accountOwners{&ledger.table, s.directory}) >= payment.MaxMappingMoves {
		return payment.ReasonAccountLimit
	}
	s.formerMappings.addMapping(formerMapping{Code: use.Code, Account: use.SettlementAccount, End: position, EndDay: s.calendar.Today})
	return payment.ReasonNone
}

// admitFirstMapping keeps every mapped code in the listing for gateways, and counts the unassigned ones of member.
func (s *state) admitFirstMapping(member int, isAssigned bool) payment.Reason {
	if s.bankCodes.mappedCount >= payment.MaxListedBankCodes {
		return payment.ReasonAccountLimit
	}
	if isAssigned {
		return payment.ReasonNone
	}
	s.unassignedMappingCounts = extendList(s.unassignedMappingCounts, member+1)
	if s.unassignedMappingCounts[member] >= payment.MaxUnassignedMappings {
		return payment.ReasonAccountLimit
	}
	s.unassignedMappingCounts[member]++
	return payment.ReasonNone
}

func (ledger *Ledger) getAccountOwner(account uint32) int {
	return accountOwners{&ledger.table, ledger.state.directory}.getOwner(account)
}

// resolveWithBankCodes is directory.resolveTransfer that also applies the settlement accounts. It modifies transfer.
func (ledger *Ledger) resolveWithBankCodes(member int, transfer *payment.Instruction, debtor, creditor *lookup, resolved *resolvedTransfer) {
	s := ledger.state
	if transfer.Envelope.HidesDebtor {
		var use bankCodeUse
		if transfer.SelectsCurrentMapping() && s.version >= versionCurrentMapping {
			use = s.bankCodes.getUse(padBankCode(transfer.Account))
			transfer.HasCreditorMember = true
			transfer.CreditorMember = s.getSuccessor(transfer.CopyOriginal().Member)
		} else {
			use = ledger.getDebtorUse(member, transfer)
		}
		transfer.Account, _ = ledger.findSettlementAccount(use, debtor)
	}
	if transfer.Envelope.HidesCreditor {
		var owner int
		transfer.Creditor, owner = ledger.findSettlementAccount(s.bankCodes.getUse(padBankCode(transfer.Creditor)), creditor)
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

// getDebtorUse returns the entry of the bank code that is the debtor of transfer. For a return, it has the settlement account
// that received the original, unless that is closed or does not belong to member.
func (ledger *Ledger) getDebtorUse(member int, transfer *payment.Instruction) bankCodeUse {
	s := ledger.state
	use := s.bankCodes.getUse(padBankCode(transfer.Account))
	if transfer.Purpose != payment.PurposeReturn {
		return use
	}
	original := transfer.CopyOriginal()
	account, _ := ledger.findReceivingAccount(&use, payment.Position{Sequence: original.Sequence, Index: original.Index}, member)
	if use.IsMapped && ledger.getAccountOwner(account) == member && s.statuses.getStatus(int(account)) != payment.AccountClosed {
		use.SettlementAccount = account
	}
	return use
}

// findReceivingAccount returns the account on which a payment to payee under the code of use settles at position. If the code then
// belongs to another member, the payment was reserved earlier, and settles on the account of former, the payee's last mapping.
func (ledger *Ledger) findReceivingAccount(use *bankCodeUse, position payment.Position, payee int) (account uint32, former *formerMapping) {
	s := ledger.state
	account, hasMoved := s.formerMappings.findAccount(use.Code, position)
	if !hasMoved {
		account = use.SettlementAccount
	}
	if !use.IsMapped || ledger.getAccountOwner(account) == payee {
		return account, nil
	}
	if former = s.formerMappings.findLastOwnMapping(use.Code, position, payee, accountOwners{&ledger.table, s.directory}); former != nil {
		account = former.Account
	}
	return account, former
}

// followMappingMove makes an accepted payment settle on the account to which its payee has moved the creditor's bank code
// since the reservation. A return finds that account by position, which is that of the decision.
func (ledger *Ledger) followMappingMove(reserved *reservation, decision *payment.Decision, position payment.Position) {
	s := ledger.state
	if len(s.formerMappings.byCode) == 0 {
		return
	}
	var transfer payment.Instruction
	_ = transfer.Decode(decision.Transfer) // It was valid when it was reserved.
	if !transfer.Envelope.HidesCreditor {
		return
	}
	use := s.bankCodes.getUse(padBankCode(transfer.Creditor))
	if _, hasMoved := s.formerMappings.findAccount(use.Code, decision.Reservation); !hasMoved {
		return
	}
	account, former := ledger.findReceivingAccount(&use, position, int(reserved.payee))
	if ledger.getAccountOwner(account) == int(reserved.payee) {
		reserved.creditor = account
	}
	if former != nil {
		s.formerMappings.extendMapping(former, s.calendar.Today)
	}
}

// findSettlementAccount returns the ID and the owner of the settlement account of use, and begins its lookup in l. The
// ID is empty if there is none.
func (ledger *Ledger) findSettlementAccount(use bankCodeUse, l *lookup) (id []byte, owner int) {
	if use.IsMapped {
		id = ledger.table.records.getRecord(int(use.SettlementAccount)).getID()
		owner = ledger.getAccountOwner(use.SettlementAccount)
	}
	*l = ledger.table.newLookup(id)
	return id, owner
}
