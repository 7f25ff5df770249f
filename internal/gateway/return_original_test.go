package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// readPacs004 returns the call for a return of 1.00 whose TxInf also has elements.
func readPacs004(t *testing.T, id, elements string) (submitted api.Payment) {
	currency := payment.Currency{Code: "EUR", Exponent: 2}
	text := `<PmtRtr><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>` + id + `</RtrId><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt>` + elements + `</TxInf></PmtRtr>`
	require.NoError(t, iso20022.ReadPayments(strings.NewReader(text), paymentfile.Options{Currency: currency}, func(read paymentfile.Payment) error {
		submitted = api.NewReturn(read.Return, currency)
		return nil
	}))
	return submitted
}

func formatOriginalAccounts(debtor, creditor int) string {
	return fmt.Sprintf("<OrgnlTxRef><DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct></OrgnlTxRef>", getAccountID(debtor), getAccountID(creditor))
}

// requireReturned requires submitted to settle from the account with index debtor into that with index creditor.
func (c *caller) requireReturned(submitted api.Payment, debtor, creditor int) api.OrderedPayment {
	c.t.Helper()
	c.requireSettled(submitted)
	recorded := callEndpoint[api.OrderedPayment](c, http.MethodGet, api.GetPaymentPath(submitted.ID), nil, http.StatusOK)
	require.Equal(c.t, recorded.Debtor+" "+recorded.Creditor, getAccountID(debtor)+" "+getAccountID(creditor))
	return recorded
}

func TestEachIdentifierOfAReturnMatchesOnlyItsOwnKind(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, intended := cluster.startGateway(0), newIncomingPayment("TX-9", 3)
	intended.Creditor, intended.TransactionID, intended.EndToEndID, intended.InstructionID = getAccountID(4), "TX-9", "INV-7", "IN-5"
	cluster.startGateway(3).requireSettled(intended)
	recorded := payee.requireReturned(readPacs004(t, "alone", "<OrgnlEndToEndId>INV-7</OrgnlEndToEndId>"+formatOriginalAccounts(3, 4)), 4, 3)
	require.Equal(t, recorded.EndToEndID, "INV-7")
	cluster.startGateway(2).requireOutcomes("settled settled", newIncomingPayment("INV-7", 2), newIncomingPayment("IN-5", 2))
	payee.requireReturned(readPacs004(t, "a", "<OrgnlEndToEndId>INV-7</OrgnlEndToEndId>"+formatOriginalAccounts(3, 4)), 4, 3)
	payee.requireReturned(readPacs004(t, "b", "<OrgnlInstrId>IN-5</OrgnlInstrId>"), 4, 3)
	payee.requireOutcomes("unknown_original unknown_original", readPacs004(t, "c", "<OrgnlEndToEndId>TX-9</OrgnlEndToEndId>"),
		readPacs004(t, "d", "<OrgnlEndToEndId>INV-8</OrgnlEndToEndId><OrgnlTxId>TX-9</OrgnlTxId>"))
}

func TestAccountsOfAReturnSelectAmongPaymentsWithOneID(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startGateway(0)
	for _, payer := range []int{1, 2} {
		cluster.startGateway(payer).requireSettled(newIncomingPayment("p", payer))
	}
	const identifier = "<OrgnlTxId>p</OrgnlTxId>"
	payee.requireReturned(readPacs004(t, "a", identifier+formatOriginalAccounts(2, 0)), 0, 2)
	payee.requireOutcomes("ambiguous_original unknown_original unknown_original", readPacs004(t, "b", identifier),
		readPacs004(t, "c", identifier+formatOriginalAccounts(3, 0)), readPacs004(t, "d", identifier+formatOriginalAccounts(2, 4)))
}
