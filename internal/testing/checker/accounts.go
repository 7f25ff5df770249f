package checker

import (
	"cmp"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

func (l *sequentialLedger) checkStatus(account ledgerAccount, block payment.AccountStatus) payment.Reason {
	switch status := l.statuses[account.index]; {
	case status == payment.AccountClosed:
		return payment.ReasonAccountClosed
	case status&block != 0:
		return payment.ReasonAccountBlocked
	}
	return payment.ReasonNone
}

func (l *sequentialLedger) setStatus(call *ledgerCall, account ledgerAccount) payment.Result {
	isStale := l.instruction.Version == 4 && l.instruction.Sequence <= l.statusSequences[account.index]
	if call.committee.Version >= protocol.Version4 && !isStale {
		l.statusSequences[account.index] = cmp.Or(l.instruction.Sequence, call.sequence-1)
	}
	switch isClosing := l.instruction.Status == payment.AccountClosed; {
	case !isClosing && l.statuses[account.index] == payment.AccountClosed:
		return payment.Result{Reason: payment.ReasonAccountClosed}
	case isClosing && l.balances[account.index] > 0:
		return payment.Result{Reason: payment.ReasonAccountNotEmpty}
	}
	if !isStale {
		l.statuses[account.index] = l.instruction.Status
	}
	return l.describeAccount(account)
}

// checkNamedMember compares the member that a transfer names with the owner of the account with id.
func (l *sequentialLedger) checkNamedMember(account ledgerAccount, id []byte) payment.Reason {
	switch isNamed := l.instruction.HasCreditorMember; {
	case isNamed && l.instruction.CreditorMember != account.owner:
		return payment.ReasonWrongCreditorMember
	case !isNamed && !l.instruction.Envelope.HidesCreditor && account.version >= protocol.Version2 && !payment.IsValidIBAN(string(id)):
		return payment.ReasonCreditorMemberRequired
	}
	return payment.ReasonNone
}

func (l *sequentialLedger) applyLiquidity(call *ledgerCall) payment.Result {
	amount, id := l.instruction.Amount, slices.Concat(l.instruction.Account, l.instruction.Creditor)
	account, reason := l.findAccount(call.committee.Version, id, -1)
	switch {
	case amount < 1:
		reason = payment.ReasonInvalidAmount
	case reason != payment.ReasonNone:
	case call.getMember() != l.agent:
		reason = payment.ReasonNotAuthorized
	case l.instruction.Purpose == payment.PurposeDefunding:
		if reason = cmp.Or(l.checkStatus(account, payment.AccountDebitsBlocked), l.checkNamedMember(account, id)); reason == payment.ReasonNone {
			return l.defundAccount(call, account, amount)
		}
	case !call.committee.IsActive(protocol.MemberID(account.owner)):
		reason = payment.ReasonAccountBlocked
	default:
		if reason = cmp.Or(l.checkStatus(account, payment.AccountCreditsBlocked), l.checkNamedMember(account, id)); reason == payment.ReasonNone {
			return l.fundAccount(call, account, amount)
		}
	}
	return payment.Result{Reason: reason}
}

func (l *sequentialLedger) fundAccount(call *ledgerCall, account ledgerAccount, amount int64) payment.Result {
	if l.liquidity+amount < 0 {
		return payment.Result{Reason: payment.ReasonLiquidityLimit}
	}
	l.liquidity += amount
	l.balances[account.index] += amount
	l.addTransfer(call, payment.NoMember, account.owner)
	return payment.Result{CreditorMember: account.owner}
}

func (l *sequentialLedger) defundAccount(call *ledgerCall, account ledgerAccount, amount int64) payment.Result {
	if l.getAvailableBalance(account) < amount {
		return payment.Result{Reason: payment.ReasonInsufficientFunds}
	}
	l.liquidity -= amount
	l.balances[account.index] -= amount
	l.addTransfer(call, account.owner, payment.NoMember)
	return payment.Result{CreditorMember: account.owner}
}
