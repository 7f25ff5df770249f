package ledger

import (
	"cmp"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// resolvedTransfer is a payment or return after the checks that need only the directory and the records. It has no
// pointer, and is small, because it passes from one core to another.
type resolvedTransfer struct {
	amount    int64
	expiresAt payment.Deadline
	envelope  payment.Envelope
	// debtor, creditor, creditorMember and memberReason are valid if accountReason is ReasonNone.
	debtor, creditor uint32
	creditorMember   uint16
	date             payment.Date
	// accountReason takes precedence over the statuses of the accounts, and memberReason does not.
	accountReason, memberReason payment.Reason
	requiresAcceptance          bool
	// hasFormerDebtor means that the debtor belongs to a former member, whose accounts no motion has reassigned.
	hasFormerDebtor bool
	// isResolved is false in the zero value.
	isResolved bool
}

// resolveTransfer sets resolved for a transfer that member signed. It reads no balance and no status.
func (d *directory) resolveTransfer(t *table, member int, transfer *payment.Instruction, debtor, creditor *lookup, resolved *resolvedTransfer) {
	// A composite literal would be built on the stack, and copying it would wait for those stores.
	resolved.isResolved = true
	resolved.amount = transfer.Amount
	resolved.expiresAt = transfer.ExpiresAt
	resolved.envelope = transfer.Envelope
	resolved.date = transfer.Date
	resolved.requiresAcceptance = transfer.RequiresAcceptance
	resolved.accountReason = d.checkAccounts(t, member, transfer, debtor, creditor)
	resolved.hasFormerDebtor = resolved.accountReason == payment.ReasonNotAuthorized && d.members[d.getFoundOwner(debtor)].IsRetired
	if resolved.accountReason != payment.ReasonNone {
		return
	}
	resolved.debtor = uint32(debtor.account)
	resolved.creditor = uint32(creditor.account)
	resolved.creditorMember = uint16(d.getFoundOwner(creditor))
	resolved.memberReason = d.checkNamedMember(transfer, transfer.Creditor, creditor)
}

func (d *directory) checkAccounts(t *table, member int, transfer *payment.Instruction, debtor, creditor *lookup) payment.Reason {
	var debtorReason, creditorReason payment.Reason
	if !debtor.isKeyed || !creditor.isKeyed {
		exactDebtor := transfer.DebtorSpelling
		if exactDebtor == nil {
			exactDebtor = transfer.Account
		}
		debtorReason = d.resolveAccount(t, transfer.Account, exactDebtor, member, debtor)
		creditorReason = d.resolveAccount(t, transfer.Creditor, nil, anyMember, creditor)
	}
	switch {
	case transfer.Amount <= 0:
		return payment.ReasonInvalidAmount
	case transfer.Purpose == payment.PurposeReturn && transfer.Amount > transfer.OriginalAmount:
		return payment.ReasonReturnExceedsOriginal
	case creditorReason == payment.ReasonUnknownAccount:
		return creditorReason
	case debtorReason != payment.ReasonNone || creditorReason != payment.ReasonNone:
		return cmp.Or(debtorReason, creditorReason)
	case d.getFoundOwner(debtor) != member:
		return payment.ReasonNotAuthorized
	case d.members[d.getFoundOwner(creditor)].IsRetired:
		return payment.ReasonAccountBlocked
	}
	return payment.ReasonNone
}

// settleTransfer makes the remaining checks of an admitted transfer of request, moves its amount, and completes result.
func (ledger *Ledger) settleTransfer(request *application.Request, transfer *resolvedTransfer, result *payment.Result) {
	ledger.deadlineUse.addInstruction(request.Time, transfer.expiresAt != 0)
	if transfer.expiresAt != 0 {
		ledger.deadlineUse.transferCount.Add(1)
	}
	result.Reason = ledger.state.checkTransfer(request, transfer)
	if result.Reason == payment.ReasonWrongEnvelopeKey && !result.IsUnfenced {
		ledger.state.payers[request.Member].stopSession()
	}
	if transfer.requiresAcceptance && result.Reason == payment.ReasonNone {
		result.Reason = ledger.applyAcceptanceMode(request, transfer)
		if result.Reason == payment.ReasonReserved {
			result.CreditorMember = int(transfer.creditorMember)
		}
	}
	if result.Reason == payment.ReasonNone {
		result.Reason = ledger.table.transferBalance(int(transfer.debtor), int(transfer.creditor), transfer.amount)
	}
	if result.Reason == payment.ReasonNone {
		result.CreditorMember = int(transfer.creditorMember)
		ledger.state.day.addPayment(request.Member, result.CreditorMember, transfer.amount)
	}
}

// checkTransfer returns the first reason against transfer, apart from its debtor's balance.
func (s *state) checkTransfer(request *application.Request, transfer *resolvedTransfer) payment.Reason {
	if transfer.hasFormerDebtor && s.version >= versionUnassignedDebtors {
		return payment.ReasonDuplicateID
	}
	if transfer.expiresAt.HasPassed(request.Time) {
		return payment.ReasonExpired
	}
	if transfer.accountReason != payment.ReasonNone {
		return transfer.accountReason
	}
	debtor, creditor := int(transfer.debtor), int(transfer.creditor)
	if s.statuses.isListed(debtor) || s.statuses.isListed(creditor) {
		reason := cmp.Or(s.statuses.checkAccount(debtor, payment.AccountDebitsBlocked), s.statuses.checkAccount(creditor, payment.AccountCreditsBlocked))
		if reason != payment.ReasonNone {
			return reason
		}
	}
	if transfer.memberReason == payment.ReasonNone && s.hasWrongEnvelopeKey(&transfer.envelope, request.Member, int(transfer.creditorMember)) {
		return payment.ReasonWrongEnvelopeKey
	}
	return transfer.memberReason
}
