package paymentclient

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestCancelNeedsAGatewayThatCanCancel(t *testing.T) {
	version4Gateway := cannedResponse{status: http.StatusNotFound, body: `{"code": "unknown_route"}`}
	_, err := newTestClient(t, version4Gateway).Cancel(t.Context(), testTransfer)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, "v0.4.0")

	currentGateway := cannedResponse{status: http.StatusOK, body: `{"id": "p", "status": "rejected", "reason": "cancelled", "sequence": 5, "index": 0}`}
	outcome, err := newTestClient(t, version4Gateway, currentGateway).Cancel(t.Context(), testTransfer)
	require.NoError(t, err)
	require.Equal(t, outcome.Reason, payment.ReasonCancelled)
}
