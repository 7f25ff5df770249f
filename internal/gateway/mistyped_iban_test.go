package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var shortGermanIBAN = payment.NewIBAN("DE", "37040044053201300")

func TestMistypedCustomerIBANIsRefusedAndNeverSent(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.assignBankCode(germanBankCode, "1")
	payer, payee := cluster.startPayer(), cluster.startGateway(1)
	payer.requireSettled(newPrivatePayment("loads the bank codes"))
	payee.setSettlementAccount(germanBankCode, getAccountID(1))
	for index, id := range []string{"DE88370400440532013000", "DE89-3704-0044-0532-0130-00", "IBAN" + germanIBAN, shortGermanIBAN} {
		mistyped, valid := newPayment(fmt.Sprint("mistyped-", index), "1"), newPayment(fmt.Sprint("valid-", index), "1")
		mistyped.Creditor = id
		valid.Creditor = germanIBAN
		outcome := payer.submitPayment(mistyped, http.StatusConflict)
		require.Equal(t, outcome.Status+" "+outcome.Reason, "rejected unknown_account")
		payer.requireOutcomes("unknown_account settled", mistyped, valid)
		outcome = payee.submitPayment(api.Payment{ID: "debit", Debtor: id, Creditor: getAccountID(0), Amount: "1"}, http.StatusConflict)
		require.Equal(t, outcome.Reason, "unknown_account")
		payee.requireError(http.MethodGet, api.GetAccountPath(id), nil, http.StatusNotFound, "unknown_account", "")
		require.Equal(t, cluster.hasReceived(id), false)

		mistyped.Creditor = germanIBAN
		payer.requireSettled(mistyped)
	}
	cluster.requireTotalPaid(900)
}

func TestSavedPaymentToAnIBANOfTheWrongSizeRepeatsAndCanBeReturned(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.assignBankCode(germanBankCode, "1")
	payee, saved := cluster.startGateway(1), newPayment("p", "1")
	payee.setSettlementAccount(germanBankCode, getAccountID(1))
	saved.Creditor = shortGermanIBAN
	encoded, err := saved.EncodeInstruction(modelCurrency)
	require.NoError(t, err)
	var transfer payment.Instruction
	require.NoError(t, transfer.Decode(encoded))
	transfer.HideAccounts(false, true)
	sealed, err := cluster.listKeyrings()[0].(*envelope.Keyring).AppendSealed(nil, &transfer.Fields, 1)
	require.NoError(t, err)
	cluster.executeEncodedAsEarlierGateway(0, sealed)
	cluster.requireTotalPaid(100)
	cluster.startPayer().requireOutcomes("repeated", saved)
	payee.requireSettled(api.Payment{ID: "r", Amount: "1", Purpose: "return", Original: &api.Original{ID: saved.ID}})
	cluster.requireTotalPaid(0)
}

func TestMistypedIBANUnderAnUnmappedCodeIsRejectedByTheLedger(t *testing.T) {
	payer, submitted := newScriptedCluster(t).startPayer(), newPayment("p", "1")
	submitted.Creditor = "DE88370400440532013000"
	require.Equal(t, payer.submitPayment(submitted, http.StatusOK).Reason, "unknown_account")
}

func TestMistypedIBANIsNoRejectionOfAnIDThatSettles(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, _ := cluster.startMappedBanks()
	valid, mistyped := newCustomerPayment("p"), newCustomerPayment("p")
	mistyped.Creditor = "GB28NWBK60161331926819"
	outcomes := payer.submitBatch(valid, mistyped)
	require.Equal(t, outcomes[0].Status+" "+outcomes[1].Status+" "+outcomes[1].Reason, "settled unknown duplicate_id")

	valid.ID, mistyped.ID = "pending", "pending"
	cluster.withholdPayment(valid.ID)
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, valid)
	cluster.waitForWithheldRequest()
	payer.requireError(http.MethodPost, "/v1/payments?timeout_ms=300", mistyped, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
	cluster.setScript(nil)
	cluster.releaseWithheld()
	require.Equal(t, waitForOutcome().Status, payment.StatusSettled)
}

