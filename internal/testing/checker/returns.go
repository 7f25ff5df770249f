package checker

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

func (l *sequentialLedger) isVersion3Return(call *ledgerCall) bool {
	return l.instruction.Purpose == payment.PurposeReturn && call.committee.Version >= protocol.Version3
}

func (l *sequentialLedger) hasExpiredOriginal(call *ledgerCall) bool {
	if !l.isVersion3Return(call) {
		return false
	}
	sequence := l.instruction.CopyOriginal().Sequence
	return slices.ContainsFunc(l.closedDays, func(day *payment.Day) bool {
		return day.Date < l.cutoff && day.FirstSequence <= sequence && sequence <= day.LastSequence
	})
}

// redirectReturn makes a return that names a former member name the owner of its accounts.
// From version 6, a return from a bank code that names no member goes to the payer of its original, from the code's current account.
func (l *sequentialLedger) redirectReturn(call *ledgerCall) {
	isUnnamed := l.isVersion3Return(call) && l.instruction.Envelope.HidesDebtor && !l.instruction.HasCreditorMember
	l.usesCurrentMapping = isUnnamed && call.committee.Version >= protocol.Version6
	if l.usesCurrentMapping {
		l.instruction.HasCreditorMember, l.instruction.CreditorMember = true, l.instruction.CopyOriginal().Member
	}
	if l.isVersion3Return(call) && l.instruction.HasCreditorMember {
		l.instruction.CreditorMember = l.getOwner(l.instruction.CreditorMember)
	}
}

func (l *sequentialLedger) readPredecessor(call *ledgerCall) payment.Result {
	if call.committee.Version < protocol.Version3 {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	for member := int(l.instruction.Member); member < call.committee.MemberCount(); member++ {
		if member != call.getMember() && l.getOwner(member) == call.getMember() {
			return payment.Result{CreditorMember: member}
		}
	}
	return payment.Result{Reason: payment.ReasonUnknownAccount}
}
