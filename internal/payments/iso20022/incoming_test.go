package iso20022

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func formatSettled(t *testing.T, transfer payment.Transfer) string {
	ordered := &api.OrderedPayment{
		Position: api.Position{Sequence: 5, Index: 1}, Time: time.Unix(1_800_000_000, 0), Payment: api.NewPayment(transfer, euroOptions.Currency),
		Result: api.Result{Status: payment.StatusSettled, CreditorMember: new(protocol.MemberID(2)), BusinessDay: sampleDate},
	}
	document, err := FormatIncoming(ordered, nil, protocol.Hash{}, euroOptions.Currency)
	require.NoError(t, err)
	return document
}

func TestIncomingPaymentIsReadBackWhole(t *testing.T) {
	transfer := payment.Transfer{
		ID: "t", TransactionID: "t", InstructionID: "i", EndToEndID: "e", UETR: sampleUETR, Debtor: sampleIBAN, Creditor: "savings <1>", Amount: 1250,
		Reference: "Invoice 7 & 8", Date: sampleDate, CreditorMember: 2, HasCreditorMember: true,
		Details: payment.Details{
			DebtorName: "Jürgen", DebtorAddress: "Weg 1, Köln", DebtorBIC: "COBADEFFXXX", CreditorName: "Zoë", CreditorAddress: "Paris", CreditorBIC: "PSSTFRPP", PurposeCode: "SALA",
		},
	}
	document := formatSettled(t, transfer)
	isoschema.ValidateDocument(t, IncomingTransferName, document)
	require.Equal(t, readOnlyPayment(t, document).Transfer, transfer)
}

func TestIncomingDocumentsKeepWhatTheSchemaDoesNotAllow(t *testing.T) {
	longID, longAddress := strings.Repeat("7", payment.MaxPaymentIDLength), strings.Repeat("a", payment.MaxAddressLength)
	transfer := payment.Transfer{
		ID: longID, EndToEndID: strings.Repeat("e", payment.MaxPaymentIDLength), UETR: "3f2b8c1e-5d4a-1f6b-9c7d-1a2b3c4d5e6f", Debtor: "a", Creditor: "b", Amount: 1,
		Reference: strings.Repeat("r", payment.MaxReferenceLength-1) + "\uffff",
	}
	paid, returned := transfer, transfer
	paid.DebtorAddress, paid.ExpiresAt, paid.RequiresAcceptance = longAddress, 1_800_000_007_000, true
	returned.Purpose = payment.PurposeReturn
	returned.Original = payment.Original{Sequence: 3, ID: "o", Amount: 1, ReturnReason: "too late"}
	for name, test := range map[string]struct {
		transfer payment.Transfer
		expected []string
	}{
		IncomingTransferName: {paid, []string{transfer.UETR, longAddress, "2027-01-15T08:00:07Z", "<Cd>INST</Cd>"}},
		IncomingReturnName:   {returned, []string{"<OrgnlClrSysRef>3-0<", "<Prtry>too late<", "unavailable_original_id"}},
	} {
		document := formatSettled(t, test.transfer)
		isoschema.ValidateDocument(t, name, document)
		for _, text := range append(test.expected, longID, transfer.EndToEndID, `r\uffff`) {
			if !strings.Contains(document, text) {
				t.Errorf("%s lacks %q", document, text)
			}
		}
	}
	require.Equal(t, formatSettled(t, payment.Transfer{Purpose: payment.PurposeFunding, ID: "f", Creditor: "b", Amount: 1}), "")
}

func TestInstantPaymentWithADeadlineRequiresAcceptance(t *testing.T) {
	const instant, start = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>", "<AccptncDtTm>2027-01-13T13:00:00.5+01:00</AccptncDtTm>"
	const expiry = "<XpryDtTm>2027-01-13T12:00:20Z</XpryDtTm>"
	options := euroOptions
	for _, test := range []struct {
		message, deadline  string
		timeout            time.Duration
		requiresAcceptance bool
	}{
		{addToTransaction(instant + start), "", 0, false},
		{addToTransaction(start), "", 7 * time.Second, false},
		{addToGroup(expiry), "2027-01-13T12:00:20Z", 7 * time.Second, false},
		{addToTransaction(instant + start), "2027-01-13T12:00:07.5Z", 7 * time.Second, true},
		{addToGroup(expiry + instant), "2027-01-13T12:00:20Z", 7 * time.Second, true},
	} {
		options.InstantTimeout = test.timeout
		payments, err := collectPayments(test.message, options)
		require.NoError(t, err)
		require.Equal(t, payments[0].ExpiresAt.String(), test.deadline)
		require.Equal(t, payments[0].RequiresAcceptance, test.requiresAcceptance)
	}
	_, err := collectPayments(addToGroup(instant), options)
	requireErrorPrefix(t, err, `line 2: AccptncDtTm is ""`)
}

func TestNewPaymentWithLostPartyDataIsRefusedByName(t *testing.T) {
	message := addToTransaction("<UltmtDbtr><Nm>n</Nm></UltmtDbtr><Cdtr><Nm>n</Nm><CtctDtls/></Cdtr>")
	message = strings.Replace(message, "<Dbtr>", "<Dbtr><Id><OrgId><Othr><Id>party</Id></Othr></OrgId></Id>", 1)
	options := euroOptions
	readFirstPayment := func(carriesDetails bool) paymentfile.Payment {
		options.CarriesDetails = func() (bool, error) { return carriesDetails, nil }
		payments, err := collectPayments(message, options)
		require.NoError(t, err)
		return payments[0]
	}
	beforeVersion5 := readFirstPayment(false)
	require.NoError(t, beforeVersion5.RepeatOnlyError)
	require.Equal(t, beforeVersion5.HasOmittedDetails, true)
	for _, expected := range []string{"line 5: Dbtr/Id", "line 7: UltmtDbtr", "line 7: Cdtr/CtctDtls"} {
		name := strings.Fields(expected)[2]
		requireErrorPrefix(t, readFirstPayment(true).RepeatOnlyError, expected+" would not reach the payee; to pay without it, pass --ignore-element "+name)
		options.IgnoredElements = append(options.IgnoredElements, name)
	}
	require.NoError(t, readFirstPayment(true).RepeatOnlyError)
}
