package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestLedgerHoldsTheLatestRevocationsFromVersion6(t *testing.T) {
	h, voter, participant, _ := newParticipantHarness(t)
	recordRefusal := func(session testSession, refusal payment.Refusal, expected payment.Reason) {
		refusal.Date = payment.GetDate(h.block.Time)
		session.requireReason(requireValue(payment.AppendRefusal(nil, refusal, payment.CancellationVersion)), expected)
	}
	listRevocations := func(member int) []payment.RevocationID {
		return requireValue(payment.DecodeRevocations(h.queryAs(member, payment.AppendQueryRevocations(nil))))
	}
	recordRefusal(voter, payment.RevocationID{1}.NewRefusal(), payment.ReasonNone)
	h.beginVersion6()
	ofCaller := payment.RevocationID{2}.NewRefusal()
	ofCaller.Digest[0]++
	recordRefusal(voter, ofCaller, payment.ReasonNone)
	recordRefusal(h.openSession(1, 2), payment.RevocationID{3}.NewRefusal(), payment.ReasonNotPayingSession)
	for range 2 {
		recordRefusal(voter, payment.RevocationID{4}.NewRefusal(), payment.ReasonNone)
	}
	for index := range maxParticipantRevocations + 1 {
		recordRefusal(participant, payment.RevocationID{byte(index), byte(index >> 8)}.NewRefusal(), payment.ReasonNone)
	}
	require.DeepEqual(t, listRevocations(0), []payment.RevocationID{{4}})
	require.Equal(t, len(listRevocations(1)), 0)
	held := listRevocations(firstParticipant)
	require.Equal(t, len(held), maxParticipantRevocations)
	require.Equal(t, held[0], payment.RevocationID{1})
}
