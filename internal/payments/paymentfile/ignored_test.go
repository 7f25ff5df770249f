package paymentfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestCSVThatSaysMoreThanIsReadIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		formatWithColumns("Requested Execution Date", "2099-01-01"):                                                                 `line 1: unknown columns ["Requested Execution Date"]`,
		formatWithColumns("status,hold", "cancelled,"):                                                                              `line 1: unknown columns ["status" "hold"]`,
		formatWithColumns(",date", "2099-01-01,"):                                                                                   `line 2: column 6 has the value "2099-01-01" but no heading`,
		formatWithColumns("purpose", "return"):                                                                                      `line 2: purpose is "return"`,
		formatWithColumns("Purpose", "defunding"):                                                                                   `line 2: purpose is "defunding"`,
		formatWithColumns("creditor_member,expected_creditor_member", "1,2"):                                                        "line 1: expected_creditor_member is the heading of two columns",
		"Salaries\nPay on 31.01.2027\n" + paymentHeader + "1,a,b,1,\n":                                                              "line 2: the title has a date, and line 4 has none: 2027-01-31 is after",
		"Value date,1/2/2027\n" + paymentHeader + "1,a,b,1,\n":                                                                      "line 1: the title has a date, and line 3 has none: 2027-02-01 is after",
		"entry,date,currency,balance,amount,purpose,id,debtor,creditor,reference\ncredit,2027-01-08,EUR,2.00,1.00,payment,1,a,b,\n": "line 1: the file is a statement",
		"sequence,index,member,id,debtor,creditor,amount,status,reference\n5,0,0,1,a,b,1.00,settled,\n":                             "line 1: the file is an export without the columns",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
	_, err := readAccounts(t, "account,member,balance,state\na,0,1,blocked\n")
	requireErrorPrefix(t, err, `line 1: unknown columns ["state"]`)
	_, err = readAccounts(t, "account,member,balance,status\na,0,1,frozen\n")
	require.ErrorContains(t, err, "is not one of open, debits_blocked")
}

func TestColumnsOfTheJSONPaymentAreRead(t *testing.T) {
	actual := readOnlyPayment(t, "Created 13 Jan 2027\n"+formatWithColumns("expected_creditor_member,purpose,", "2,payment,"))
	require.Equal(t, actual.HasCreditorMember && actual.CreditorMember == 2, true)
}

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
		addToGroup("<XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm>"):                                                                                         "line 1: GrpHdr/XpryDtTm is not supported",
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
		"</CdtrAcct>", "<Ccy>EUR</Ccy></CdtrAcct><ChrgBr>SLEV</ChrgBr><UltmtCdtr><Nm>x</Nm></UltmtCdtr>"+formatAgent("CdtrAgt", "2")+
			"<DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>111111111</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>")
	require.Equal(t, readOnlyPayment(t, "<Envelope><AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>"+text+"</Envelope>"), expected)
}

func TestCallerListsWhatIsIgnored(t *testing.T) {
	options := euroOptions
	options.IgnoredColumns, options.IgnoredElements = []string{"cost centre", "purpose", "", "absent"}, []string{"SplmtryData"}
	for text, plain := range map[string]string{
		formatWithColumns("Cost Centre,Purpose,", "7,Salary,x"):                  paymentHeader + "1,a,b,1,\n",
		addToTransaction("<SplmtryData><Envlp><Id>1</Id></Envlp></SplmtryData>"): editMessage(),
	} {
		actual, err := collectPayments(text, options)
		require.NoError(t, err)
		require.Equal(t, actual[0], readOnlyPayment(t, plain))
	}
	_, err := collectPayments(formatWithColumns("Cost Centre,hold", "7,yes"), options)
	requireErrorPrefix(t, err, `line 1: unknown columns ["hold"]`)
	options.IgnoredColumns = []string{"amount"}
	_, err = collectPayments(paymentHeader+"1,a,b,1,\n", options)
	requireErrorPrefix(t, err, "line 1: amount is required")
}
