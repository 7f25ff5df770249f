package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newPrivatePayment(id string) api.Payment {
	submitted := newPayment(id, "1")
	submitted.Reference = "Invoice 7"
	submitted.DebtorName = "Jürgen Müller"
	submitted.CreditorBIC = "PSSTFRPP"
	return submitted
}

func (c *caller) listPayments() []*api.OrderedPayment {
	c.t.Helper()
	return callEndpoint[api.StreamPage](c, http.MethodGet, "/v1/stream/page", nil, http.StatusOK).Payments
}

func TestRepeatIsComparedOnItsPlaintext(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, submitted := cluster.startPayer(), newPrivatePayment("p")
	otherName, withoutDetails := submitted, newPayment("p", "1")
	otherName.DebtorName = "Other"
	withoutDetails.Reference = submitted.Reference
	payer.requireOutcomes("settled repeated duplicate_id duplicate_id", submitted, submitted, otherName, withoutDetails)
	payer.stop()
	cluster.removeOutbox()
	payer = cluster.startPayer()
	payer.requireOutcomes("repeated duplicate_id duplicate_id", submitted, otherName, withoutDetails)
	found := callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/p", nil, http.StatusOK)
	require.Equal(t, found.DebtorName+found.Envelope, submitted.DebtorName)

	withDetails := newPayment("q", "1")
	withDetails.PurposeCode = "SALA"
	payer.requireOutcomes("settled duplicate_id", newPayment("q", "1"), withDetails)
	payer.requireOutcomes("duplicate_id", withDetails)
	cluster.requireTotalPaid(200)
}

// A pacs.008 that was submitted before protocol version 5 has lost its parties.
func TestResendAcrossTheUpgradeMayAddDetails(t *testing.T) {
	cluster, resent := newScriptedCluster(t), newPrivatePayment("p")
	cluster.executeAsEarlierGateway(0, payment.Transfer{ID: "p", Debtor: resent.Debtor, Creditor: resent.Creditor, Amount: 100, Reference: resent.Reference})
	otherReference := resent
	otherReference.Reference = "Invoice 8"
	cluster.startPayer().requireOutcomes("repeated duplicate_id", resent, otherReference)
	cluster.requireTotalPaid(100)
}

// submit of v0.4.0 omits the parties of a pacs.008 under protocol version 5 too.
func TestPacs008RepeatsWithAndWithoutItsParties(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version4)
	cluster.chain.ActivateVersion(protocol.Version5)
	newForms := func(id string) (withParties, withoutParties api.Payment) {
		withParties, withoutParties = newPrivatePayment(id), newPayment(id, "1")
		withParties.TransactionID, withoutParties.TransactionID, withoutParties.Reference = id, id, withParties.Reference
		return withParties, withoutParties
	}
	// The scripted activation has no epoch proof, so the gateway would sign no details itself.
	detailed, _ := newForms("later release first")
	transfer, err := detailed.ParseTransfer(payment.Currency{Code: "EUR", Exponent: 2})
	require.NoError(t, err)
	encoded, err := payment.AppendUnsealedTransfer(nil, transfer)
	require.NoError(t, err)
	cluster.executeEncodedAsEarlierGateway(0, encoded)
	payer := cluster.startPayer()
	withParties, withoutParties := newForms("earlier release first")
	payer.requireSettled(withoutParties)
	payer.requireOutcomes("repeated", withParties)
	withParties.Reference = "Invoice 8"
	payer.requireOutcomes("duplicate_id", withParties)
	withParties, withoutParties = newForms("later release first")
	withParties.DebtorName = "Other"
	payer.requireOutcomes("repeated duplicate_id", withoutParties, withParties)
	cluster.requireTotalPaid(200)
}

// That submit cannot open the file of a cluster that began with version 5.
func TestAddedOrDroppedDetailsAreOtherContent(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	for _, id := range []string{"added", "dropped"} {
		first, second := newPayment(id, "1"), newPayment(id, "1")
		first.TransactionID = id
		second.TransactionID = id
		second.PurposeCode = "SALA"
		if id == "dropped" {
			first, second = second, first
		}
		payer.requireOutcomes("settled duplicate_id", first, second)
		payer.requireOutcomes("duplicate_id repeated", second, first)
	}
	cluster.requireTotalPaid(200)
}

func TestInvalidDetailsAreRefusedByName(t *testing.T) {
	payer, submitted := newScriptedCluster(t).startPayer(), newPrivatePayment("p")
	submitted.DebtorAddress = strings.Repeat("é", payment.MaxAddressLength)
	payer.requireSettled(submitted)
	submitted.CreditorAddress = submitted.DebtorAddress
	payer.requireError(http.MethodPost, "/v1/payments", submitted, http.StatusBadRequest, api.CodeInvalidRequest, "creditor_address brings")
}

func TestDetailsNeedVersion5(t *testing.T) {
	t.Parallel()
	payer := startScriptedClusterOfVersion(t, protocol.Version4, nil).startPayer()
	payer.requireError(http.MethodPost, "/v1/payments", newPrivatePayment("p"), http.StatusServiceUnavailable, api.CodeUnavailable, "need protocol version 5")
}

const germanBankCode, germanIBAN = "DE37040044", "DE89370400440532013000"

