package payment_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const debtorIBAN, creditorIBAN = "DE89370400440532013000", "GB29NWBK60161331926819"

// hideAccounts returns transfer with both accounts in an envelope that is not encrypted, and its plaintext.
func hideAccounts(t testing.TB, transfer []byte) (sealed, plaintext []byte) {
	var instruction payment.Instruction
	require.NoError(t, instruction.Decode(transfer))
	instruction.HideAccounts(true, true)
	plaintext = instruction.AppendPlaintext(nil)
	sealed = instruction.AppendEnvelopeHeader(nil, 0, 1, [payment.EnvelopeSaltSize]byte{})
	return append(sealed, make([]byte, len(plaintext)+payment.EnvelopeTagSize)...), plaintext
}

func TestHiddenAccountsReturnOnlyUnderTheirBankCodes(t *testing.T) {
	transfer := payment.Transfer{ID: "p", Debtor: "de89 3704 0044 0532 0130 00", Creditor: creditorIBAN, Amount: 1, Reference: "r", ExpiresAt: 1, RequiresAcceptance: true}
	plain, err := payment.AppendTransfer(nil, transfer)
	require.NoError(t, err)
	sealed, plaintext := hideAccounts(t, plain)
	require.Equal(t, bytes.Contains(sealed, []byte("0532")), false)
	require.Equal(t, payment.CompareContent(plain, sealed), payment.ContentUnknown)

	var instruction payment.Instruction
	require.NoError(t, instruction.Decode(sealed))
	require.Equal(t, string(instruction.Account)+" "+string(instruction.Creditor), "DE37040044 GBNWBK")
	for _, forgedIBAN := range []string{payment.NewIBAN("GB", "BARC60161331926819"), "GB00NWBK60161331926819", ""} {
		instruction.SetPlaintext(bytes.Replace(plaintext, []byte(creditorIBAN), []byte(forgedIBAN), 1))
		require.Equal(t, instruction.Envelope.State, payment.EnvelopeUnreadable)
	}
	instruction.SetPlaintext(plaintext)
	transfer.Debtor = debtorIBAN
	require.Equal(t, instruction.CopyTransfer(), transfer)
}

func TestLongResultWithoutATrailerBeginsNoGroup(t *testing.T) {
	result := payment.Result{Reason: payment.ReasonRejectedByPayee, CreditorMember: 0x99, Partition: 20826, LastSequence: 1 << 30}
	for sequence := uint64(1); sequence != 0; sequence <<= 7 {
		result.Decided = payment.Decided{Day: 20826, Execution: payment.Execution{Sequence: sequence, Index: 999, Time: 1 << 61}}
		encoded := payment.AppendTransferResult(nil, &result)
		recordCount, _ := payment.DecodeGroupTrailer(encoded)
		require.Equal(t, recordCount, 0)
		recordCount, _ = payment.DecodeGroupTrailer(payment.AppendGroupTrailer(encoded, 9, make([]byte, 33)))
		require.Equal(t, recordCount, 9)
	}
}

func TestOutcomeQueryAndItsResponseRoundTrip(t *testing.T) {
	reservations := slices.Repeat([]payment.Position{{Sequence: math.MaxUint64, Index: math.MaxUint32}}, payment.MaxOutcomeQueryCount)
	query := payment.AppendOutcomeQuery(nil, reservations)
	require.Equal(t, len(query) <= clientapi.MaxQuerySize, true)
	decoded, isValid := payment.DecodeOutcomeQuery(query)
	require.Equal(t, isValid && slices.Equal(decoded, reservations), true)
	_, isValid = payment.DecodeOutcomeQuery(append(query, 1, 0))
	require.Equal(t, isValid, false)

	expected := payment.Result{Reason: payment.ReasonExpired, CreditorMember: 3}
	expected.Decided.Execution.Sequence = 7
	response := payment.AppendQueriedOutcome(payment.AppendQueriedOutcome(nil, payment.Result{Reason: payment.ReasonUndecided}), expected)
	results, err := payment.DecodeQueriedOutcomes(response, 2)
	require.NoError(t, err)
	require.Equal(t, results[1], expected)
	for size := range response {
		_, err := payment.DecodeQueriedOutcomes(response[:size], 2)
		require.ErrorIs(t, err, payment.ErrMalformed)
	}
}

func FuzzAcceptanceValuesHaveOneEncoding(f *testing.F) {
	position := payment.Position{Sequence: 300, Index: 7}
	mapping, err := payment.AppendSetSettlementAccount(nil, "GBNWBK", debtorIBAN)
	require.NoError(f, err)
	f.Add(mapping)
	f.Add(payment.AppendSequencedSetting(nil, 300, mapping))
	f.Add(payment.AppendDecision(nil, &payment.Decision{Reservation: position, Verdict: payment.VerdictReject, ReasonCode: payment.ReasonCode([]byte("AC04")), Transfer: mapping}))
	f.Add(payment.AppendRecordOutcome(nil, position))
	f.Add(payment.AppendReservationQuery(nil, payment.ReservationQuery{List: payment.ListDecided, Cursor: position, Time: 5}))
	f.Add(payment.EncodeReservationPage(&payment.ReservationPage{Reservations: []payment.Position{position}, Cursor: position, IsLast: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var instruction payment.Instruction
		_ = instruction.Decode(data)
		encoded := data
		switch instruction.Kind {
		case payment.KindDecision:
			decision, _ := payment.DecodeDecision(data)
			encoded = payment.AppendDecision(nil, &decision)
		case payment.KindRecordOutcome:
			encoded = payment.AppendRecordOutcome(nil, payment.GetRecordedReservation(data))
		case payment.KindQueryReservations:
			query, _ := payment.DecodeReservationQuery(data)
			encoded = payment.AppendReservationQuery(nil, query)
		case payment.KindSequencedSetting:
			readSequence, setting, _ := payment.DecodeSequencedSetting(data)
			encoded = payment.AppendSequencedSetting(nil, readSequence, setting)
		case payment.KindSetSettlementAccount:
			code, account, _ := payment.DecodeSetSettlementAccount(data)
			encoded, _ = payment.AppendSetSettlementAccount(nil, string(code), string(account))
		default:
			if page, err := payment.DecodeReservationPage(data); err == nil {
				encoded = payment.EncodeReservationPage(page)
			}
		}
		require.Equal(t, string(encoded), string(data))
	})
}
