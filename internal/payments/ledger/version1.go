package ledger

import "mirova.example/viewsync/payment"

// executeVersion1 applies the rules of protocol version 1 to the instruction in data. They never change.
func (ledger *Ledger) executeVersion1(member int, data []byte) payment.Result {
	instruction, account, creditor := ledger.decodeSingle(data, 1)
	if instruction.Version != 1 {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	table, isTransfer := &ledger.table, instruction.Kind == payment.KindTransfer
	switch exists := table.resolveAccount(instruction.Account, &account); {
	case instruction.Kind == payment.KindOpenAccount && exists:
		return payment.Result{Reason: payment.ReasonAccountExists}
	case instruction.Kind == payment.KindOpenAccount:
		return payment.Result{Reason: ledger.addAccount(member, instruction.Account)}
	case isTransfer && instruction.Amount <= 0:
		return payment.Result{Reason: payment.ReasonInvalidAmount}
	case !exists || isTransfer && !table.resolveAccount(instruction.Creditor, &creditor):
		return payment.Result{Reason: payment.ReasonUnknownAccount}
	case !isTransfer:
		return ledger.readBalance(member, &account)
	case account.record.getOwner() != member:
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	}
	if reason := table.transferBalance(account.account, creditor.account, instruction.Amount); reason != payment.ReasonNone {
		return payment.Result{Reason: reason}
	}
	return payment.Result{CreditorMember: creditor.record.getOwner()}
}
