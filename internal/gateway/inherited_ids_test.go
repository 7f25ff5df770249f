package gateway

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// startSuccessor starts a gateway of member 2 for which member 0 has left after the latest block. It does not inform
// the ledger, for which a payment from an account of member 0 that the gateway signs is not_authorized.
func (c *scriptedCluster) startSuccessor() *caller {
	lastSequence := c.chain.GetLastSequence()
	successor := c.startGateway(2)
	successor.addPredecessor(lastSequence)
	successor.waitUntilReady()
	return successor
}

func newSuccessorPayment(id string) api.Payment {
	return api.Payment{ID: id, Debtor: getAccountID(2), Creditor: getAccountID(1), Amount: "1"}
}

// requireUndecidedLookup checks that no lookup of paymentID reports the payment of predecessor as the caller's, or finally denies it.
func (c *caller) requireUndecidedLookup(paymentID string, predecessor int, position api.Position) {
	c.t.Helper()
	path, cause := api.GetPaymentPath(paymentID), fmt.Sprintf("member %d, has one at block %d, index %d", predecessor, position.Sequence, position.Index)
	c.requireError(http.MethodGet, path, nil, http.StatusServiceUnavailable, api.CodeUnavailable, cause)
	c.requireError(http.MethodGet, path+"/receipt", nil, http.StatusServiceUnavailable, api.CodeUnavailable, cause)
	c.requireError(http.MethodGet, path+"?fence=false", nil, http.StatusNotFound, api.CodeNotFound, "may have executed")
}

func TestSuccessorRepeatsEachOutcomeOfItsPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	former := cluster.startPayer()
	settled, cancelled := cluster.newDatedPayment("settled", 0), newPayment("cancelled", "1")
	settled.UETR = getUETR(1)
	former.cancelPayment(cancelled, http.StatusOK, "cancelled")
	sent := []api.Payment{settled, newPayment("rejected", "99999999"), cancelled}
	expected := former.submitBatch(sent...)
	successor := cluster.startSuccessor()
	for index, batched := range successor.submitBatch(sent...) {
		requireSameOutcome(t, batched, expected[index], true)
		requireSameOutcome(t, successor.submitPayment(sent[index], http.StatusOK), expected[index], true)
		successor.requireUndecidedLookup(sent[index].ID, 0, *expected[index].Position)
	}
	requireSameOutcome(t, successor.cancelPayment(settled, http.StatusOK, "settled"), expected[0], true)
	found := callEndpoint[api.OrderedPayment](successor, http.MethodGet, "/v1/payments?uetr="+settled.UETR, nil, http.StatusOK)
	require.Equal(t, found.ID, "settled")
	require.Equal(t, found.Position, *expected[0].Position)
	require.Equal(t, found.Member, 0)
	successor.requireNotFound("/v1/payments/absent")

	corrected, renamed, unrelated := settled, settled, newPayment("rejected", "2")
	corrected.Amount = "2"
	renamed.ID = "renamed"
	unrelated.Creditor = getAccountID(3)
	successor.requireOutcomes("duplicate_id duplicate_id not_authorized", corrected, renamed, unrelated)
	// Another firm has its own IDs, and the resends of both firms keep their outcomes.
	successor.requireOutcomes("settled settled", newSuccessorPayment("settled"), newSuccessorPayment("cancelled"))
	successor.requireOutcomes("repeated", newSuccessorPayment("settled"))
	require.Equal(t, callEndpoint[api.OrderedPayment](successor, http.MethodGet, "/v1/payments/settled", nil, http.StatusOK).Member, 2)
	requireSameOutcome(t, successor.submitPayment(settled, http.StatusOK), expected[0], true)

	cluster.advanceDays(windowDays + 1)
	successor.waitUntilReady()
	successor.requireOutcomes("expired_date", settled)
}

