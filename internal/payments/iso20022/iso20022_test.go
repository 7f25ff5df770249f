package iso20022

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const sampleUETR = "0b7c1d52-9f0e-4a63-8d11-52c3e7a4f900"

const sampleTransaction = `<CdtTrfTxInf>
<PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>tx-1</TxId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">12.500</IntrBkSttlmAmt><InstdAmt Ccy="USD">14</InstdAmt>
<Dbtr></Dbtr><PrvsInstgAgt1Acct><Id><Othr><Id>agent</Id></Othr></Id></PrvsInstgAgt1Acct><DbtrAcct><Id><IBAN>` + sampleIBAN + `</IBAN></Id></DbtrAcct>
<CdtrAcct><Id><Othr><Id>bob</Id></Othr></Id></CdtrAcct>
<RmtInf><Ustrd>März &amp;<!-- comment -->
  April</Ustrd><Ustrd><![CDATA[<rent>]]></Ustrd></RmtInf>
</CdtTrfTxInf>
`

var samplePacs008 = formatMessage(`<NbOfTxs>2</NbOfTxs><CtrlSum>13.5</CtrlSum><TtlIntrBkSttlmAmt Ccy="EUR">13.50</TtlIntrBkSttlmAmt>`,
	sampleTransaction+`<CdtTrfTxInf><PmtId><UETR>`+sampleUETR+`</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
<DbtrAcct><Id><Othr><Id>a</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>b</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>`)

func formatMessage(totals, transactions string) string {
	return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>m-1</MsgId>` +
		totals + "</GrpHdr>\n" + transactions + "</FIToFICstmrCdtTrf></Document>"
}

var samplePayments = []paymentfile.Payment{
	{
		Transfer: payment.Transfer{ID: "tx-1", Debtor: sampleIBAN, Creditor: "bob", Amount: 1250, Reference: "März & April <rent>", TransactionID: "tx-1"}, Line: 2,
		Original: paymentfile.OriginalIDs{MessageID: "m-1", MessageName: "pacs.008.001.08", EndToEndID: "NOTPROVIDED", TransactionID: "tx-1"},
	},
	{
		Transfer: payment.Transfer{ID: sampleUETR, Debtor: "a", Creditor: "b", Amount: 100, UETR: sampleUETR}, Line: 10,
		Original: paymentfile.OriginalIDs{MessageID: "m-1", MessageName: "pacs.008.001.08", UETR: sampleUETR},
	},
}

func TestPacs008VariantsGiveTheSamePayments(t *testing.T) {
	prefixed := regexp.MustCompile(`<(/?)([A-Z])`).ReplaceAllString(strings.Replace(samplePacs008, "xmlns", "xmlns:p", 1), "<${1}p:$2")
	for name, text := range map[string]string{
		"plain":    samplePacs008,
		"prefixes": prefixed,
		"envelope": "\ufeff<Envelope><AppHdr><MsgId>other</MsgId></AppHdr>" + samplePacs008 + "</Envelope>",
		"UTF-16":   encodeUTF16(t, `<?xml version="1.0" encoding="UTF-16"?>`+samplePacs008),
		"Latin-1":  `<?xml version="1.0" encoding="ISO-8859-1"?>` + strings.Replace(samplePacs008, "ä", "\xe4", 1),
	} {
		if actual, err := collectPayments(text, euroOptions); err != nil || !slices.Equal(actual, samplePayments) {
			t.Errorf("%s: read %+v with error %v", name, actual, err)
		}
	}
	if actual, err := collectPayments("<Bulk>"+samplePacs008+samplePacs008+"</Bulk>", euroOptions); err != nil || len(actual) != 4 {
		t.Errorf("two messages: read %d payments with error %v, expected 4", len(actual), err)
	}
}

func TestInvalidPacs008NamesLineAndElement(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"EUR">12.5`, `"USD">12.5`, `line 4: IntrBkSttlmAmt has currency "USD"`},
		{` Ccy="EUR">12.5`, `>12.5`, "line 4: IntrBkSttlmAmt has no attribute Ccy"},
		{"12.500", "12.505", `line 4: IntrBkSttlmAmt "12.505": 3 decimal places`},
		{"12.500", "12,50", `line 4: IntrBkSttlmAmt "12,50": not a decimal`},
		{"12.500", "-1", "line 4: IntrBkSttlmAmt is negative"},
		{"<InstdAmt", `<IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt><InstdAmt`, "line 4: IntrBkSttlmAmt is repeated"},
		{"<TxId>tx-1</TxId>", "", "line 2: PmtId/TxId is missing"},
		{"CdtrAcct", "UltmtCdtr", "line 2: CdtrAcct/Id is missing"},
		{"bob", strings.Repeat("b", 35), "line 6: CdtrAcct/Id/Othr/Id has 35 characters"},
		{"<NbOfTxs>2", "<NbOfTxs>3", `line 1: NbOfTxs is "3", but the message has 2`},
		{"13.5<", "14<", "line 1: CtrlSum is 14.00, but the transactions add up to 13.50"},
		{"13.50<", "13<", "line 1: TtlIntrBkSttlmAmt is 13.00"},
		{"FIToFICstmrCdtTrf", "CstmrCdtTrfInitn", "line 1: CstmrCdtTrfInitn is not a pacs.008"},
		{"<Dbtr>", "<CdtTrfTxInf>", "line 5: CdtTrfTxInf is not directly inside"},
		{"</RmtInf>", "</Other>", "line 8: Other has an end tag"},
		{"&amp;", "&unknown;", "line 7: invalid XML"},
		{"<Dbtr>", "<Dbtr>" + strings.Repeat("<a>", maxXMLDepth), "line 5: a is nested"},
	} {
		_, err := collectPayments(strings.ReplaceAll(samplePacs008, test.old, test.replacement), euroOptions)
		requireErrorPrefix(t, err, test.expected)
	}
	for size := range len(samplePacs008) {
		_, err := collectPayments(samplePacs008[:size], euroOptions)
		requireErrorPrefix(t, err, "line ")
	}
}

