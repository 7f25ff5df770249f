package iso20022

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const returnMessage = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
<GrpHdr><MsgId>M1</MsgId><NbOfTxs>2</NbOfTxs><TtlRtrdIntrBkSttlmAmt Ccy="EUR">3.50</TtlRtrdIntrBkSttlmAmt><IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt></GrpHdr>
<TxInf><RtrId>R1</RtrId><OrgnlTxId>T1</OrgnlTxId><OrgnlUETR>8a562c67-ca16-48ba-b074-65581be6f011</OrgnlUETR><OrgnlClrSysRef>5-2</OrgnlClrSysRef>
<OrgnlIntrBkSttlmAmt Ccy="EUR">10</OrgnlIntrBkSttlmAmt><RtrdIntrBkSttlmAmt Ccy="EUR">2.50</RtrdIntrBkSttlmAmt>
<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>account</AddtlInf></RtrRsnInf><RtrRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>closed</AddtlInf></RtrRsnInf></TxInf>
<TxInf><OrgnlEndToEndId>E2</OrgnlEndToEndId><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt>
<OrgnlTxRef><DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId><MmbId>3</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt></OrgnlTxRef></TxInf>
</PmtRtr></Document>`

func readReturns(text string) (returns []payment.Return, err error) {
	err = ReadPayments(strings.NewReader(text), paymentfile.Options{Currency: payment.Currency{Code: "EUR", Exponent: 2}, GetToday: func() (payment.Date, error) { return 20826, nil }}, func(next paymentfile.Payment) error {
		returns = append(returns, *next.Return)
		return nil
	})
	return returns, err
}

func TestPacs004NamesEachOriginal(t *testing.T) {
	returns, err := readReturns(returnMessage)
	require.NoError(t, err)
	require.Equal(t, [2]payment.Return(returns), [2]payment.Return{
		{
			ID: "R1", Amount: 250, Reason: "AC04", Reference: "account closed", Date: 20826,
			Original: payment.Selector{Sequence: 5, Index: 2, UETR: "8a562c67-ca16-48ba-b074-65581be6f011", TransactionID: "T1", Amount: 1000},
		},
		{ID: "M1/2", Amount: 100, Date: 20826, Original: payment.Selector{EndToEndID: "E2", Member: 3, HasMember: true}},
	})
}

func TestInvalidPacs004NamesTheLineAndElement(t *testing.T) {
	for expected, change := range map[string][2]string{
		"line 6: OrgnlTxId is missing":             {">E2<", ">NOTPROVIDED<"},
		"line 3: OrgnlUETR is not a UUID":          {"8a562c67", "x"},
		"line 4: OrgnlIntrBkSttlmAmt has currency": {`"EUR">10`, `"USD">10`},
		"line 2: TtlRtrdIntrBkSttlmAmt is 3.60":    {"3.50", "3.60"},
		"line 8: TxInf is missing":                 {"TxInf", "OrgnlGrpInf"},
	} {
		_, err := readReturns(strings.ReplaceAll(returnMessage, change[0], change[1]))
		require.ErrorContains(t, err, expected)
	}
}

const detailedReturnMessage = `<PmtRtr><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>R1</RtrId>
<OrgnlInstrId>I1</OrgnlInstrId><OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlTxId>T1</OrgnlTxId>
<OrgnlIntrBkSttlmAmt Ccy="EUR">10</OrgnlIntrBkSttlmAmt><OrgnlIntrBkSttlmDt>2027-01-07</OrgnlIntrBkSttlmDt><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt>
<RtrChain><CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId><MmbId>03</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
<CdtrAcct><Id><IBAN>de89370400440532013000</IBAN></Id></CdtrAcct></RtrChain>
<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">10.00</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-07Z</IntrBkSttlmDt><RmtInf><Ustrd>rent</Ustrd><Ustrd>May</Ustrd></RmtInf>
<DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId><MmbId>3</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId><MmbId>0</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
<CdtrAcct><Id><Othr><Id>shop</Id></Othr></Id></CdtrAcct></OrgnlTxRef></TxInf></PmtRtr>`

func TestPacs004KeepsEverythingThatItSaysAboutTheOriginal(t *testing.T) {
	returns, err := readReturns(detailedReturnMessage)
	require.NoError(t, err)
	require.Equal(t, returns[0].Original, payment.Selector{
		TransactionID: "T1", InstructionID: "I1", EndToEndID: "E1", Member: 3, HasMember: true, HasCreditorMember: true,
		Amount: 1000, Debtor: "DE89370400440532013000", Creditor: "shop", Reference: "rent May", Date: 20825,
	})
	for expected, change := range map[string][2]string{
		`line 5: RtrChain/CdtrAcct/Id/IBAN is "x", but OrgnlTxRef/DbtrAcct/Id/IBAN on line 7`: {"de89370400440532013000", "x"},
		`line 4: RtrChain/CdtrAgt/FinInstnId/ClrSysMmbId/MmbId is "2", but`:                   {">03<", ">2<"},
		`line 9: OrgnlTxRef/CdtrAgt/FinInstnId/ClrSysMmbId/MmbId is "x", expected`:            {">0<", ">x<"},
		`line 6: OrgnlTxRef/IntrBkSttlmAmt is "11", but`:                                      {"10.00", "11"},
		`line 6: OrgnlTxRef/IntrBkSttlmDt is "2027-01-06", but`:                               {"07Z", "06"},
		`line 6: IntrBkSttlmAmt has currency`:                                                 {`"EUR">10.00`, `"USD">10.00`},
		`line 3: OrgnlIntrBkSttlmAmt is not positive`:                                         {">10<", ">0<"},
		`line 10: OrgnlTxRef/CdtrAcct/Id/Othr/Id has 40`:                                      {"shop", strings.Repeat("x", 40)},
	} {
		_, err := readReturns(strings.ReplaceAll(detailedReturnMessage, change[0], change[1]))
		require.ErrorContains(t, err, expected)
	}
}

func TestPlaceholderIsNoIDOfAReturn(t *testing.T) {
	for id, expected := range map[string]string{"R1": "line 3: RtrId is NOTPROVIDED", "M1": "line 2: MsgId is NOTPROVIDED"} {
		_, err := readReturns(strings.Replace(returnMessage, id, "NOTPROVIDED", 1))
		require.ErrorContains(t, err, expected)
	}
	_, err := readReturns(strings.Replace(detailedReturnMessage, "<GrpHdr>", "<GrpHdr><MsgId>NOTPROVIDED</MsgId>", 1))
	require.NoError(t, err)
}

func TestMemberThatIsAPartyOfAReturnIsItsOwnAgent(t *testing.T) {
	formatMember := func(number string) string {
		return "<FinInstnId><ClrSysMmbId><ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId><MmbId>" + number + "</MmbId></ClrSysMmbId></FinInstnId>"
	}
	readWithChain := func(chain string) ([]payment.Return, error) {
		return readReturns(strings.Replace(returnMessage, "</RtrId>", "</RtrId><RtrChain>"+chain+"</RtrChain>", 1))
	}
	creditor, debtor := "<Cdtr><Agt>"+formatMember("2")+"</Agt></Cdtr>", "<Dbtr><Agt>"+formatMember("2")+"</Agt></Dbtr>"
	for chain, expected := range map[string]int{
		creditor: 2,
		creditor + "<CdtrAgt>" + formatMember("1") + "</CdtrAgt>":          1,
		"<Dbtr><Agt>" + formatMember("0") + "</Agt></Dbtr>" + creditor:     2,
		debtor + "<DbtrAgt>" + formatMember("0") + "</DbtrAgt>" + creditor: 2,
	} {
		returns, err := readWithChain(chain)
		require.NoError(t, err)
		require.Equal(t, optionalMember{returns[0].Original.Member, returns[0].Original.HasMember}, optionalMember{expected, true})
	}
	_, err := readWithChain(debtor)
	require.ErrorContains(t, err, "line 3: Dbtr/Agt is member 2, but member 0 submits")
}

func TestMemberThatIsAPartyOfTheOriginalIsItsOwnAgent(t *testing.T) {
	const party = "<Agt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId><MmbId>2</MmbId></ClrSysMmbId></FinInstnId></Agt>"
	const parties = "<Dbtr>" + party + "</Dbtr><Cdtr>" + party + "</Cdtr>"
	for text, expected := range map[string][2]int{
		strings.Replace(returnMessage, "</RtrId>", "</RtrId><OrgnlTxRef>"+parties+"</OrgnlTxRef>", 1): {2, 2},
		strings.Replace(detailedReturnMessage, "<OrgnlTxRef>", "<OrgnlTxRef>"+parties, 1):             {3, 0},
	} {
		returns, err := readReturns(text)
		require.NoError(t, err)
		original := returns[0].Original
		require.Equal(t, optionalMember{original.Member, original.HasMember}, optionalMember{expected[0], true})
		require.Equal(t, optionalMember{original.CreditorMember, original.HasCreditorMember}, optionalMember{expected[1], true})
	}
}

func TestReturnMayCopyTheAgentOfAStatement(t *testing.T) {
	agent := FormatAgent("DbtrAgt", 2, "")
	const clearingSystem = "<ClrSysId><Prtry>VIEWSYNC</Prtry></ClrSysId>"
	for element, expected := range map[string]optionalMember{
		agent: {2, true},
		strings.Replace(agent, clearingSystem, "", 1):                                    {2, true}, // v0.4.0 writes this form.
		strings.Replace(agent, clearingSystem, "<ClrSysId><Cd>DEBLZ</Cd></ClrSysId>", 1): {},
	} {
		returns, err := readReturns(strings.Replace(returnMessage, "</RtrId>", "</RtrId><OrgnlTxRef>"+element+"</OrgnlTxRef>", 1))
		require.NoError(t, err)
		require.Equal(t, optionalMember{returns[0].Original.Member, returns[0].Original.HasMember}, expected)
	}
	require.Equal(t, readOnlyPayment(t, addToTransaction(FormatAgent("CdtrAgt", 2, ""))).CreditorMember, 2)
}