func TestCancellationOfAPaymentWithAMistypedIBANReportsThatItIsUnpaid(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, _ := cluster.startMappedBanks()
	mistyped := newCustomerPayment("p")
	mistyped.Creditor = "GB28NWBK60161331926819"
	for range 2 {
		outcome := callEndpoint[api.Outcome](payer, http.MethodPost, "/v1/cancellations", mistyped, http.StatusConflict)
		require.Equal(t, outcome.Status+" "+outcome.Reason, "rejected unknown_account")
	}
	require.Equal(t, cluster.hasReceived(mistyped.Creditor), false)
}

// openAccountAsEarlierGateway opens an account without the checks of a gateway.
func (c *scriptedCluster) openAccountAsEarlierGateway(member int, accountID string) {
	instruction, err := payment.AppendOpenAccount(nil, accountID)
	require.NoError(c.t, err)
	c.executeEncodedAsEarlierGateway(member, instruction)
}

func TestAccountWhoseIDResemblesAnIBANStaysUsableUnderAMappedCode(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			cluster := newScriptedClusterOfVersion(t, version)
			cluster.assignBankCode(germanBankCode, "1")
			payer, owner := cluster.startPayer(), cluster.startGateway(1)
			earlyID, lateID, mistypedID := germanIBAN+"-FEE", "IBAN"+germanIBAN, germanIBAN+"-FEF"
			newCredit := func(accountID string) api.Payment {
				return api.Payment{ID: "credit-" + accountID[len(accountID)-3:], Debtor: getAccountID(0), Creditor: accountID, Amount: "5", ExpectedCreditorMember: new(protocol.MemberID(1))}
			}
			owner.waitUntilReady()
			callEndpoint[api.Account](owner, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: earlyID}, http.StatusCreated)
			owner.setSettlementAccount(germanBankCode, getAccountID(1))
			payer.requireOutcomes("settled unknown_account", newCredit(earlyID), newCredit(lateID))
			// Nothing denies that the account will be opened.
			payer.requireUncertainCancellation(newCredit(lateID))
			cluster.openAccountAsEarlierGateway(1, lateID)
			payer.requireOutcomes("unknown_account settled", newCredit(mistypedID), newCredit(lateID))
			for _, id := range []string{earlyID, lateID} {
				owner.requireSettled(api.Payment{ID: "debit-" + id, Debtor: id, Creditor: getAccountID(0), Amount: "1"})
				owner.requireSettled(api.Payment{ID: "return-" + id, Amount: "1", Purpose: "return", Original: &api.Original{ID: newCredit(id).ID}})
				require.Equal(t, callEndpoint[api.Account](owner, http.MethodGet, api.GetAccountPath(id), nil, http.StatusOK).Balance, "3.00")
			}
			owner.requireError(http.MethodGet, api.GetAccountPath(mistypedID), nil, http.StatusNotFound, "unknown_account", "")
			require.Equal(t, cluster.hasReceived(mistypedID), false)
		})
	}
}

func (c *caller) requireUncertainCancellation(cancelled api.Payment) {
	c.t.Helper()
	outcome := callEndpoint[api.Outcome](c, http.MethodPost, "/v1/cancellations", cancelled, http.StatusConflict)
	require.Equal(c.t, outcome.Status+" "+outcome.Reason, "unknown unknown_account")
}

func TestRetryOfABatchKeepsTheRefusalOfAnAccountThatIsOpenedMeanwhile(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startMappedBanks()
	credit := newPayment("credit", "1")
	credit.Creditor = britishIBAN + "-FEE"
	credit.ExpectedCreditorMember = new(protocol.MemberID(1))
	proxyURL := cluster.startAnswerLosingProxy(func() { cluster.openAccountAsEarlierGateway(1, credit.Creditor) })
	reasons := formatReasons(cluster.submitWithRetries(proxyURL, credit, newPayment("later", "1")))
	knownbug.ExpectFailure(t, "X3104", func(t testing.TB) { require.Equal(t, strings.HasPrefix(reasons, "unknown_account"), true) })
}

func TestCancellationIsUncertainIfAGatewayOfV050WouldPayTheIBAN(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.assignBankCode(germanBankCode, "1")
	cluster.startGateway(1).setSettlementAccount(germanBankCode, getAccountID(1))
	cancelled := newPayment("p", "1")
	cancelled.Creditor = shortGermanIBAN
	cluster.startPayer().requireUncertainCancellation(cancelled)
}
