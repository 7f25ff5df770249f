package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestSuccessorRepeatsAnUndatedPaymentFromBeforeTheWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, former, instant := cluster.startGateway(1), cluster.startPayer(), newInstantPayment("instant", longDeadline)
	payee.setAcceptance("manual")
	instant.UETR = getUETR(1)
	waitForOutcome := former.startPayment(api.NewPaymentRequest, instant)
	payee.decidePayment(payee.waitForReservation(instant.ID), true, "")
	sent, expected := []api.Payment{instant}, []api.Outcome{waitForOutcome()}
	// Undated payments are in consecutive blocks, and between dated payments and refusal records.
	for index := range 40 {
		if index%10 == 9 {
			former.requireNotFound(fmt.Sprint("/v1/payments/absent-", index))
			for offset := range 20 {
				former.requireSettled(cluster.newDatedPayment(fmt.Sprint("dated-", index, "-", offset), 0))
			}
		}
		sent = append(sent, newPayment(fmt.Sprint("old-", index), "1"))
		expected = append(expected, former.submitPayment(sent[len(sent)-1], http.StatusOK))
	}
	cancelled, recent := newPayment("cancelled", "1"), newPayment("recent", "1")
	sent, expected = append(sent, cancelled), append(expected, former.cancelPayment(cancelled, http.StatusOK, "cancelled"))
	cluster.advanceDays(windowDays + 1)
	sent, expected = append(sent, recent), append(expected, former.submitPayment(recent, http.StatusOK))
	former.stop()
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	for range 2 {
		for index, outcome := range successor.submitBatch(sent...) {
			requireSameOutcome(t, outcome, expected[index], true)
		}
		successor.requireUndecidedLookup("old-0", 0, *expected[1].Position)
		found := callEndpoint[api.OrderedPayment](successor, http.MethodGet, "/v1/payments?uetr="+instant.UETR, nil, http.StatusOK)
		require.Equal(t, found.Position, *expected[0].Position)
		// The former member's last day leaves the window too.
		cluster.advanceDays(windowDays + 1)
		successor.waitUntilReady()
	}
	successor.requireNotFound("/v1/payments/absent")
	successor.requireOutcomes("settled settled settled duplicate_id", newPayment("new", "1"), newPayment("dated-9-0", "1"), newSuccessorPayment("old-1"), newPayment("old-2", "2"))
}

func TestSuccessorNeedsOnlyTheOldBlocksWithUndatedPayments(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, old := cluster.startPayer(), newPayment("old", "1")
	former.requireSettled(old)
	cluster.missingSequence.Store(uint64(former.requireSettled(cluster.newDatedPayment("dated", 0)).Sequence))
	cluster.advanceDays(windowDays + 1)
	cluster.startSuccessor().requireOutcomes("repeated settled", old, newSuccessorPayment("own"))
}

// W3003
func TestResendThatGainsADateWaitsForAnOfflineUndatedPaymentOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, old := cluster.startPayer(), newPayment("old", "1")
	cluster.missingSequence.Store(uint64(former.requireSettled(old).Sequence))
	cluster.advanceDays(windowDays + 1)
	// The index of the window then needs no offline block.
	former.requireSettled(cluster.newDatedPayment("recent", 0))
	former.stop()
	cluster.reassignAccounts(protocol.MaxVersion)
	successor, dated := cluster.startSuccessor(), cluster.newDatedPayment("old", 0)
	// An earlier build let a dated payment go ahead after 10 s.
	for _, timeout := range []string{"10500", "1000"} {
		successor.requireError(http.MethodPost, "/v1/payments?timeout_ms="+timeout, dated, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "undated payments of former member 0")
	}
	cluster.missingSequence.Store(0)
	require.Equal(t, successor.startPayment(api.NewPaymentRequest, old)().Repeated, true)
	successor.requireOutcomes("duplicate_id settled", dated, cluster.newDatedPayment("new", 0))
}

// H3822
func TestDatedPaymentBypassesTheOfflineBlockOfAPredecessorFromBeforeVersion6(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		t.Run(fmt.Sprint("removal in version ", version), func(t *testing.T) {
			cluster := newScriptedClusterOfVersion(t, version)
			old := newPayment("old", "1")
			sequence := cluster.startPayer().requireSettled(old).Sequence
			cluster.missingSequence.Store(uint64(sequence))
			cluster.advanceDays(windowDays + 1)
			successor, dated := cluster.startGateway(2), newSuccessorPayment("dated")
			successor.addPredecessor(sequence)
			successor.waitUntilReady()
			dated.Date = cluster.chain.GetTime().Format(time.DateOnly)
			requireTimeout := func(submitted api.Payment, timeout string) {
				successor.requireError(http.MethodPost, "/v1/payments?timeout_ms="+timeout, submitted, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "undated payments of former member 0")
			}
			requireTimeout(old, "10500")
			requireTimeout(old, "1000")
			if version == protocol.Version6 {
				requireTimeout(dated, "1000")
			} else {
				successor.requireSettled(dated)
				knownbug.ExpectFailure(t, "W3003", func(t testing.TB) {
					var outcome api.Outcome
					_ = successor.client.Call(t.Context(), http.MethodPost, "/v1/payments?timeout_ms=1000", cluster.newDatedPayment("old", 0), &outcome)
					require.Equal(t, outcome.Sequence, 0)
				})
			}
		})
	}
}

