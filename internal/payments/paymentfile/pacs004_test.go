package paymentfile

import (
	"strings"
	"testing"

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
	err = ReadPayments(strings.NewReader(text), Options{Currency: payment.Currency{Code: "EUR", Exponent: 2}, Today: 20826}, func(next Payment) error {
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
			Original: payment.Selector{Sequence: 5, Index: 2, UETR: "8a562c67-ca16-48ba-b074-65581be6f011", Amount: 1000},
		},
		{ID: "M1/2", Amount: 100, Date: 20826, Original: payment.Selector{ID: "E2", Member: 3, HasMember: true}},
	})
}

func TestInvalidPacs004NamesTheLineAndElement(t *testing.T) {
	for expected, change := range map[string][2]string{
		"line 6: OrgnlTxId is missing":             {">E2<", ">NOTPROVIDED<"},
		"line 3: OrgnlUETR is not a UUID":          {"8a562c67", "x"},
		"line 4: OrgnlIntrBkSttlmAmt has currency": {`"EUR">10`, `"USD">10`},
		"line 2: TtlRtrdIntrBkSttlmAmt is 3.60":    {"3.50", "3.60"},
		"line 8: TxInf is missing":                 {"TxInf", "Other"},
	} {
		_, err := readReturns(strings.ReplaceAll(returnMessage, change[0], change[1]))
		require.ErrorContains(t, err, expected)
	}
}