func TestEveryEntryRepeatsThePaymentOfAPredecessor(t *testing.T) {
	for name, newEntry := range paymentEntries {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			require.Equal(t, newEntry(cluster, cluster.startPayer())(newPayment("p", "1")), "settled")
			send := newEntry(cluster, cluster.startSuccessor())
			require.Equal(t, send(newSuccessorPayment("own")), "settled")
			require.Equal(t, strings.HasPrefix(send(newPayment("p", "1")), "settled"), true)
			require.Equal(t, send(newSuccessorPayment("p")), "settled")
		})
	}
}

func TestStatusRequestFindsThePaymentsOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, former, instant := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("instant", longDeadline)
	instant.TransactionID = "tx"
	instant.UETR = getUETR(1)
	waitForOutcome := former.startPayment(api.NewPaymentRequest, instant)
	payee.decidePayment(payee.waitForReservation("instant"), true, "")
	expected := waitForOutcome()
	successor := cluster.startSuccessor()
	successor.requireReport("", formatStatusRequestOf("instant", transactionElement+"<OrgnlUETR>"+instant.UETR+"</OrgnlUETR>"), "tx ACSC")
	// Another firm may have a transaction ID of its own that is the same.
	successor.requireReport("", formatStatusRequestOf("instant", transactionElement), "tx PDNG NARR former")
	successor.requireReport("", formatStatusRequestOf("instant", "<OrgnlTxId>other</OrgnlTxId>"), "other PDNG NARR mismatch")
	successor.requireReport("", formatStatusRequest("<OrgnlTxId>other</OrgnlTxId>"), "other RJCT AG09 not_found")
	requireSameOutcome(t, successor.submitPayment(instant, http.StatusOK), expected, true)
}

func TestSuccessorRefusesAPaymentThatItCannotCompare(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, former, instant := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("undecided", longDeadline)
	sealed := newPayment("sealed", "1")
	sealed.Reference = "private"
	received := selectPosition(payee.requireSettled(newIncomingPayment("received", 1)))
	part, rest := newReturn("part", "1", received), newReturn("rest", "9", received)
	former.requireOutcomes("settled settled settled", sealed, part, rest)
	waitForOutcome := former.startPayment(api.NewPaymentRequest, instant)
	reservation := payee.waitForReservation(instant.ID)
	successor := cluster.startSuccessor()
	successor.requireOutcomes("unreadable_envelope unreadable_envelope unreadable_envelope duplicate_id", sealed, part, rest, instant)
	successor.requireError(http.MethodGet, "/v1/payments/undecided", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "left before the decision")
	payee.decidePayment(reservation, true, "")
	waitForOutcome()
}

func TestPaymentsWaitForTheIndexOfAPredecessorAndNameIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	resent := cluster.newDatedPayment("resent", 0)
	cluster.missingSequence.Store(uint64(cluster.startPayer().requireSettled(resent).Sequence))
	successor := cluster.startSuccessor()
	cluster.advanceDays(1)
	later := newSuccessorPayment("later")
	later.Date = cluster.chain.GetTime().Format(time.DateOnly)
	const cause = "payments of former member 0"
	for _, submitted := range []api.Payment{resent, later} {
		successor.requireError(http.MethodPost, "/v1/payments?timeout_ms=1000", submitted, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, cause)
	}
	successor.requireError(http.MethodGet, "/v1/payments/resent?timeout_ms=1000", nil, http.StatusServiceUnavailable, api.CodeUnavailable, cause)
	cluster.missingSequence.Store(0)
	require.Equal(t, successor.startPayment(api.NewPaymentRequest, resent)().Repeated, true)
	successor.requireSettled(later)
}

