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

// A gateway of v0.5.0 gives these outcomes the status rejected (W3006).
func TestRefusalThatProvesNothingIsUnknown(t *testing.T) {
	refusal := cannedResponse{status: http.StatusConflict, body: `{"id": "p", "status": "rejected", "reason": "future_date"}`}
	outcome, err := newTestClient(t, refusal).Cancel(t.Context(), testTransfer)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.Equal(t, outcome, Outcome{ID: "p", Status: payment.StatusUnknown, Reason: payment.ReasonFutureDate})

	for reason, expected := range map[string]string{"duplicate_id": payment.StatusUnknown, "future_date": payment.StatusRejected} {
		batch := cannedResponse{status: http.StatusOK, body: `{"outcomes": [{"id": "p", "status": "rejected", "reason": "` + reason + `"}]}`}
		outcome, err = newTestClient(t, batch).Pay(t.Context(), testTransfer)
		require.NoError(t, err)
		require.Equal(t, outcome.Status, expected)
	}
}
