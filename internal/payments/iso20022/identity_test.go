package iso20022

import (
	"errors"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// editMessage returns a message of sampleTransaction after the replacements, which are pairs.
func editMessage(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(formatMessage("<NbOfTxs>1</NbOfTxs>", sampleTransaction))
}

func formatCreditorAgent(system, member string) string {
	return "<CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId>" + system + "</ClrSysId><MmbId>" + member + "</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>"
}

func TestTransactionKeepsTheDateAndEveryIdentifier(t *testing.T) {
	expected := payment.Transfer{
		ID: "tx-1", Debtor: sampleIBAN, Creditor: "bob", Amount: 1250, Reference: "März & April <rent>", Date: sampleDate,
		UETR: sampleUETR, EndToEndID: "e-1", InstructionID: "i-1", TransactionID: "tx-1", CreditorMember: 2, HasCreditorMember: true,
	}
	require.Equal(t, readOnlyPayment(t, editMessage(
		"NOTPROVIDED", "e-1", "</PmtId>", "<InstrId>i-1</InstrId><UETR>"+sampleUETR+"</UETR></PmtId><IntrBkSttlmDt>2027-01-13+01:00</IntrBkSttlmDt>",
		"</GrpHdr>", "<IntrBkSttlmDt>2027-01-12</IntrBkSttlmDt></GrpHdr>", "<CdtrAcct>", formatCreditorAgent("<Prtry>VIEWSYNC</Prtry>", "2")+"<CdtrAcct>",
	)).Transfer, expected)
}

func TestMemberOfAnotherClearingSystemIsNotACreditorMember(t *testing.T) {
	text := editMessage("<CdtrAcct>", formatCreditorAgent("<Cd>DEBLZ</Cd>", "2")+"<CdtrAcct>")
	require.Equal(t, readOnlyPayment(t, text).HasCreditorMember, false)
}

func TestFutureSettlementDateIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		editMessage("</PmtId>", "</PmtId><IntrBkSttlmDt>2031-01-01</IntrBkSttlmDt>"):   "line 3: IntrBkSttlmDt 2031-01-01 is after",
		editMessage("</GrpHdr>", "<IntrBkSttlmDt>2027-01-14</IntrBkSttlmDt></GrpHdr>"): "line 1: IntrBkSttlmDt 2027-01-14 is after",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
}

func TestLongRemittanceInformationIsShortenedAndStaysDistinct(t *testing.T) {
	references := make(map[string]bool)
	for _, last := range []string{strings.Repeat("b", 100), strings.Repeat("b", 99) + "c", strings.Repeat("b</Ustrd><Ustrd>", 500)} {
		text, options := editMessage("<RmtInf>", "<RmtInf><Ustrd>"+strings.Repeat("ä", 100)+"</Ustrd><Ustrd>"+last+"</Ustrd>"), euroOptions
		_, err := collectPayments(text, options)
		require.ErrorContains(t, err, "--shorten-references")
		options.ShortensReferences = true
		payments, err := collectPayments(text, options)
		require.NoError(t, err)
		actual := payments[0]
		if !actual.HasShortenedReference || utf8.RuneCountInString(actual.Reference) != payment.MaxReferenceLength ||
			!strings.HasPrefix(actual.Reference, strings.Repeat("ä", 100)+" b") || references[actual.Reference] {
			t.Errorf("reference is %q, expected a distinct and marked one of %d characters", actual.Reference, payment.MaxReferenceLength)
		}
		references[actual.Reference] = true
	}
}

func TestStatusReportNamesEachShortenedReference(t *testing.T) {
	for _, isShortened := range []bool{false, true} {
		var report strings.Builder
		writer, err := NewStatusReportWriter(&report, "report-1", time.Unix(0, 0))
		require.NoError(t, err)
		require.NoError(t, errors.Join(writer.WriteStatus(&paymentfile.Payment{HasShortenedReference: isShortened}, Outcome{}), writer.Close()))
		require.Equal(t, strings.Contains(report.String(), "<AddtlInf>shortened"), isShortened)
	}
}

func TestStatusReportKeepsAnIDThatXMLCannotRepresent(t *testing.T) {
	for paymentID, expected := range map[string]string{"a\uffff": `<AddtlInf>id a\uffff<`, "a\ufffd": "<OrgnlTxId>a\ufffd<"} {
		var report strings.Builder
		writer, err := NewStatusReportWriter(&report, "report-1", time.Unix(0, 0))
		require.NoError(t, err)
		reported := paymentfile.Payment{Transfer: payment.Transfer{ID: paymentID}}
		require.NoError(t, errors.Join(writer.WriteStatus(&reported, Outcome{}), writer.Close()))
		require.Equal(t, strings.Contains(report.String(), expected), true)
		require.Equal(t, strings.Contains(report.String(), "\ufffd"), IsXMLText(paymentID))
	}
}

func TestRemittanceInformationIsNeverOmittedSilently(t *testing.T) {
	for structured, isShortened := range map[string]bool{
		"<CdtrRefInf><Ref>RF18539007547034</Ref></CdtrRefInf>": true, "<RfrdDocInf><Nb>17</Nb></RfrdDocInf>": true,
		"<CdtrRefInf><Tp><Issr>ISO</Issr></Tp><Ref>April</Ref></CdtrRefInf>": false,
	} {
		require.Equal(t, readOnlyPayment(t, editMessage("</RmtInf>", "<Strd>"+structured+"</Strd></RmtInf>")).HasShortenedReference, isShortened)
	}
}

func TestLongSecondaryIdentifierIsRefused(t *testing.T) {
	_, err := collectPayments(editMessage("NOTPROVIDED", strings.Repeat("e", 37)), euroOptions)
	requireErrorPrefix(t, err, "line 3: PmtId/EndToEndId has 37 characters")
}

func TestUncleanIDNamesItsElement(t *testing.T) {
	for text, expected := range map[string]string{
		editMessage("tx-1", "NOT PROVIDED"):                              `line 3: PmtId/TxId "NOT PROVIDED" marks a missing value`,
		editMessage("<TxId>tx-1</TxId>", "<InstrId>i&#x200b;</InstrId>"): `line 3: PmtId/InstrId "i\u200b" contains the invisible character U+200B`,
		strings.Replace(returnMessage, "M1", "NONREF", 1):                `line 2: MsgId "NONREF" marks a missing value`,
	} {
		payments, err := collectPayments(text, euroOptions)
		require.NoError(t, err)
		requireErrorPrefix(t, payments[len(payments)-1].RepeatOnlyError, expected)
	}
	padded := readOnlyPayment(t, editMessage("tx-1", " tx-1\u00a0"))
	require.Equal(t, padded.ID, "tx-1")
	require.NoError(t, padded.RepeatOnlyError)
}
