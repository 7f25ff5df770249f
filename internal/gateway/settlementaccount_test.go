package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const britishBankCode, britishIBAN = "GBNWBK", "GB29NWBK60161331926819"

func (c *caller) setSettlementAccount(code, accountID string) {
	c.t.Helper()
	// The short timeout ends the wait for other gateways.
	require.WaitUntil(c.t, longDeadline, "the settlement account is set", func() bool {
		response := c.sendRequest(http.MethodPut, api.GetBankCodePath(code)+"?timeout_ms=200", api.BankCodeRequest{SettlementAccount: accountID})
		require.NoError(c.t, response.Body.Close())
		return response.StatusCode == http.StatusOK
	})
}

func (c *caller) getBalance(accountID string) string {
	c.t.Helper()
	return callEndpoint[api.Account](c, http.MethodGet, api.GetAccountPath(accountID), nil, http.StatusOK).Balance
}

// startMappedBanks starts the gateways of members 0 and 1, whose customers have IBANs like germanIBAN and britishIBAN.
func (c *scriptedCluster) startMappedBanks() (payer, payee *caller) {
	c.assignBankCode(germanBankCode, "0")
	c.assignBankCode(britishBankCode, "1")
	payer, payee = c.startPayer(), c.startGateway(1)
	payee.waitUntilReady()
	payee.setSettlementAccount(britishBankCode, getAccountID(1))
	payer.setSettlementAccount(germanBankCode, getAccountID(0))
	return payer, payee
}

func newCustomerPayment(id string) api.Payment {
	return api.Payment{ID: id, Debtor: germanIBAN, Creditor: britishIBAN, Amount: "1"}
}

func describeParties(payments []*api.OrderedPayment) string {
	var lines []string
	for _, ordered := range payments {
		lines = append(lines, strings.Join([]string{ordered.ID, ordered.Debtor, ordered.Creditor, ordered.Status}, " "))
	}
	return strings.Join(lines, ", ")
}

func TestOnlyTheTwoBanksSeeTheIBANsBehindSettlementAccounts(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startMappedBanks()
	submitted := newCustomerPayment("p")
	payer.requireSettled(submitted)
	require.Equal(t, payer.getBalance(getAccountID(0))+" "+payee.getBalance(getAccountID(1)), "9999999.00 10000001.00")
	payee.requireSettled(api.Payment{ID: "r", Amount: "0.40", Purpose: "return", Original: &api.Original{ID: "p", Debtor: germanIBAN}})
	require.Equal(t, payer.getBalance(getAccountID(0)), "9999999.40")

	const format = "p %[1]s %[2]s settled, r %[2]s %[1]s settled"
	require.Equal(t, describeParties(payer.listPayments()), fmt.Sprintf(format, germanIBAN, britishIBAN))
	require.Equal(t, describeParties(payee.listPayments()), fmt.Sprintf(format, germanIBAN, britishIBAN))
	require.Equal(t, describeParties(cluster.startGateway(2).listPayments()), fmt.Sprintf(format, germanBankCode, britishBankCode))
	members := callEndpoint[api.Members](payer, http.MethodGet, api.MembersPath, nil, http.StatusOK).Members
	require.Equal(t, fmt.Sprint(members[1].MappedBankCodes), "[GBNWBK]")
}

func TestPaymentBetweenCustomersExecutesOnceAfterALostDisk(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, _ := cluster.startMappedBanks()
	submitted, spaced, otherCustomer, mistyped := newCustomerPayment("p"), newCustomerPayment("p"), newCustomerPayment("p"), newCustomerPayment("mistyped")
	spaced.Debtor = "de89 3704 0044 0532 0130 00"
	otherCustomer.Creditor = payment.NewIBAN("GB", "NWBK60161300000001")
	mistyped.Creditor = "GB28NWBK60161331926819"
	foreignDebtor := api.Payment{ID: "foreign", Debtor: britishIBAN, Creditor: germanIBAN, Amount: "1"}
	payer.requireOutcomes("settled repeated duplicate_id unknown_account not_authorized", submitted, spaced, otherCustomer, mistyped, foreignDebtor)
	payer.stop()
	cluster.removeOutbox()
	payer = cluster.startPayer()
	payer.requireOutcomes("repeated duplicate_id", spaced, otherCustomer)
	require.Equal(t, callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/p", nil, http.StatusOK).Creditor, britishIBAN)

	cancelled := newCustomerPayment("cancelled")
	require.Equal(t, callEndpoint[api.Outcome](payer, http.MethodPost, "/v1/cancellations", cancelled, http.StatusOK).Reason, "cancelled")
	require.Equal(t, payer.submitBatch(cancelled)[0].Reason, "cancelled")
	cluster.requireTotalPaid(100)
}

func TestPaymentThatWasSealedBeforeTheMappingSettlesOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.assignBankCode(britishBankCode, "1")
	payer, payee, submitted := cluster.startPayer(), cluster.startGateway(1), newPayment("p", "1")
	submitted.Creditor = britishIBAN
	cluster.withholdPayment("p")
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
	cluster.waitForRequests(1)
	payee.setSettlementAccount(britishBankCode, getAccountID(1))
	cluster.setScript(nil)
	cluster.releaseWithheld()
	require.Equal(t, waitForOutcome().Status, payment.StatusSettled)
	require.Equal(t, describeParties(payee.listPayments()), "p "+submitted.Debtor+" "+britishIBAN+" settled")
	cluster.requireTotalPaid(100)
}

