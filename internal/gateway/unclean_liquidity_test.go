package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newFundingTransfer(id string) payment.Transfer {
	return payment.Transfer{Purpose: payment.PurposeFunding, ID: id, Creditor: getAccountID(1), Amount: 500}
}

// evictFundings executes as many fundings of member 2 as the ledger holds.
func (c *scriptedCluster) evictFundings() {
	direct, err := client.Open(c.directories[2].Path)
	require.NoError(c.t, err)
	defer direct.Close()
	instructions := [][]byte{payment.AppendClaim(nil, 1, nil)}
	for index := range ledger.MaxLiquidityRecords {
		instruction, err := payment.AppendTransfer(nil, newFundingTransfer(fmt.Sprint("filler-", index)))
		require.NoError(c.t, err)
		instructions = append(instructions, instruction)
	}
	for request := range slices.Chunk(instructions, 1000) {
		_, err := direct.Submit(c.t.Context(), request...)
		require.NoError(c.t, err)
	}
}

func TestFundingIsRefusedIfEarlierIDsAreUnreadable(t *testing.T) {
	for _, test := range []struct {
		name, parameters, expectedCause string
		hideFundings                    func(*scriptedCluster)
	}{
		{"offline", "?timeout_ms=500", "gateway.unclean_liquidity_ids", (*scriptedCluster).pruneHistory},
		{"evicted", "", "no longer holds the positions", (*scriptedCluster).evictFundings},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := newScriptedClusterOfVersion(t, protocol.Version4)
			cluster.executeAsEarlierGateway(1, payment.Transfer{ID: "first", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: 1})
			cluster.nameAgent("2")
			cluster.executeAsEarlierGateway(2, newFundingTransfer("rtgs-17 "))
			test.hideFundings(cluster)
			cluster.nameAgent("0")
			resend := api.Payment{Purpose: "funding", ID: "rtgs-17", Creditor: getAccountID(1), Amount: "5"}
			resend.Date = cluster.newDatedPayment("", 0).Date
			requireRefusal := func(successor *caller) {
				successor.requireError(http.MethodPost, api.LiquidityPath+test.parameters, resend, http.StatusServiceUnavailable, api.CodeUnavailable, test.expectedCause)
			}
			successor := cluster.startPayer()
			requireRefusal(successor)
			successor.stop()

			cluster.directories[0].Settings.Gateway.UncleanLiquidityIDs = &[]string{"rtgs-17 "}
			successor = cluster.startPayer()
			requireRefusal(successor)
			resend.ID = "rtgs-18"
			require.Equal(t, callEndpoint[api.Outcome](successor, http.MethodPost, api.LiquidityPath, resend, http.StatusOK).Status, "settled")
		})
	}
}