func TestTypicalPaymentsNeedNoQueryForTheirOwners(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startGateway(1)
	opened, unknown := newPrivatePayment("opened"), newPrivatePayment("unknown")
	// The code has had two members, so the gateway asks for each account under it.
	cluster.assignBankCode(germanBankCode, "1")
	opened.Creditor = germanIBAN
	callEndpoint[api.Account](payee, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: opened.Creditor}, http.StatusCreated)
	cluster.assignBankCode(germanBankCode, "2")
	unknown.Creditor = "no such account"
	payer := cluster.startPayer()
	payer.requireSettled(opened)
	require.Equal(t, cluster.ownerQueryCount.Swap(0) > 0, true)
	opened.ID = "cached"
	payer.requireOutcomes("settled settled unknown_account", opened, newPrivatePayment("generated"), unknown)
	require.Equal(t, cluster.ownerQueryCount.Load(), 0)
}

// The account is opened after the gateway has found that it does not exist.
func TestBatchKeepsItsOrderWhenARowIsSealedAgain(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startPayer(), cluster.startGateway(1)
	payee.waitUntilReady()
	rows := []api.Payment{newPrivatePayment("first"), newPrivatePayment("misaddressed"), newPrivatePayment("last")}
	rows[1].Creditor = germanIBAN
	cluster.withholdPayment("misaddressed")
	result := make(chan []api.Outcome)
	go func() { result <- payer.submitBatch(rows...) }()
	cluster.waitForRequests(1)
	cluster.assignBankCode(germanBankCode, "1")
	callEndpoint[api.Account](payee, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: rows[1].Creditor}, http.StatusCreated)
	cluster.setScript(nil)
	cluster.releaseWithheld()
	for _, outcome := range <-result {
		require.Equal(t, classifyOutcome(&outcome), payment.StatusSettled)
	}
	var received []string
	for _, ordered := range payee.listPayments() {
		received = append(received, ordered.ID+" "+ordered.Reference)
	}
	require.Equal(t, strings.Join(received, ", "), "first Invoice 7, misaddressed Invoice 7, last Invoice 7")
	require.Equal(t, payer.getStatus().ClaimCount, 2)
}

// executeWithDamagedEnvelope executes a transfer from member 0 to member 1.
func (c *scriptedCluster) executeWithDamagedEnvelope(transfer *payment.Instruction) {
	getKeyNumber := func(member int) payment.KeyNumber {
		return payment.KeyNumber(c.directories[member].Self.GetGatewayKeyID())
	}
	header := transfer.AppendEnvelopeHeader(nil, getKeyNumber(0), getKeyNumber(1), [payment.EnvelopeSaltSize]byte{})
	c.executeEncodedAsEarlierGateway(0, append(header, make([]byte, 64+payment.EnvelopeTagSize)...))
}

func TestUnreadableEnvelopeStopsNothing(t *testing.T) {
	cluster := newScriptedCluster(t)
	submitted := newPrivatePayment("damaged")
	encoded, err := submitted.EncodeInstruction(modelCurrency)
	require.NoError(t, err)
	var transfer payment.Instruction
	require.NoError(t, transfer.Decode(encoded))
	cluster.executeWithDamagedEnvelope(&transfer)

	payer, payee := cluster.startPayer(), cluster.startGateway(1)
	payer.requireSettled(newPrivatePayment("next"))
	received := payee.listPayments()
	require.Equal(t, received[0].Envelope+" "+received[0].Status+" "+received[1].Reference, "unreadable settled Invoice 7")
	outcome := payer.submitPayment(submitted, http.StatusConflict)
	require.Equal(t, outcome.Status+" "+outcome.Reason, "unknown unreadable_envelope")
	submitted.Amount = "2"
	payer.requireOutcomes("duplicate_id", submitted)
	returned := api.Payment{ID: "r", Amount: "1", Purpose: "return", Original: &api.Original{ID: "damaged"}}
	payee.requireSettled(returned)
	cluster.requireTotalPaid(100)
}

func (c *scriptedCluster) listKeyrings() (keyrings []payment.Opener) {
	for member, directory := range c.directories {
		epochs := directory.Cluster.GetEpochs()
		keyrings = append(keyrings, envelope.NewKeyring(envelope.Config{
			ClusterID: epochs.Latest().ClusterID, Member: protocol.MemberID(member), FindPrivateKey: directory.LoadKey,
			Keys: &envelope.EpochDirectory{GetEpochs: func() *protocol.Epochs { return epochs }},
		}))
	}
	return keyrings
}

func TestGatewayLearnsOfAMovedBankCodeBeforeItPays(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.assignBankCode(germanBankCode, "2")
	payer, payee, submitted := cluster.startPayer(), cluster.startGateway(1), newPrivatePayment("unknown")
	submitted.Creditor = germanIBAN
	payer.requireOutcomes("unknown_account", submitted)
	cluster.assignBankCode(germanBankCode, "1")
	require.WaitUntil(t, time.Minute, "the payer encrypts for the new owner", func() bool {
		submitted.ID = fmt.Sprint("probe-", cluster.chain.GetLastSequence())
		payer.requireOutcomes("unknown_account", submitted)
		time.Sleep(50 * time.Millisecond)
		return slices.ContainsFunc(payee.listPayments(), func(ordered *api.OrderedPayment) bool { return ordered.Envelope == "" })
	})
	callEndpoint[api.Account](payee, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: germanIBAN}, http.StatusCreated)
	submitted.ID = "p"
	payer.requireSettled(submitted)
	require.Equal(t, payer.getStatus().ClaimCount, 1)
	require.Equal(t, cluster.ownerQueryCount.Load(), 0)
}
