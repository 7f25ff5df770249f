package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func (h *harness) beginVersion5() *harness {
	h.epoch.Version = 5
	h.block.Version = 5
	h.ledger.BeginEpoch(h.epoch)
	return h
}

func encodeCancellation(transfer []byte, version uint8) []byte {
	return requireValue(payment.AppendCancellation(nil, transfer, version))
}

// encodeRecords returns a cancellation and a refusal with date, in the form of version.
func encodeRecords(date payment.Date, version uint8) [][]byte {
	refusal := payment.Refusal{Subject: payment.Subject{Text: "p"}, Date: date}
	return [][]byte{
		encodeCancellation(encodePayment(payment.Transfer{Date: date}), version),
		requireValue(payment.AppendRefusal(nil, refusal, version)),
	}
}

func TestRecordsAreCheckedCountedAndExpiredLikePayments(t *testing.T) {
	for _, test := range []struct{ ledgerVersion, formVersion uint8 }{{4, 4}, {5, 4}, {5, 5}} {
		h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion4()
		if test.ledgerVersion == 5 {
			h.beginVersion5()
		}
		s := h.openSession(0, 1).claimFence()
		for _, date := range []payment.Date{0, firstDay} {
			for _, record := range encodeRecords(date, test.formVersion) {
				h.openSession(0, 2).requireReason(record, payment.ReasonNotPayingSession)
				require.Equal(t, new(s.execute(record)).IsRecorded(), true)
			}
			require.Equal(t, s.execute(payment.AppendReadPartition(nil, date)).PaymentCount, 2)
		}
		for _, record := range encodeRecords(firstDay+1, test.formVersion) {
			s.requireReason(record, payment.ReasonFutureDate)
		}
		h.block.Time = h.block.Time.AddDate(0, 0, 2)
		for _, record := range encodeRecords(firstDay, test.formVersion) {
			s.requireReason(record, payment.ReasonExpiredDate)
		}
		require.Equal(t, s.execute(payment.AppendReadPartition(nil, 0)).PaymentCount, 2)
		require.Equal(t, s.execute(payment.AppendReadPartition(nil, firstDay)).PaymentCount, 0)
		require.Equal(t, s.execute(encodeRead(getGeneratedID(0))).Balance, payment.GeneratedBalance)
	}
}

func TestVersion5RecordsNeedVersion5AndThePayingSession(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2().beginVersion4()
	s := h.openSession(0, 1).claimFence()
	for _, record := range encodeRecords(0, 5) {
		s.requireReason(record, payment.ReasonMalformed)
	}
	h.beginVersion5()
	for _, record := range encodeRecords(0, 5) {
		h.openSession(0, 2).requireReason(record, payment.ReasonNotPayingSession)
	}
	h.openSession(0, 2).requireReason(plainPayment, payment.ReasonNone)
	s.requireReason(encodeCancellation(plainPayment, 5), payment.ReasonCancelled)
}

// A payment that names a higher member is its own version 4 cancellation, which is safe only while no such member exists.
func TestVersion4CancellationCoversEveryPossibleMember(t *testing.T) {
	transfer := encodePayment(payment.Transfer{CreditorMember: maxMemberCount - 1, HasCreditorMember: true})
	var instruction payment.Instruction
	require.NoError(t, instruction.Interpret(encodeCancellation(transfer, 4)))
	require.Equal(t, instruction.IsCancellation, true)
}

func TestCancellationOfAFundingHoldsAcrossAgents(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion5()
	predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	settled, cancelled := h.encodeFunding("settled", "", 0), h.encodeFunding("cancelled", "", 0)
	h.applyMotion("settlement-agent 0")
	successor.requireReason(encodeCancellation(settled, 5), payment.ReasonNotAuthorized)
	predecessor.requireReason(settled, payment.ReasonNone)
	settledSequence := h.block.Sequence
	predecessor.requireReason(encodeCancellation(cancelled, 5), payment.ReasonCancelled)
	h.applyMotion("settlement-agent 1")

	for _, repeat := range [][]byte{encodeCancellation(settled, 5), payment.AppendFindLiquidity(nil, settled)} {
		first := new(successor.requireReason(repeat, payment.ReasonDuplicateID)).GetFirstOutcome()
		require.Equal(t, first.Sequence, settledSequence)
		require.Equal(t, first.Result.Reason, payment.ReasonNone)
	}
	first := new(successor.requireReason(cancelled, payment.ReasonDuplicateID)).GetFirstOutcome()
	require.Equal(t, first.Result.Reason, payment.ReasonCancelled)

	require.Equal(t, successor.execute(payment.AppendFindLiquidity(nil, h.encodeFunding("new", "", 0))), payment.Result{})
	require.Equal(t, h.openSession(4, 1).execute(encodeRead(getMemberAccountID(2))).Balance, payment.GeneratedBalance+1)
}
