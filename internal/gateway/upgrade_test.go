package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// payInVersion1 executes transfer in a new session of key, and returns its record.
func (c *scriptedCluster) payInVersion1(key protocol.KeyID, transfer payment.Transfer) *outgoingindex.Record {
	instruction, err := payment.AppendVersion1Transfer(nil, transfer)
	require.NoError(c.t, err)
	session := uint64(c.chain.GetLastSequence()) + 1
	executeRequest := func(request *protocol.Request) protocol.Reply {
		request.Sign(c.directories[0].Cluster.ToProtocol(), signing.NewPrivateKey([32]byte{})) // The chain checks no signature.
		return c.chain.AppendBlock(request)[0]
	}
	executeRequest(&protocol.Request{Kind: protocol.RequestOpen, Key: key, Session: session})
	reply := executeRequest(&protocol.Request{
		Kind: protocol.RequestExecute, Key: key, Session: session, Number: 1, InstructionCount: 1, Payload: protocol.AppendItem(nil, instruction),
	})
	result, _, _ := protocol.CutItem(reply.Results)
	return &outgoingindex.Record{Sequence: reply.Sequence, Instruction: instruction, Result: result}
}

func TestPaymentsOfVersion1AreNotMadeAgain(t *testing.T) {
	for _, hasOutbox := range []bool{false, true} {
		t.Run(fmt.Sprint("with an outbox: ", hasOutbox), func(t *testing.T) {
			t.Parallel()
			cluster := startScriptedCluster(t, func(c *scriptedCluster) {
				self, spaced := c.directories[0].Self, newTransfer("spaced")
				record := c.payInVersion1(self.GetGatewayKeyID(), newTransfer("recorded"))
				if hasOutbox {
					c.editOutbox(func(o *outgoingindex.Outbox) error {
						return o.Commit([]*outgoingindex.Record{record}, outgoingindex.Progress{Cursor: record.Sequence})
					})
				}
				c.payInVersion1(self.GetClientKeyID(), newTransfer("client key"))
				c.payInVersion1(self.GetGatewayKeyID(), newTransfer(getUETR(1)))
				reused := newTransfer("recorded")
				reused.Amount = 500
				c.payInVersion1(self.GetClientKeyID(), reused)
				spaced.Creditor = "ZZ39 0000 0000 0000 0000 01"
				c.payInVersion1(self.GetGatewayKeyID(), spaced)
			})
			// Only one replica still has that history.
			cluster.pruneHistory()
			cluster.firstStored[2].Store(0)
			gateway := cluster.startPayer()
			detailed, renamed := cluster.newDatedPayment("recorded", -30), newPayment("renamed", "1")
			detailed.UETR, detailed.Debtor, renamed.UETR = getUETR(2), strings.ToLower(detailed.Debtor), getUETR(1)
			gateway.requireOutcomes("repeated repeated repeated duplicate_id duplicate_id settled",
				detailed, newPayment("client key", "1"), newPayment("spaced", "1"), newPayment("client key", "2"), renamed, newPayment("new", "1"))
			require.Equal(t, gateway.submitPayment(detailed, http.StatusOK).Time.IsZero(), true)
			gateway.requireOutcomes("repeated duplicate_id", newPayment("recorded", "5"), newPayment("recorded", "6"))
			cluster.requireTotalPaid(900)
		})
	}
}

// Protocol version 1 stored only the TxId of a pacs.008 payment that also had a UETR.
func TestLookupByUETRSaysWhatVersion1DidNotStore(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		transfer := newTransfer("TX-1")
		transfer.UETR = getUETR(1)
		c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), transfer)
	})
	const expected = "one may have executed: protocol version 1"
	gateway := cluster.startPayer()
	gateway.requireError(http.MethodGet, "/v1/payments?uetr="+getUETR(1), nil, http.StatusNotFound, api.CodeNotFound, expected)
	gateway.requireError(http.MethodGet, "/v1/payments?id=TX-2", nil, http.StatusNotFound, api.CodeNotFound, "no payment with this identifier has executed")
	_, err := cluster.openPaymentClient().FindByUETR(t.Context(), getUETR(1))
	require.ErrorIs(t, err, paymentclient.ErrNotFound)
	require.ErrorContains(t, err, expected)
}

func TestPaymentOfVersion1IsReturnedByPositionWithinItsAmountForEver(t *testing.T) {
	t.Parallel()
	var original api.Original
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		original = selectPosition(api.Position{Sequence: c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("TX-1")).Sequence})
	})
	payee, other := cluster.startGateway(1), original
	original.TransactionID, original.UETR, other.TransactionID = "TX-1", getUETR(1), "TX-2"
	dated := newReturn("a", "0.60", original)
	dated.Date = cluster.chain.GetTime().Format(time.DateOnly)
	payee.requireOutcomes("settled unknown_original", dated, newReturn("b", "0.10", other))
	cluster.advanceDays(2 * windowDays)
	payee.waitUntilReady()
	payee.requireOutcomes("repeated return_exceeds_original settled", dated, newReturn("b", "0.41", original), newReturn("c", "0.40", original))
}

// Without a TxId, protocol version 1 stored the UETR as the ID.
func TestLookupByUETRFindsOnlyTheUETRThatVersion1Stored(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		transfer := newTransfer(getUETR(1))
		transfer.UETR = getUETR(2)
		c.payInVersion1(c.directories[0].Self.GetClientKeyID(), transfer)
	})
	gateway := cluster.startPayer()
	require.Equal(t, callEndpoint[api.OrderedPayment](gateway, http.MethodGet, "/v1/payments?uetr="+getUETR(1), nil, http.StatusOK).ID, getUETR(1))
	gateway.requireError(http.MethodGet, "/v1/payments?uetr="+getUETR(2), nil, http.StatusNotFound, api.CodeNotFound, "one may have executed")
}
