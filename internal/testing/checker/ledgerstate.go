package checker

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// LedgerState is what the checker's ledger computed, for comparison with the product's reports.
type LedgerState struct {
	// Balances holds the generated accounts by index, then the opened ones.
	Balances   []int64
	ClosedDays []*payment.Day
	// Transfers holds the settled ones in order.
	Transfers []SettledTransfer
}

// SettledTransfer is a transfer from protocol version 2 on. One of its members may be payment.NoMember.
type SettledTransfer struct {
	payment.Transfer
	Sequence, Index               uint64
	Day                           payment.Date
	DebitedMember, CreditedMember int
}

// addTransfer counts the current instruction, which has settled, in the open day.
func (l *sequentialLedger) addTransfer(call *ledgerCall, debited, credited int) {
	if call.committee.Version == protocol.Version1 {
		return
	}
	l.day.getTurnover(debited, credited).AddTransfer(l.instruction.Amount)
	if l.output != nil {
		l.output.Transfers = append(l.output.Transfers, SettledTransfer{l.instruction.CopyTransfer(), call.sequence, call.index, l.today, debited, credited})
	}
}
