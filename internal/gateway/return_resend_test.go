package gateway

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// Members 1 and 2 each pay member 0 under the ID "invoice-1001", on different days. Member 0 returns the first payment
// by that ID, and resends the identical call after the first payment has left the duplicate window.
func TestResentReturnDoesNotSettleAgainstAnotherOriginal(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, submitted := cluster.startGateway(0), newReturn("return-1", "6", api.Original{ID: "invoice-1001"})
	cluster.startGateway(1).requireSettled(newIncomingPayment("invoice-1001", 1))
	firstPosition := payee.requireSettled(submitted)
	cluster.advanceDays(windowDays)
	cluster.startGateway(2).requireSettled(newIncomingPayment("invoice-1001", 2))
	cluster.advanceDays(1)
	payee.waitUntilReady()
	if outcome := payee.submitBatch(submitted)[0]; outcome.Status == payment.StatusSettled && !outcome.Repeated {
		t.Errorf("return %q settled at %v and again at %v, to member %d; expected a repeat or the status %q",
			submitted.ID, firstPosition, *outcome.Position, *outcome.CreditorMember, payment.StatusUnknown)
	}
}

// The return has its own date, as docs/reference/earlier-versions.md advises, and that date is within the duplicate window at the resend.
func TestResentDatedReturnIsNotRejectedAfterItHasSettled(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, submitted := cluster.startGateway(0), newReturn("return-1", "6", api.Original{ID: "invoice-1001"})
	cluster.startGateway(1).requireSettled(newIncomingPayment("invoice-1001", 1))
	cluster.advanceDays(windowDays)
	submitted.Date = cluster.chain.GetTime().Format(time.DateOnly)
	payee.requireSettled(submitted)
	cluster.startGateway(2).requireSettled(newIncomingPayment("invoice-1001", 2))
	cluster.advanceDays(1)
	payee.waitUntilReady()
	if outcome := payee.submitBatch(submitted)[0]; outcome.Status != payment.StatusSettled || !outcome.Repeated {
		t.Errorf("the resend has status %q and reason %q, expected %q and repeated", outcome.Status, outcome.Reason, payment.StatusSettled)
	}
}

func TestUndatedReturnKeepsItsIDForEver(t *testing.T) {
	cluster := newScriptedCluster(t)
	tracked := newIncomingPayment("p", 1)
	tracked.UETR = getUETR(1)
	cluster.startGateway(1).requireSettled(tracked)
	payee, submitted := cluster.startGateway(0), newReturn("a", "6", api.Original{UETR: tracked.UETR})
	position := payee.requireSettled(submitted)
	cluster.advanceDays(3 * windowDays)
	payee.stop()
	require.NoError(t, os.RemoveAll(cluster.directories[0].GetDataPath()))
	payee = cluster.startPayer()
	// The answer needs neither history nor the index.
	cluster.pruneHistory()
	require.Equal(t, payee.requireSettled(submitted), position)
	payee.requireOutcomes("repeated duplicate_id duplicate_id", submitted, newReturn("a", "5", *submitted.Original), newPayment("a", "1"))
	cluster.requireTotalPaid(-400)
}

func TestUsedReturnIDWithAnotherOriginalIsADuplicate(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startGateway(0), cluster.startGateway(1)
	payer.requireOutcomes("settled settled", newIncomingPayment("p", 1), newIncomingPayment("q", 1))
	submitted := newReturn("a", "6", api.Original{ID: "p"})
	payee.requireSettled(submitted)
	submitted.Date = cluster.chain.GetTime().Format(time.DateOnly)
	payee.requireOutcomes("duplicate_id duplicate_id duplicate_id repeated", submitted, newReturn("a", "6", api.Original{ID: "q"}),
		newReturn("a", "6", api.Original{EndToEndID: "p"}), newReturn("a", "6", api.Original{TransactionID: "p", Debtor: getAccountID(1)}))
}

// The first call is signed and not yet ordered when a second payment makes its original ambiguous.
func TestResentReturnWaitsForItsPendingCall(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, submitted := cluster.startPayer(), newReturn("a", "6", api.Original{ID: "p"})
	cluster.startGateway(1).requireSettled(newIncomingPayment("p", 1))
	cluster.withholdPayment("a")
	go func() { _, _ = payee.client.SubmitPayment(t.Context(), submitted) }()
	cluster.waitForRequests(2)
	cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2))
	payee.requireUnknownOutcome(submitted)
	cluster.releaseWithheld()
	payee.requireOutcomes("repeated", submitted)
}

// newScriptedClusterOfVersion returns a cluster that begins in version.
func newScriptedClusterOfVersion(t *testing.T, version protocol.Version) *scriptedCluster {
	t.Parallel()
	return startScriptedClusterOfVersion(t, version, nil)
}

// executeAsEarlierGateway claims the paying session of member and executes transfer, under any protocol version.
func (c *scriptedCluster) executeAsEarlierGateway(member int, transfer payment.Transfer) *payment.SettledPayment {
	instruction, err := payment.AppendTransfer(nil, transfer)
	require.NoError(c.t, err)
	settled := c.executeEncodedAsEarlierGateway(member, instruction)
	settled.Transfer = transfer
	return settled
}

