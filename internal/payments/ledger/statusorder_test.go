package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// encodeSequencedStatus orders the read that precedes a change of account 0.
func (s testSession) encodeSequencedStatus(status payment.AccountStatus) []byte {
	s.execute(payment.AppendReadVersion(nil))
	return requireValue(payment.AppendSequencedStatus(nil, getMemberAccountID(0), status, s.block.Sequence))
}

func TestStatusChangeNeverUndoesALaterOne(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	owner := h.openSession(0, 1).claimFence()
	owner.requireReason(payment.AppendReadVersion(nil), payment.ReasonMalformed)
	owner.requireReason(owner.encodeSequencedStatus(payment.AccountBlocked), payment.ReasonMalformed)
	h.beginVersion4()
	requireStatusAfter := func(instruction []byte, expected payment.AccountStatus) {
		t.Helper()
		require.Equal(t, owner.requireReason(instruction, payment.ReasonNone).AccountStatus, expected)
		require.Equal(t, owner.execute(encodeRead(getMemberAccountID(0))).AccountStatus, expected)
	}
	executed := owner.encodeSequencedStatus(payment.AccountCreditsBlocked)
	requireStatusAfter(executed, payment.AccountCreditsBlocked)
	// The second block changes no status.
	for range 2 {
		delayed := owner.encodeSequencedStatus(payment.AccountOpen)
		requireStatusAfter(owner.encodeSequencedStatus(payment.AccountBlocked), payment.AccountBlocked)
		requireStatusAfter(delayed, payment.AccountBlocked)
		requireStatusAfter(executed, payment.AccountBlocked)
	}
	delayed := owner.encodeSequencedStatus(payment.AccountDebitsBlocked)
	owner.requireStatusChange(0, payment.AccountOpen, payment.ReasonNone)
	requireStatusAfter(delayed, payment.AccountOpen)

	closing := owner.encodeSequencedStatus(payment.AccountClosed)
	owner.requireReason(closing, payment.ReasonAccountNotEmpty)
	owner.requirePayment(0, 1, payment.GeneratedBalance, payment.ReasonNone)
	requireStatusAfter(closing, payment.AccountOpen)
	owner.requireReason(requireValue(payment.AppendSequencedStatus(nil, getMemberAccountID(0), payment.AccountOpen, h.block.Sequence+1)), payment.ReasonMalformed)
	requireStatusAfter(owner.encodeSequencedStatus(payment.AccountClosed), payment.AccountClosed)
}
