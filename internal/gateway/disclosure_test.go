package gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// hasReceived reports whether the replicas have received an instruction that has text as an account or as its reference.
func (c *scriptedCluster) hasReceived(text string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var instruction payment.Instruction
	for _, request := range c.received {
		for data, rest, isItem := protocol.CutItem(request.Payload); isItem; data, rest, isItem = protocol.CutItem(rest) {
			_ = instruction.Decode(data) // A malformed instruction has no fields.
			fields := []string{string(instruction.Account), string(instruction.Creditor), string(instruction.Reference)}
			if slices.Contains(fields, text) || bytes.Contains(data, []byte(text)) {
				return true
			}
		}
	}
	return false
}

// The scripted activation has no epoch proof, so only an ordered read tells the gateway of it.
func TestFirstReferenceAfterTheActivationIsPrivate(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version4)
	payer, before, after := cluster.startPayer(), newPayment("before", "1"), newPayment("after", "1")
	before.Reference, after.Reference = "public", "private"
	payer.requireSettled(before)
	cluster.chain.ActivateVersion(protocol.Version5)
	payer.requireSettled(after)
	require.Equal(t, cluster.hasReceived(before.Reference), true)
	require.Equal(t, cluster.hasReceived(after.Reference), false)
	require.Equal(t, callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/after", nil, http.StatusOK).Reference, after.Reference)
}

func TestOrderedReadOfKeysSurvivesTheEndOfItsIdleSession(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer().gateway
	_, _, err := gateway.orderVersionRead(t.Context())
	require.NoError(t, err)
	fence, err := gateway.client.OpenSession(t.Context(), client.SessionOptions{Fence: true})
	require.NoError(t, err)
	defer fence.Close()
	_, _, err = gateway.orderVersionRead(t.Context())
	require.NoError(t, err)
}

func TestFirstPaymentAfterAMappingHidesItsIBAN(t *testing.T) {
	for _, side := range []string{"creditor", "debtor"} {
		t.Run(side, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			submitted, owner := newPrivatePayment("p"), 1
			if side == "debtor" {
				submitted.Debtor, owner = britishIBAN, 0
			} else {
				submitted.Creditor = britishIBAN
			}
			cluster.assignBankCode(britishBankCode, strconv.Itoa(owner))
			payer, mapper := cluster.startPayer(), cluster.startGateway(1)
			if owner == 0 {
				mapper = cluster.startStandby(2)
			}
			payer.requireSettled(newPrivatePayment("loads the bank codes"))
			cluster.refusesBankCodePolls.Store(true)
			mapper.setSettlementAccount(britishBankCode, getAccountID(owner))
			payer.requireSettled(submitted)
			require.Equal(t, cluster.hasReceived(britishIBAN), false)
			require.Equal(t, cluster.ownerQueryCount.Load(), 0)
			require.Equal(t, cluster.hasReceived(getAccountID(0)), true)
		})
	}
}

func TestCallsThatNameACustomerDoNotOrderItsIBAN(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.assignBankCode(germanBankCode, "0")
	cluster.nameAgent("0")
	gateway, customer := cluster.startPayer(), payment.NewIBAN("DE", "370400440000000001")
	callEndpoint[api.Account](gateway, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: germanIBAN}, http.StatusCreated)
	gateway.requireSettled(newPrivatePayment("loads the bank codes"))
	cluster.refusesBankCodePolls.Store(true)
	cluster.startStandby(2).setSettlementAccount(germanBankCode, germanIBAN)

	path, blocked := api.GetAccountPath(strings.ToLower(customer)), api.AccountStatusRequest{Status: "blocked"}
	gateway.requireError(http.MethodGet, path, nil, http.StatusNotFound, "unknown_account", "")
	gateway.requireError(http.MethodPut, path+"/status", blocked, http.StatusNotFound, "unknown_account", "")
	gateway.requireError(http.MethodPost, "/v1/accounts", api.AccountRequest{Account: customer}, http.StatusConflict, "bank_code_in_use", "")
	gateway.requireError(http.MethodPut, api.GetBankCodePath(germanBankCode), api.BankCodeRequest{SettlementAccount: customer}, http.StatusNotFound, "unknown_account", "")
	openings := callEndpoint[api.AccountBatchOutcome](gateway, http.MethodPost, api.AccountBatchesPath, api.AccountBatch{Accounts: []string{customer, germanIBAN, "new"}}, http.StatusOK).Outcomes
	require.Equal(t, openings[0].Reason+" "+openings[1].Status+" "+openings[2].Status, "bank_code_in_use "+api.OpeningExisting+" "+api.OpeningOpened)
	funding := api.Payment{ID: "f", Purpose: "funding", Creditor: customer, Amount: "1"}
	for _, path := range []string{api.LiquidityPath, "/v1/cancellations"} {
		gateway.requireError(http.MethodPost, path, funding, http.StatusBadRequest, api.CodeInvalidRequest, "creditor is a customer's IBAN")
	}
	require.Equal(t, cluster.hasReceived(customer), false)

	require.Equal(t, gateway.getBalance(germanIBAN), "0.00")
	require.Equal(t, callEndpoint[api.Account](gateway, http.MethodPut, api.GetAccountPath(germanIBAN)+"/status", blocked, http.StatusOK).Status, blocked.Status)
	funding.Creditor = germanIBAN
	callEndpoint[api.Outcome](gateway, http.MethodPost, api.LiquidityPath, funding, http.StatusOK)
}