func (c *scriptedCluster) executeEncodedAsEarlierGateway(member int, instruction []byte) *payment.SettledPayment {
	direct, err := client.Open(c.directories[member].Path)
	require.NoError(c.t, err)
	defer direct.Close()
	reply, err := direct.Submit(c.t.Context(), payment.AppendReadPayer(nil))
	require.NoError(c.t, err)
	payer, err := payment.DecodeResult(reply.Results[0])
	require.NoError(c.t, err)
	reply, err = direct.Submit(c.t.Context(), payment.AppendClaim(nil, payer.Generation, nil), instruction)
	require.NoError(c.t, err)
	result, err := payment.DecodeResult(reply.Results[1])
	require.NoError(c.t, err)
	require.Equal(c.t, result.Reason, payment.ReasonNone)
	return &payment.SettledPayment{Sequence: reply.Sequence, Index: uint32(reply.Index + 1), Member: member, Day: payer.Today}
}

// receiveInVersion2 executes a payment with the ID p and the end-to-end ID e, from member 1 to member 0.
func (c *scriptedCluster) receiveInVersion2() *payment.SettledPayment {
	return c.executeAsEarlierGateway(1, payment.Transfer{ID: "p", EndToEndID: "e", Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: 1000})
}

// returnInVersion2Form executes what a gateway of protocol version 2 has signed for submitted, a return of member 0.
func (c *scriptedCluster) returnInVersion2Form(submitted api.Payment, original *payment.SettledPayment) (sequence uint64) {
	request, err := submitted.ParseReturn(modelCurrency)
	require.NoError(c.t, err)
	return c.executeAsEarlierGateway(0, request.NewVersion2Transfer(original)).Sequence
}

func TestReturnOfVersion2IsRepeatedInTheWindowAndNeverRejectedAfterIt(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version2)
	paid := cluster.receiveInVersion2()
	byPosition := selectPosition(api.Position{Sequence: protocol.Sequence(paid.Sequence), Index: paid.Index})
	first, second := newReturn("a", "1", api.Original{EndToEndID: "e"}), newReturn("b", "1", byPosition)
	cluster.returnInVersion2Form(first, paid)
	cluster.returnInVersion2Form(second, paid)
	cluster.chain.ActivateVersion(protocol.Version4)
	payee := cluster.startGateway(0)
	payee.requireOutcomes("repeated repeated repeated duplicate_id", first, second,
		newReturn("a", "1", api.Original{InstructionID: "p", Reference: "ignored"}), newReturn("a", "1", api.Original{ID: "q"}))
	cluster.advanceDays(windowDays + 1)
	payee.waitUntilReady()
	for range 2 {
		for _, outcome := range payee.submitBatch(first, second) {
			require.Equal(t, outcome.Status, api.StatusUnknown)
		}
		payee.submitBatch(newPayment("a", "1"), newPayment("b", "1"))
	}
}

func TestResentReturnOfVersion2NeverPaysBackALaterPayment(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.MaxVersion} {
		t.Run(fmt.Sprint("under version ", version), func(t *testing.T) {
			cluster := newScriptedClusterOfVersion(t, protocol.Version2)
			submitted := newReturn("a", "1", api.Original{ID: "p"})
			sequence := cluster.returnInVersion2Form(submitted, cluster.receiveInVersion2())
			cluster.chain.ActivateVersion(version)
			payee := cluster.startGateway(0)
			cluster.advanceDays(windowDays + 1)
			later := cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2))
			payee.waitUntilReady()
			dated := newReturn("dated", "1", *submitted.Original)
			dated.Date = cluster.chain.GetTime().Format(time.DateOnly)
			payee.requireOutcomes("settled", dated)
			cluster.missingSequence.Store(sequence)
			payee.requireError(http.MethodPost, "/v1/payments?timeout_ms=2000", submitted, http.StatusServiceUnavailable, api.CodeUnavailable, "returns of protocol version 2")
			payee.requireOutcomes("settled", newReturn("by-position", "1", selectPosition(later)))
			response := payee.sendRequest(http.MethodPost, "/v1/payments?timeout_ms=2000", newReturn("offline", "1", *submitted.Original))
			require.NoError(t, response.Body.Close())
			knownbug.ExpectFailure(t, "H110", func(t testing.TB) { require.Equal(t, response.StatusCode, http.StatusOK) })
			cluster.missingSequence.Store(0)
			outcome := payee.submitBatch(submitted)[0]
			require.Equal(t, outcome.Status+" "+outcome.Reason, "unknown expired_date")
			payee.requireOutcomes("settled", newReturn("new", "1", *submitted.Original))
		})
	}
}

// A gateway of protocol version 2 has signed its own form of a return under any version.
func TestReturnOfAnEarlierGatewayNeverPaysBackALaterPayment(t *testing.T) {
	for version, expected := range map[protocol.Version]string{protocol.Version3: "expired_date", protocol.Version4: "repeated"} {
		t.Run(fmt.Sprint("under version ", version), func(t *testing.T) {
			cluster := newScriptedClusterOfVersion(t, protocol.Version2)
			cluster.chain.ActivateVersion(version)
			cluster.returnInVersion2Form(api.Payment{Purpose: "return", ID: "a", Amount: "1", Original: &api.Original{ID: "p"}}, cluster.receiveInVersion2())
			cluster.chain.ActivateVersion(protocol.MaxVersion)
			payee := cluster.startPayer()
			cluster.advanceDays(windowDays + 1)
			cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2))
			payee.waitUntilReady()
			payee.requireOutcomes(expected, api.Payment{Purpose: "return", ID: "a", Amount: "1", Original: &api.Original{ID: "p"}})
		})
	}
}
