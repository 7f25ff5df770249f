package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
)

func TestReturnIsNotResolvedAcrossAGapInTheIncomingIndex(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startGateway(1)
	var positions []api.Position
	for index, endToEndID := range []string{"shared", "shared", "other"} {
		received := newIncomingPayment(fmt.Sprint("invoice-", index), 1)
		received.EndToEndID = endToEndID
		positions = append(positions, payer.requireSettled(received))
		cluster.advanceDays(1)
	}
	cluster.missingSequence.Store(uint64(positions[1].Sequence))
	payee, ambiguous := cluster.startGateway(0), newReturn("a", "1", api.Original{EndToEndID: "shared"})
	callEndpoint[any](payee, http.MethodPost, "/v1/payments?timeout_ms=3000", ambiguous, http.StatusServiceUnavailable)
	cluster.missingSequence.Store(0)
	if err := payee.gateway.incoming.WaitUntilCovered(t.Context(), positions[2].Sequence); err != nil {
		t.Fatal(err)
	}
	payee.requireOutcomes("ambiguous_original settled settled", ambiguous,
		newReturn("b", "1", api.Original{ID: "invoice-1"}), newReturn("c", "1", api.Original{EndToEndID: "other"}))
}
