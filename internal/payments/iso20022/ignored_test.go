package iso20022

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func formatAgent(role, member string) string {
	return strings.ReplaceAll(formatCreditorAgent("<Prtry>VIEWSYNC</Prtry>", member), "CdtrAgt", role)
}

func addToTransaction(elements string) string { return editMessage("<RmtInf>", elements+"<RmtInf>") }

func addToGroup(elements string) string { return editMessage("</GrpHdr>", elements+"</GrpHdr>") }

func TestXMLThatSaysMoreThanIsReadIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		addToTransaction("<SttlmTmReq><FrTm>23:00:00Z</FrTm></SttlmTmReq>"):                                                                             "line 7: CdtTrfTxInf/SttlmTmReq is not supported",
		addToTransaction("<ReqdExctnDt>2099-01-01</ReqdExctnDt>"):                                                                                       "line 7: CdtTrfTxInf/ReqdExctnDt is not supported",
		addToTransaction("<IntrBkSttlmDt><Dt>2099-01-01</Dt></IntrBkSttlmDt>"):                                                                          "line 7: CdtTrfTxInf/IntrBkSttlmDt/Dt is not supported",
		addToTransaction("<InstrForCdtrAgt><Cd>HOLD</Cd></InstrForCdtrAgt>"):                                                                            "line 7: CdtTrfTxInf/InstrForCdtrAgt is not supported",
		addToTransaction("<CdtrAgtAcct><Id><IBAN>x</IBAN></Id></CdtrAgtAcct>"):                                                                          "line 7: CdtTrfTxInf/CdtrAgtAcct is not supported",
		addToTransaction("<CdtrAcct><Id><IBAN>x</IBAN></Id></CdtrAcct>"):                                                                                "line 7: CdtrAcct has two IDs",
		editMessage("</CdtrAcct>", "<Ccy>USD</Ccy></CdtrAcct>"):                                                                                         `line 6: CdtTrfTxInf/CdtrAcct/Ccy is "USD"`,
		addToGroup("<XpryDtTm>2020-01-01T00:00:00</XpryDtTm>"):                                                                                          "line 1: XpryDtTm is not a time in RFC 3339",
		addToGroup("<SttlmInf><SttlmMtd>COVE</SttlmMtd></SttlmInf>"):                                                                                    "line 1: GrpHdr/SttlmInf/SttlmMtd is COVE",
		addToGroup(formatAgent("InstgAgt", "3")):                                                                                                        "line 1: InstgAgt is member 3, but member 0 submits",
		addToGroup(formatAgent("InstdAgt", "3")):                                                                                                        "line 1: InstdAgt is member 3, but the CdtrAgt",
		addToTransaction(formatAgent("IntrmyAgt1", "3") + formatAgent("CdtrAgt", "2")):                                                                  "line 7: IntrmyAgt1 is member 3, but the CdtrAgt",
		addToTransaction(formatCreditorAgent("", "2")):                                                                                                  "line 7: CdtrAgt has the MmbId 2 without",
		addToTransaction(formatCreditorAgent("<Cd>VIEWSYNC</Cd>", "2")):                                                                                 "line 7: CdtrAgt has the MmbId 2 without",
		"<Envelope><AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>" + editMessage() + "</Envelope>":                                                          "line 1: Envelope/AppHdr/CpyDplct is",
		"<Bulk>" + editMessage() + "<FIToFIPmtCxlReq><Assgnmt/></FIToFIPmtCxlReq></Bulk>":                                                               "line 10: FIToFIPmtCxlReq is not a pacs.008 or pacs.004",
		"<Bulk><FIToFICstmrDrctDbt><GrpHdr/></FIToFICstmrDrctDbt>" + editMessage() + "</Bulk>":                                                          "line 1: FIToFICstmrDrctDbt is not a pacs.008 or pacs.004",
		strings.Replace(returnMessage, "</GrpHdr>", "<GrpRtr>true</GrpRtr></GrpHdr>", 1):                                                                "line 2: GrpHdr/GrpRtr asks",
		strings.Replace(returnMessage, "</TxInf>", "<SttlmTmReq></SttlmTmReq></TxInf>", 1):                                                              "line 5: TxInf/SttlmTmReq is not supported",
		editMessage("</GrpHdr>", "<IntrBkSttlmDt>2099-01-01</IntrBkSttlmDt></GrpHdr>", "<RmtInf>", "<IntrBkSttlmDt>2027-01-13</IntrBkSttlmDt><RmtInf>"): "line 1: IntrBkSttlmDt 2099-01-01 is after",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
}