// W3003
func TestDatedPaymentIsComparedWithTheIncompleteIndexOfUndatedPayments(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version5)
	former := cluster.startPayer()
	cluster.missingSequence.Store(uint64(former.requireSettled(newPayment("offline", "1")).Sequence))
	sequence := former.requireSettled(newPayment("online", "1")).Sequence
	former.stop()
	cluster.advanceDays(windowDays + 1)
	cluster.reassignAccounts(protocol.Version5)
	successor := cluster.startGateway(2)
	successor.addPredecessor(sequence)
	successor.waitUntilReady()
	require.WaitUntil(t, time.Minute, "dated payments go ahead", func() bool {
		indexes := successor.gateway.returns.Predecessors.ListUnexpired(payment.CurrentDay)
		return len(indexes) == 1 && indexes[0].AllowsDatedBypass(payment.CurrentDay)
	})
	require.Equal(t, successor.submitPayment(cluster.newDatedPayment("online", 0), http.StatusConflict).Reason, "duplicate_id")
	successor.requireOutcomes("duplicate_id settled", cluster.newDatedPayment("online", 0), cluster.newDatedPayment("new", 0))
}

// W3741
func TestSuccessorPaysBesideReplicasThatLackTheQueryForUndatedPayments(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version5)
	old := newPayment("old", "1")
	cluster.startPayer().requireSettled(old)
	cluster.advanceDays(windowDays + 1)
	cluster.lacksUndatedQuery.Store(true)
	successor := cluster.startSuccessor()
	successor.requireSettled(newSuccessorPayment("own"))
	cluster.lacksUndatedQuery.Store(false)
	predecessors := successor.gateway.returns.Predecessors
	require.WaitUntil(t, 30*time.Second, "the gateway asks again", func() bool { return len(predecessors.ListUnexpired(payment.CurrentDay)) == 1 })
	successor.requireOutcomes("repeated", old)
}

func TestNoReplicaOfVersion6CanWaiveTheUndatedPayments(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version6)
	old := newPayment("old", "1")
	cluster.startPayer().requireSettled(old)
	cluster.advanceDays(windowDays + 1)
	cluster.lacksUndatedQuery.Store(true)
	successor := cluster.startSuccessor()
	successor.requireError(http.MethodPost, "/v1/payments?timeout_ms=500", old, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "undated payments of former member 0")
	cluster.lacksUndatedQuery.Store(false)
	successor.requireOutcomes("repeated settled", old, newSuccessorPayment("own"))
}

// W3744
func TestSuccessorRepeatsAPaymentOfVersion1(t *testing.T) {
	for _, hasLaterPayment := range []bool{false, true} {
		t.Run(fmt.Sprint("with a later undated payment: ", hasLaterPayment), func(t *testing.T) {
			t.Parallel()
			cluster := startScriptedCluster(t, func(c *scriptedCluster) {
				c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("gateway key"))
				c.payInVersion1(c.directories[0].Self.GetClientKeyID(), newTransfer("client key"))
			})
			if hasLaterPayment {
				cluster.startPayer().requireSettled(newPayment("later", "1"))
			}
			cluster.startSuccessor().requireOutcomes("repeated repeated settled", newPayment("gateway key", "1"), newPayment("client key", "1"), newSuccessorPayment("own"))
		})
	}
}

// W3744
func TestSuccessorRepeatsEachPaymentOfVersion1WithOneID(t *testing.T) {
	t.Parallel()
	other := newTransfer("shared")
	other.Creditor, other.Amount = getAccountID(3), 200
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("shared"))
		c.payInVersion1(c.directories[0].Self.GetClientKeyID(), other)
	})
	successor, last := cluster.startSuccessor(), newPayment("shared", "2")
	last.Creditor = other.Creditor
	successor.requireOutcomes("repeated", newPayment("shared", "1"))
	successor.requireOutcomes("repeated", last)
}

// W3941
func TestIndexOfUndatedPaymentsOutlastsALaterLastBlockOfAParticipant(t *testing.T) {
	cluster := newScriptedCluster(t)
	former := cluster.startPayer()
	sequence := former.requireSettled(newPayment("old", "1")).Sequence
	former.stop()
	successor := cluster.startSuccessor()
	successor.requireOutcomes("repeated", newPayment("old", "1"))
	for index := range 2 * sequence {
		successor.requireSettled(newSuccessorPayment(fmt.Sprint("own-", index)))
	}
	successor.stop()
	cluster.missingSequence.Store(uint64(sequence))
	// The ledger names a later last block after a decision on one of the participant's reservations.
	successor = cluster.startGateway(2)
	successor.addPredecessor(cluster.chain.GetLastSequence())
	undated := successor.gateway.returns.Predecessors.ListUnexpired(payment.CurrentDay)
	require.WaitUntil(t, 30*time.Second, "the index is complete without its block", undated[len(undated)-1].IsComplete)
}
