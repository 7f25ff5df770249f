package clientrecord

import (
	"context"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestBatchRetryRepeatsADuplicateAfterItsHolderHasExpired(t *testing.T) {
	t.Parallel()
	e := newEnvironment(Options{
		Directory: t.TempDir(), Binary: getBinary(t), ReleaseBinary: getReleaseBinary(t),
		Builds: Builds{ReleasedReplicaCount: 1, ReleasedGatewayCount: 1},
	})
	t.Cleanup(func() { require.NoError(t, e.deployment.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	require.NoError(t, e.startDeployment(ctx))
	faultPhase, endFaultPhase := context.WithCancel(ctx)
	endFaultPhase()
	e.faultPhase = faultPhase
	c := newClient(FenceClient, 0, startProxy(e, e.newRandom()), e.newRandom())
	defer c.proxy.Close()

	c.proxy.setGateway(1)
	var request *apiRequest
	sendBatch := func() []Outcome {
		response := c.sendRequest(ctx, request, unlimitedAttempts)
		require.Equal(t, response.status, http.StatusOK)
		return response.body.Outcomes
	}
	require.WaitUntil(t, progressTimeout, "a batch arrives before the holder of its first ID expires", func() bool {
		rows := []Payment{c.newDuplicate(ctx), c.newPayment("")}
		request = newRequest(http.MethodPost, "/v1/payment-batches", map[string]any{"payments": rows})
		request.header.Set(batchSequenceHeader, "0")
		return sendBatch()[0].Reason == reasonDuplicateID
	})
	time.Sleep((windowDays + 2) * dayLength)
	require.Equal(t, sendBatch()[0].Reason, reasonDuplicateID)

	for _, upgraded := range e.deployment.gateways[1:] {
		require.NoError(t, upgraded.kill())
	}
	c.proxy.setGateway(0)
	outcomes := sendBatch()
	require.Equal(t, outcomes[1].Status, statusSettled)
	knownbug.ExpectFailure(t, "W61", func(t testing.TB) { require.Equal(t, outcomes[0].Reason, reasonDuplicateID) })
}