func TestStatusReport(t *testing.T) {
	var output strings.Builder
	writer, err := NewStatusReportWriter(&output, "r-1", time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC))
	err = errors.Join(err,
		writer.WriteStatus(&samplePayments[0], Outcome{Sequence: 7}),
		writer.WriteStatus(&paymentfile.Payment{Transfer: payment.Transfer{ID: "<1>"}}, Outcome{Reason: payment.ReasonDuplicateID}),
		writer.WriteStatus(&paymentfile.Payment{Transfer: payment.Transfer{ID: sampleUETR}}, Outcome{Sequence: 7, Index: 1}),
		writer.WriteStatus(&paymentfile.Payment{Original: paymentfile.OriginalIDs{
			MessageID: strings.Repeat("ä", 200), EndToEndID: "e-1", TransactionID: sampleUETR, UETR: strings.ToUpper(sampleUETR),
		}}, Outcome{Sequence: 7, Index: 2}),
		writer.Close(),
	)
	expected := `<?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>` +
		`<GrpHdr><MsgId>r-1</MsgId><CreDtTm>2027-01-02T03:04:05Z</CreDtTm></GrpHdr>` +
		`<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>m-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>` +
		`<OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>tx-1</OrgnlTxId><TxSts>ACSC</TxSts><ClrSysRef>7-0</ClrSysRef></TxInfAndSts>` +
		`<TxInfAndSts><OrgnlTxId>&lt;1&gt;</OrgnlTxId><TxSts>RJCT</TxSts>` +
		`<StsRsnInf><Rsn><Cd>AM05</Cd></Rsn><AddtlInf>duplicate_id</AddtlInf></StsRsnInf></TxInfAndSts>` +
		`<TxInfAndSts><TxSts>ACSC</TxSts><StsRsnInf><AddtlInf>id ` + sampleUETR + `</AddtlInf></StsRsnInf><ClrSysRef>7-1</ClrSysRef></TxInfAndSts>` +
		`<TxInfAndSts><OrgnlEndToEndId>e-1</OrgnlEndToEndId><TxSts>ACSC</TxSts>` +
		`<StsRsnInf><AddtlInf>MsgId ` + strings.Repeat("ä", 99) + `</AddtlInf></StsRsnInf>` +
		`<StsRsnInf><AddtlInf>TxId ` + sampleUETR + `</AddtlInf></StsRsnInf>` +
		`<StsRsnInf><AddtlInf>UETR ` + strings.ToUpper(sampleUETR) + `</AddtlInf></StsRsnInf><ClrSysRef>7-2</ClrSysRef></TxInfAndSts>` +
		`</FIToFIPmtStsRpt></Document>`
	isoschema.ValidateDocument(t, "pacs.002.001.10", output.String())
	if actual := regexp.MustCompile(`\n *`).ReplaceAllString(output.String(), ""); err != nil || actual != expected {
		t.Errorf("wrote %s with error %v, expected %s", actual, err, expected)
	}
}

func FuzzReadPayments(f *testing.F) {
	f.Add(samplePacs008)
	f.Add(detailedReturnMessage)
	f.Add(formatBulkFile(productionHeader, editMessage(), editMessage(), returnMessage))
	f.Fuzz(testReader.CheckArbitraryText)
}

func BenchmarkReadPayments(b *testing.B) {
	text := formatMessage("<NbOfTxs>100000</NbOfTxs>", strings.Repeat(sampleTransaction, 100_000))
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		require.NoError(b, ReadPayments(strings.NewReader(text), euroOptions, func(paymentfile.Payment) error { return nil }))
	}
}