func TestPayeeDecidesOnACustomerThatTheLedgerDoesNotKnow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startMappedBanks()
	callEndpoint[api.Acceptance](payee, http.MethodPut, api.AcceptancePath, api.Acceptance{Mode: "manual"}, http.StatusOK)
	for id, payeeReason := range map[string]string{"accepted": "", "rejected": "AC01"} {
		submitted := newInstantPayment(id, longDeadline)
		submitted.Debtor, submitted.Creditor = germanIBAN, britishIBAN
		waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
		decided := payee.decidePayment(payee.waitForReservation(id), payeeReason == "", payeeReason)
		requireSameOutcome(t, waitForOutcome(), decided, false)
		require.Equal(t, callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/"+id, nil, http.StatusOK).Creditor, britishIBAN)
		require.Equal(t, payer.submitBatch(submitted)[0].Repeated, true)
	}
	for _, ordered := range payee.listPayments() {
		require.Equal(t, ordered.Debtor+" "+ordered.Creditor, germanIBAN+" "+britishIBAN)
	}
	require.Equal(t, payee.getBalance(getAccountID(1)), "10000001.00")
}

func TestPaymentWithUnreadableIBANsCanBeReturned(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startMappedBanks()
	payer.stop()
	submitted := newCustomerPayment("damaged")
	encoded, err := submitted.EncodeInstruction(modelCurrency)
	require.NoError(t, err)
	var transfer payment.Instruction
	require.NoError(t, transfer.Decode(encoded))
	transfer.HideAccounts(true, true)
	cluster.executeWithDamagedEnvelope(&transfer)

	returned := api.Payment{ID: "r", Amount: "1", Purpose: "return", Original: &api.Original{ID: "damaged"}}
	payee.requireOutcomes("settled repeated", returned, returned)
	require.Equal(t, describeParties(payee.listPayments()), "damaged DE37040044 GBNWBK settled, r GBNWBK DE37040044 settled")
	require.Equal(t, payee.getBalance(getAccountID(1)), "10000000.00")
}

func TestMovedBankCodeKeepsItsMappingUntilTheNewMemberSetsOne(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, previous := cluster.startMappedBanks()
	next := cluster.startGateway(2)
	cluster.assignBankCode(britishBankCode, "2")
	payer.requireSettled(newCustomerPayment("before"))
	next.setSettlementAccount(britishBankCode, getAccountID(2))
	payer.requireSettled(newCustomerPayment("after"))
	require.Equal(t, previous.getBalance(getAccountID(1))+" "+next.getBalance(getAccountID(2)), "10000001.00 10000001.00")
	require.Equal(t, previous.listPayments()[0].Creditor+" "+next.listPayments()[1].Creditor, britishIBAN+" "+britishIBAN)

	fromIBAN := api.Payment{ID: "r1", Amount: "1", Purpose: "return", Original: &api.Original{ID: "before"}}
	previous.requireSettled(fromIBAN)
	require.Equal(t, previous.getBalance(getAccountID(1))+" "+next.getBalance(getAccountID(2)), "10000000.00 10000001.00")
}

func TestRefusedSettlementAccounts(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.assignBankCode(britishBankCode, "1")
	cluster.assignBankCode(germanBankCode, "0")
	callEndpoint[api.Account](gateway, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: germanIBAN}, http.StatusCreated)
	for _, test := range []struct {
		bankCode, account string
		status            int
		errorCode         string
	}{
		{"DE3704", germanIBAN, http.StatusBadRequest, api.CodeInvalidRequest},
		{germanBankCode, "", http.StatusBadRequest, api.CodeInvalidRequest},
		{britishBankCode, germanIBAN, http.StatusConflict, "bank_code_not_owned"},
		{germanBankCode, getAccountID(0), http.StatusConflict, "bank_code_in_use"},
		{germanBankCode, getAccountID(1), http.StatusNotFound, "unknown_account"},
		{germanBankCode, "no such account", http.StatusNotFound, "unknown_account"},
	} {
		gateway.requireError(http.MethodPut, api.GetBankCodePath(test.bankCode), api.BankCodeRequest{SettlementAccount: test.account}, test.status, test.errorCode, "")
	}
	require.NoError(t, cluster.openPaymentClient().SetSettlementAccount(t.Context(), germanBankCode, strings.ToLower(germanIBAN)))
	other := api.AccountRequest{Account: payment.NewIBAN("DE", "370400440000000001")}
	gateway.requireError(http.MethodPost, "/v1/accounts", other, http.StatusConflict, "bank_code_in_use", "settlement account")
}

func TestSettlementAccountsNeedVersion5(t *testing.T) {
	t.Parallel()
	gateway := startScriptedClusterOfVersion(t, protocol.Version4, nil).startPayer()
	body := api.BankCodeRequest{SettlementAccount: getAccountID(0)}
	gateway.requireError(http.MethodPut, api.GetBankCodePath(germanBankCode), body, http.StatusServiceUnavailable, api.CodeUnavailable, "version 5")
}
