package checker

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// StreamLedger executes a stream of payments in constant memory, for a run whose logs are pruned.
type StreamLedger struct {
	ledger    *sequentialLedger
	committee *protocol.Committee
}

// NewStreamLedger returns the opening state of a cluster that starts with protocol version 2 or later.
func NewStreamLedger(committee *protocol.Committee, accountCount int, rules LedgerRules) *StreamLedger {
	// A stream does not name sessions, so every transfer executes as one outside the paying session does.
	rules.IsTrial = true
	generator := payment.AccountGenerator{MemberCount: committee.MemberCount(), IsRealistic: rules.HasRealisticAccounts}
	return &StreamLedger{ledger: newSequentialLedger(generator, accountCount, rules), committee: committee}
}

// ExecuteTransfer returns the reason that the next transfer of a paying session must have.
func (s *StreamLedger) ExecuteTransfer(member int, sequence uint64, blockTime time.Time, data []byte) payment.Reason {
	if s.ledger.instruction.Decode(data) != nil {
		return payment.ReasonMalformed
	}
	key := slices.IndexFunc(s.committee.ClientKeys, func(key protocol.ClientKey) bool { return int(key.Member) == member })
	call := &ledgerCall{committee: s.committee, time: protocol.Timestamp(blockTime.UnixNano()), key: protocol.KeyID(key), session: 1}
	call.sequence = sequence
	s.ledger.advanceDay(call)
	defer s.ledger.hashRecords()
	return s.ledger.executeTransfer(call, data).Reason
}