func TestDescriptiveElementsLeaveThePaymentUnchanged(t *testing.T) {
	expected := readOnlyPayment(t, addToTransaction(formatAgent("CdtrAgt", "2")))
	text := editMessage("</GrpHdr>", "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"+formatAgent("InstgAgt", "0")+formatAgent("InstdAgt", "2")+"</GrpHdr>",
		"</CdtrAcct>", "<Ccy>EUR</Ccy></CdtrAcct><ChrgBr>SLEV</ChrgBr><PrvsInstgAgt1><FinInstnId><Nm>x</Nm></FinInstnId></PrvsInstgAgt1>"+formatAgent("CdtrAgt", "2")+
			"<DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>111111111</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>")
	require.Equal(t, readOnlyPayment(t, "<Envelope><AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>"+text+"</Envelope>"), expected)
}

func TestCallerListsWhatIsIgnored(t *testing.T) {
	options := euroOptions
	options.IgnoredElements = []string{"SplmtryData"}
	actual, err := collectPayments(addToTransaction("<SplmtryData><Envlp><Id>1</Id></Envlp></SplmtryData>"), options)
	require.NoError(t, err)
	require.Equal(t, actual[0], readOnlyPayment(t, editMessage()))
}

func TestExpiryOfTheGroupIsTheDeadline(t *testing.T) {
	const expiry = "<XpryDtTm>2027-01-08T13:00:07.5+01:00</XpryDtTm>"
	require.Equal(t, readOnlyPayment(t, addToGroup(expiry)).ExpiresAt.String(), "2027-01-08T12:00:07.5Z")
	_, err := collectPayments(editMessage("</CdtTrfTxInf>", "</CdtTrfTxInf><GrpHdr>"+expiry+"</GrpHdr>"), euroOptions)
	require.ErrorContains(t, err, "GrpHdr/XpryDtTm comes after a transaction")
}

func TestPartiesAreReadOnlyIfTheClusterCarriesThem(t *testing.T) {
	const parties = "<Dbtr><Nm> Jürgen\n Müller</Nm><PstlAdr><AdrTp><Cd>HOME</Cd></AdrTp><StrtNm>Weg</StrtNm><BldgNb>1</BldgNb><Ctry>DE</Ctry></PstlAdr></Dbtr>" +
		"<UltmtCdtr><Nm>x</Nm></UltmtCdtr><CdtrAgt><FinInstnId><BIC>PSSTFRPP</BIC></FinInstnId></CdtrAgt><Purp><Cd>SALA</Cd></Purp>"
	expected := payment.Details{DebtorName: "Jürgen Müller", DebtorAddress: "Weg, 1, DE", CreditorBIC: "PSSTFRPP", PurposeCode: "SALA"}
	require.Equal(t, readOnlyPayment(t, addToTransaction(parties)).Details, expected)

	withInvalidBIC := addToTransaction(strings.Replace(parties, "PSSTFRPP", "n/a", 1))
	_, err := collectPayments(withInvalidBIC, euroOptions)
	require.ErrorContains(t, err, "line 8: CdtrAgt/FinInstnId/BIC is not a BIC")
	options := euroOptions
	options.CarriesDetails = func() (bool, error) { return false, nil }
	actual, err := collectPayments(withInvalidBIC, options)
	require.NoError(t, err)
	require.Equal(t, actual[0].Details == payment.Details{} && actual[0].HasOmittedDetails, true)
}
