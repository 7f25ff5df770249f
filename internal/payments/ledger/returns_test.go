package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// encodeReturnToMember1 returns an undated return from account 0 of a payment in block sequence.
func encodeReturnToMember1(sequence uint64) []byte {
	return encodePayment(payment.Transfer{
		Purpose: payment.PurposeReturn, Debtor: getGeneratedID(0), Creditor: getGeneratedID(1), CreditorMember: 1, HasCreditorMember: true,
		Original: payment.Original{Sequence: sequence, Member: 1, ID: "p", Amount: 1000},
	})
}

func TestOriginalBeforeTheCutoffExpiresFromVersion3(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2()
	s := h.openSession(0, 1)
	s.execute(payment.AppendClaim(nil, 0, nil))
	returned := encodeReturnToMember1(h.block.Sequence)
	h.block.Version, h.block.Time = 3, h.block.Time.AddDate(0, 0, 1)
	require.Equal(t, s.requireReason(returned, payment.ReasonNone).Partition, 0)
	h.block.Time = h.block.Time.AddDate(0, 0, 1)
	s.requireReason(returned, payment.ReasonExpiredDate)
	h.block.Version = 2
	s.requireReason(returned, payment.ReasonNone)
}

func TestReturnFollowsReassignedAccountsFromVersion3(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2()
	first, third := h.openSession(0, 1), h.openSession(4, 1)
	h.retireMembers(1)
	h.applyMotion("reassign-accounts 1 2")
	h.block.Version = 2
	first.requireReason(encodeReturnToMember1(1), payment.ReasonWrongCreditorMember)
	third.requireReason(payment.AppendReadPredecessor(nil, 0), payment.ReasonMalformed)

	h.block.Version = 3
	require.Equal(t, first.requireReason(encodeReturnToMember1(1), payment.ReasonNone).CreditorMember, 2)
	named := payment.Transfer{Debtor: getGeneratedID(0), Creditor: getGeneratedID(1), CreditorMember: 1, HasCreditorMember: true}
	first.requireReason(encodePayment(named), payment.ReasonWrongCreditorMember)
	first.requireReason(payment.AppendReadPredecessor(nil, 0), payment.ReasonUnknownAccount)
	h.retireMembers(1, 2)
	h.applyMotion("reassign-accounts 2 0")
	for lowest, expected := range []int{1, 1, 2} {
		require.Equal(t, first.requireReason(payment.AppendReadPredecessor(nil, uint16(lowest)), payment.ReasonNone).CreditorMember, expected)
	}
	first.requireReason(payment.AppendReadPredecessor(nil, 3), payment.ReasonUnknownAccount)
}
