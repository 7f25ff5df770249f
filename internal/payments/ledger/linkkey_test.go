package ledger

import (
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// executeSigned executes instructions in one request with signature, and in a block of its own.
func (s testSession) executeSigned(member int, signature string, instructions ...[]byte) (results resultList) {
	s.block.Sequence++
	s.block.Member = member
	s.block.Key = s.key
	s.ledger.Execute(&application.Request{Context: s.block, Session: s.number, Instructions: instructions, Signature: []byte(signature)}, &results)
	return results
}

func TestPayerLearnsNoOtherBlockOfItsPayee(t *testing.T) {
	// The payer cannot tell these histories apart by anything but the links.
	getPayeeLink := func(voterSignature string) payment.Link {
		h, voter, first, _ := newParticipantHarness(t)
		h.beginVersion6()
		first.executeSigned(1024, "known to the payer", payment.AppendReadPayer(nil))
		payerSequence := h.block.Sequence + 1
		unmasked := voter.executeSigned(0, voterSignature, encodeMemberPayment(0, 1024, 100))[0]
		voter.requireReason(encodeMemberPayment(0, 1025, 100), payment.ReasonNone)
		payeeSequence := h.block.Sequence

		results := first.executeSigned(1024, "any", encodeMemberPayment(1024, 1025, 5), encodeMemberPayment(1024, 1025, 5))
		require.Equal(t, results[1].Links, results[0].Links)
		require.Equal(t, results[0].Links[1].GetPreviousSequence(h.block.Sequence) == payeeSequence, false)
		expected := []application.Link{{Member: 1024, PreviousSequence: payerSequence}, {Member: 1025, PreviousSequence: payeeSequence}}
		require.DeepEqual(t, h.ledger.AppendLinks(nil, payment.AppendResult(nil, results[0]), h.block.Sequence), expected)
		require.DeepEqual(t, h.ledger.AppendLinks(nil, payment.AppendResult(nil, unmasked), payerSequence), []application.Link{{Member: 1024}})
		return results[0].Links[1]
	}
	require.Equal(t, getPayeeLink("first") == getPayeeLink("second"), false)
}
