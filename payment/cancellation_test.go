package payment

import (
	"bytes"
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

const cancelledUETR = "8a562c67-ca16-48ba-b074-65581be6f011"

var cancellableTransfers = []Transfer{
	{ID: "p-1", Debtor: "a", Creditor: "b", Amount: 1},
	{ID: "p-2", Debtor: "a", Creditor: "b", Amount: math.MaxInt64, UETR: cancelledUETR, Date: 20826, Reference: strings.Repeat("é", MaxReferenceLength)},
	{ID: "p-3", Debtor: "a", Creditor: "b", Amount: 1250, HasCreditorMember: true},
	{ID: "p-4", Creditor: "b", Amount: 1250, Purpose: PurposeFunding, CreditorMember: MaxMemberCount - 1, HasCreditorMember: true},
	{ID: "p-5", Debtor: "a", Creditor: "b", Amount: 5, Purpose: PurposeReturn, Original: Original{Sequence: 3, ID: "p-1", Amount: 9}},
}

var sampleRefusals = []Refusal{
	{Subject: Subject{SubjectPaymentID, "p 1"}, Date: 20826},
	{Subject: Subject{SubjectPaymentID, strings.Repeat("€", MaxPaymentIDLength)}, Reason: ReasonFutureDate, Digest: RequestDigest{1, 15: 2}},
	{Subject: Subject{SubjectUETR, cancelledUETR}, Reason: ReasonDuplicateID},
	{Subject: Subject{SubjectAccount, "DE89370400440532013000"}},
}

func encodeCancellation(t testing.TB, transfer Transfer, version uint8) []byte {
	encoded, err := AppendCancellation(nil, encodeTransfer(t, transfer), version)
	require.NoError(t, err)
	return encoded
}

func encodeRefusal(t testing.TB, refusal Refusal, version uint8) []byte {
	encoded, err := AppendRefusal(nil, refusal, version)
	require.NoError(t, err)
	return encoded
}

func TestCancellationKeepsEveryFieldInBothForms(t *testing.T) {
	var instruction Instruction
	for _, version := range []uint8{4, 5} {
		for _, transfer := range cancellableTransfers {
			cancellation := encodeCancellation(t, transfer, version)
			require.NoError(t, instruction.Interpret(cancellation))
			require.Equal(t, instruction.IsCancellation, true)
			require.Equal(t, instruction.CopyTransfer(), transfer)
			require.Equal(t, HasSameContent(cancellation, encodeTransfer(t, transfer)), true)
			transfer.Amount--
			require.Equal(t, HasSameContent(cancellation, encodeTransfer(t, transfer)), false)
		}
	}
}

func TestOnlyARecordedCancellationIsCancelled(t *testing.T) {
	negative := Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: -1250}
	cancellation := encodeCancellation(t, cancellableTransfers[0], 4)
	for _, test := range []struct {
		instruction []byte
		result      Result
		expected    Reason
	}{
		{cancellation, Result{Reason: ReasonInvalidAmount}, ReasonCancelled},
		{cancellation, Result{Reason: ReasonInvalidAmount, IsUnfenced: true}, ReasonInvalidAmount},
		{cancellation, Result{Reason: ReasonExpiredDate}, ReasonExpiredDate},
		{encodeTransfer(t, negative), Result{Reason: ReasonInvalidAmount}, ReasonInvalidAmount},
	} {
		outcome, err := DecodeOutcome(test.instruction, AppendResult(nil, test.result))
		require.NoError(t, err)
		require.Equal(t, outcome.Reason, test.expected)
	}
}

func TestVersion4CancellationNeverMakesAnAmountPositive(t *testing.T) {
	var instruction Instruction
	for _, amount := range []int64{math.MinInt64, -1250, 0, 1, math.MaxInt64} {
		require.NoError(t, instruction.Decode(encodeCancellation(t, Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: amount}, 4)))
		require.Equal(t, instruction.Amount <= 0, true)
		require.Equal(t, instruction.Version, 2)
	}
}

func TestRefusalKeepsEveryFieldInBothForms(t *testing.T) {
	var instruction Instruction
	for _, refusal := range sampleRefusals {
		for _, version := range []uint8{4, 5} {
			require.NoError(t, instruction.Interpret(encodeRefusal(t, refusal, version)))
			require.Equal(t, instruction.Kind, KindRefusal)
			require.Equal(t, instruction.Date, refusal.Date)
			require.Equal(t, instruction.CopyRefusal(), refusal)
		}
		require.Equal(t, ValidateNewPaymentID(refusal.newVersion4Transfer().ID) != nil, true)
	}
	for _, subject := range []Subject{{SubjectPaymentID, ""}, {SubjectUETR, ""}, {SubjectUETR, "p"}, {SubjectAccount, "a\n"}, {SubjectAccount + 1, "p"}} {
		if _, err := AppendRefusal(nil, Refusal{Subject: subject}, 5); err == nil {
			t.Errorf("subject %+v was accepted, expected an error", subject)
		}
	}
}

// History holds the version 4 forms, so they never change.
func TestVersion4FormsAreStable(t *testing.T) {
	require.Equal(t, hex.EncodeToString(encodeCancellation(t, cancellableTransfers[0], 4)), "82ffffffffffffffffff0130702d311061106250c3")
	expected := Transfer{ID: " refusal 85051de8facc43b3", Debtor: "-", Creditor: "-", Date: 20826, Reference: "005a5100 p 1"}
	require.Equal(t, sampleRefusals[0].newVersion4Transfer(), expected)
}

func FuzzInterpret(f *testing.F) {
	for _, version := range []uint8{4, 5} {
		for _, transfer := range cancellableTransfers {
			f.Add(encodeCancellation(f, transfer, version))
		}
		for _, refusal := range sampleRefusals {
			f.Add(encodeRefusal(f, refusal, version))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var instruction Instruction
		switch {
		case instruction.Interpret(data) != nil:
		case instruction.Kind == KindRefusal:
			require.Equal(t, bytes.Equal(encodeRefusal(t, instruction.CopyRefusal(), instruction.Version), data), true)
		case instruction.IsCancellation:
			require.Equal(t, HasSameContent(data, encodeTransfer(t, instruction.CopyTransfer())), true)
		}
	})
}
