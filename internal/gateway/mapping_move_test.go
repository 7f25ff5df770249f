package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// startBankWithSettlementIBAN starts a gateway of member 1, which opens iban and maps germanBankCode to it.
func (c *scriptedCluster) startBankWithSettlementIBAN(iban string) *caller {
	c.assignBankCode(germanBankCode, "1")
	bank := c.startGateway(1)
	bank.waitUntilReady()
	callEndpoint[api.Account](bank, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: iban}, http.StatusCreated)
	bank.setSettlementAccount(germanBankCode, iban)
	return bank
}

func TestReplacedSettlementIBANRemainsAnAccountOfItsOwner(t *testing.T) {
	cluster := newScriptedCluster(t)
	bank, payer, next := cluster.startBankWithSettlementIBAN(germanIBAN), cluster.startPayer(), cluster.startGateway(2)
	customer := payment.NewIBAN("DE", "370400440000000001")
	payer.requireSettled(api.Payment{ID: "before", Debtor: getAccountID(0), Creditor: customer, Amount: "5"})
	cluster.assignBankCode(germanBankCode, "2")
	next.setSettlementAccount(germanBankCode, getAccountID(2))

	payer.requireSettled(api.Payment{ID: "customer", Debtor: getAccountID(0), Creditor: customer, Amount: "1"})
	payer.requireSettled(api.Payment{ID: "account", Debtor: getAccountID(0), Creditor: germanIBAN, Amount: "2", Reference: "private"})
	require.Equal(t, bank.getBalance(germanIBAN)+" "+next.getBalance(getAccountID(2)), "7.00 10000001.00")
	require.Equal(t, bank.listPayments()[2].Reference+"/"+next.listPayments()[2].Reference, "private/")
	bank.requireSettled(api.Payment{ID: "sweep", Debtor: germanIBAN, Creditor: getAccountID(1), Amount: "7"})
	require.Equal(t, bank.getBalance(germanIBAN), "0.00")
}

func TestCustomerWithTheChecksumOfTheSettlementAccountStaysPrivate(t *testing.T) {
	const settlementAccount, customer = "DE26370400444458181381", "DE56370400442084790855"
	require.Equal(t, payment.HashAccountID(customer), payment.HashAccountID(settlementAccount))
	cluster := newScriptedCluster(t)
	bank, payer := cluster.startBankWithSettlementIBAN(settlementAccount), cluster.startPayer()
	cluster.nameAgent("0")
	funding := api.Payment{ID: "f", Purpose: "funding", Creditor: customer, Amount: "1"}
	payer.requireError(http.MethodPost, "/v1/liquidity", funding, http.StatusBadRequest, api.CodeInvalidRequest, "customer's IBAN")
	payer.requireSettled(api.Payment{ID: "p", Debtor: getAccountID(0), Creditor: customer, Amount: "1"})
	funding.Creditor = settlementAccount
	callEndpoint[api.Outcome](payer, http.MethodPost, "/v1/liquidity", funding, http.StatusOK)
	require.Equal(t, bank.getBalance(settlementAccount), "2.00")
	require.Equal(t, cluster.startGateway(2).listPayments()[0].Creditor, germanBankCode)
}
