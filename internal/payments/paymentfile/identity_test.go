package paymentfile

import (
	"errors"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// editMessage returns a message of sampleTransaction after the replacements, which are pairs.
func editMessage(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(formatMessage("<NbOfTxs>1</NbOfTxs>", sampleTransaction))
}

func readOnlyPayment(t *testing.T, text string) Payment {
	t.Helper()
	payments, err := collectPayments(text, euroOptions)
	require.NoError(t, err)
	require.Equal(t, len(payments), 1)
	return payments[0]
}

func formatCreditorAgent(system, member string) string {
	return "<CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId>" + system + "</ClrSysId><MmbId>" + member + "</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>"
}

func TestBothFormatsKeepTheDateAndEveryIdentifier(t *testing.T) {
	expected := payment.Transfer{
		ID: "tx-1", Debtor: sampleIBAN, Creditor: "bob", Amount: 1250, Reference: "März & April <rent>", Date: sampleDate,
		UETR: sampleUETR, EndToEndID: "e-1", InstructionID: "i-1", TransactionID: "tx-1", CreditorMember: 2, HasCreditorMember: true,
	}
	require.Equal(t, readOnlyPayment(t, editMessage(
		"NOTPROVIDED", "e-1", "</PmtId>", "<InstrId>i-1</InstrId><UETR>"+sampleUETR+"</UETR></PmtId><IntrBkSttlmDt>2027-01-13+01:00</IntrBkSttlmDt>",
		"</GrpHdr>", "<IntrBkSttlmDt>2027-01-12</IntrBkSttlmDt></GrpHdr>", "<CdtrAcct>", formatCreditorAgent("<Prtry>VIEWSYNC</Prtry>", "2")+"<CdtrAcct>",
	)).Transfer, expected)
	require.Equal(t, readOnlyPayment(t, "id,debtor,creditor,amount,reference,Value date,UETR,EndToEndId,instruction_id,TxId,Creditor member\n"+
		"tx-1,"+sampleIBAN+",bob,12.50,März & April <rent>,13.01.2027,"+sampleUETR+",e-1,i-1,tx-1,2\n").Transfer, expected)
}

func TestMemberOfAnotherClearingSystemIsNotACreditorMember(t *testing.T) {
	text := editMessage("<CdtrAcct>", formatCreditorAgent("<Cd>DEBLZ</Cd>", "2")+"<CdtrAcct>")
	require.Equal(t, readOnlyPayment(t, text).HasCreditorMember, false)
}

func TestFutureSettlementDateIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		editMessage("</PmtId>", "</PmtId><IntrBkSttlmDt>2031-01-01</IntrBkSttlmDt>"):   "line 3: IntrBkSttlmDt 2031-01-01 is after",
		editMessage("</GrpHdr>", "<IntrBkSttlmDt>2027-01-14</IntrBkSttlmDt></GrpHdr>"): "line 1: IntrBkSttlmDt 2027-01-14 is after",
		formatWithColumns("Execution date", "14/01/2027"):                              "line 2: date 2027-01-14 is after",
		formatWithColumns("date", "9999-12-31"):                                        `line 2: date "9999-12-31": not a date`,
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
}

func TestOnlyUnambiguousDatesAreRead(t *testing.T) {
	for _, text := range []string{"2027/1/13", "13/01/2027", "1/13/2027", "13-Jan-2027", "2027-01-13 00:00:00", "20270113"} {
		require.Equal(t, readOnlyPayment(t, formatWithColumns("date", text)).Date, sampleDate)
	}
	for _, text := range []string{"01/02/2026", "13.01.27", "46400", "2027-01-12T23:30:00-05:00", "2026-02-30"} {
		_, err := collectPayments(formatWithColumns("date", text), euroOptions)
		requireErrorPrefix(t, err, "line 2: date")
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
		require.NoError(t, errors.Join(writer.WriteStatus(&Payment{HasShortenedReference: isShortened}, Outcome{}), writer.Close()))
		require.Equal(t, strings.Contains(report.String(), "<AddtlInf>shortened"), isShortened)
	}
}

func TestStatusReportKeepsAnIDThatXMLCannotRepresent(t *testing.T) {
	for paymentID, expected := range map[string]string{"a\uffff": `<AddtlInf>id a\uffff<`, "a\ufffd": "<OrgnlTxId>a\ufffd<"} {
		var report strings.Builder
		writer, err := NewStatusReportWriter(&report, "report-1", time.Unix(0, 0))
		require.NoError(t, err)
		reported := readOnlyPayment(t, paymentHeader+paymentID+",a,b,1,\n")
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
