package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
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

// A gateway of v0.5.0 hides every IBAN under a mapped code, so its payment to the replaced account credits the current one.
func TestReturnDebitsTheAccountThatReceivedAPaymentToAHiddenSettlementIBAN(t *testing.T) {
	for _, owner := range []int{1, 2} {
		t.Run(fmt.Sprint("member ", owner), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			bank := cluster.startBankWithSettlementIBAN(germanIBAN)
			payee := bank
			if owner != 1 {
				cluster.assignBankCode(germanBankCode, fmt.Sprint(owner))
				payee = cluster.startGateway(owner)
			}
			payee.setSettlementAccount(germanBankCode, getAccountID(owner))
			payer := cluster.startPayer()
			payer.requireSettled(api.Payment{ID: "public", Debtor: getAccountID(0), Creditor: germanIBAN, Amount: "5"})
			encoded, err := payment.AppendTransfer(nil, payment.Transfer{ID: "hidden", Debtor: getAccountID(0), Creditor: germanIBAN, Amount: 100})
			require.NoError(t, err)
			var hidden payment.Instruction
			require.NoError(t, hidden.Decode(encoded))
			hidden.HideAccounts(false, true)
			sealed, err := payer.gateway.keyring.AppendSealed(nil, &hidden.Fields, protocol.MemberID(owner))
			require.NoError(t, err)
			payer.stop()
			cluster.executeEncodedAsEarlierGateway(0, sealed)
			require.Equal(t, payee.getBalance(getAccountID(owner)), "10000001.00")

			returned := newReturn("r", "1", api.Original{ID: "hidden"})
			payee.requireOutcomes("settled", returned)
			payee.requireOutcomes("repeated", returned)
			require.Equal(t, bank.getBalance(germanIBAN)+" "+payee.getBalance(getAccountID(owner)), "5.00 10000000.00")
			bank.requireOutcomes("settled", newReturn("r2", "5", api.Original{ID: "public"}))
			require.Equal(t, bank.getBalance(germanIBAN), "0.00")
		})
	}
}

// M3764
func TestReturnFromANamedCustomerDebitsTheCurrentSettlementAccount(t *testing.T) {
	cluster := newScriptedCluster(t)
	bank, payer := cluster.startBankWithSettlementIBAN(germanIBAN), cluster.startPayer()
	customer, other := payment.NewIBAN("DE", "370400440000000001"), payment.NewIBAN("DE", "370400440000000002")
	payer.requireSettled(api.Payment{ID: "funds", Debtor: getAccountID(0), Creditor: customer, Amount: "5"})
	payer.requireSettled(newPayment("original", "1"))
	bank.setSettlementAccount(germanBankCode, getAccountID(1))
	returnFrom := func(returnID, originalID, debtor, expectedFormerBalance string) {
		t.Helper()
		returned := newReturn(returnID, "1", api.Original{ID: originalID})
		returned.Debtor = debtor
		bank.requireOutcomes("settled", returned)
		bank.requireOutcomes("repeated", returned)
		require.Equal(t, bank.getBalance(germanIBAN), expectedFormerBalance)
	}
	returnFrom("other-account", "original", customer, "5.00")
	returnFrom("other-customer", "funds", other, "5.00")
	// The account that received a payment still pays the return of the customer who received it.
	returnFrom("same-customer", "funds", customer, "4.00")
	require.Equal(t, callEndpoint[api.StreamPage](payer, http.MethodGet, "/v1/stream/page?incoming=true", nil, http.StatusOK).Payments[0].Debtor, customer)
	require.Equal(t, payer.listReturnWarnings(), "other-account: other-customer: same-customer:")
}