func TestGatewayLearnsOfAFormerParticipantUnderVersion5(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version5)
	successor := cluster.startPayer()
	block := application.Context{Version: int(protocol.Version5), Sequence: uint64(cluster.chain.GetLastSequence()), Time: cluster.chain.GetTime()}
	participant := application.Participant{Member: protocol.MaxReplicas, ClientKey: 2 * protocol.MaxReplicas}
	cluster.ledger.UpdateParticipants(block, []application.Participant{participant})
	participant.IsRemoved = true
	cluster.ledger.UpdateParticipants(block, []application.Participant{participant})
	cluster.ledger.ApplyMotion(block, application.Motion{"reassign-accounts", "1024", "0"})
	require.WaitUntil(t, time.Minute, "the poll finds the predecessor", func() bool { return len(successor.gateway.returns.Predecessors.ListIndexes()) == 1 })
	successor.requireSettled(newPayment("p", "1"))
}

func TestCursorOfAPredecessorSkipsNoPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, payer := cluster.startPayer(), cluster.startGateway(1)
	payAccount := func(id string, account int) {
		payer.requireSettled(api.Payment{ID: id, Debtor: getAccountID(1), Creditor: getAccountID(account), Amount: "1"})
	}
	payAccount("a", 0)
	_, end := former.readStream("incoming=true")
	payAccount("b", 0)
	payAccount("c", 2)
	former.requireSettled(api.Payment{ID: "d", Debtor: getAccountID(0), Creditor: getAccountID(2), Amount: "1"})
	payAccount("e", 0)
	successor := cluster.startSuccessor()
	payAccount("f", 2)
	readPages := func(cursor string) (ids string) {
		for page := (api.StreamPage{Cursor: cursor}); !page.IsLast; {
			page = callEndpoint[api.StreamPage](successor, http.MethodGet, "/v1/stream/page?incoming=true&limit=1&cursor="+page.Cursor, nil, http.StatusOK)
			for _, ordered := range page.Payments {
				ids += ordered.ID
			}
		}
		return ids
	}
	refusal := callEndpoint[api.Error](successor, http.MethodGet, "/v1/stream?incoming=true&cursor="+end.Cursor, nil, http.StatusBadRequest)
	require.Equal(t, refusal.Code, api.CodeInvalidCursor)
	cursors := regexp.MustCompile(`(\w+) for member 2, or (\w+) for former member 0$`).FindStringSubmatch(refusal.Message)
	require.Equal(t, readPages(cursors[1]), "cdf")
	require.Equal(t, readPages(cursors[2]), "bcdef")
	former.requireError(http.MethodGet, "/v1/stream?incoming=true&cursor="+cursors[1], nil, http.StatusBadRequest, api.CodeInvalidCursor, "stream of member 2")

	first := callEndpoint[api.StreamPage](successor, http.MethodGet, "/v1/stream/page?incoming=true&limit=1", nil, http.StatusOK)
	require.Equal(t, first.Payments[0].ID+readPages(first.Cursor), "cdf")
}

func TestOnlyTheAgentFindsTheFundingsOfEarlierAgents(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, successor := cluster.startGateway(2), cluster.startPayer()
	cluster.nameAgent("2")
	funding := api.Payment{Purpose: "funding", ID: "rtgs-1", UETR: getUETR(1), Creditor: getAccountID(1), Amount: "5"}
	first := callEndpoint[api.Outcome](former, http.MethodPost, api.LiquidityPath, funding, http.StatusOK)
	successor.requireNotFound("/v1/payments/rtgs-1")
	cluster.nameAgent("0")
	successor.requireUndecidedLookup(funding.ID, 2, *first.Position)
	found := callEndpoint[api.OrderedPayment](successor, http.MethodGet, "/v1/payments?uetr="+funding.UETR, nil, http.StatusOK)
	require.Equal(t, found.Position, *first.Position)
	require.Equal(t, found.Status, payment.StatusSettled)
	require.Equal(t, found.Member, 2)
	cluster.nameAgent("2")
	cluster.evictFundings()
	cluster.nameAgent("0")
	successor.requireError(http.MethodGet, "/v1/payments/rtgs-1", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "no longer holds")
	successor.requireNotFound("/v1/payments/rtgs-2")
}
