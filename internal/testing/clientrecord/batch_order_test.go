package clientrecord

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// startClientWithoutFaults returns a FenceClient of a new deployment, and a context that bounds its requests.
func startClientWithoutFaults(t *testing.T, options Options) (context.Context, *client) {
	options.Directory = t.TempDir()
	options.Binary = getBinary(t)
	e := newEnvironment(options)
	t.Cleanup(func() { require.NoError(t, e.deployment.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	t.Cleanup(cancel)
	require.NoError(t, e.startDeployment(ctx))
	faultPhase, endFaultPhase := context.WithCancel(ctx)
	endFaultPhase()
	e.faultPhase = faultPhase
	c := newClient(FenceClient, 0, startProxy(e, e.newRandom()), e.newRandom())
	t.Cleanup(c.proxy.Close)
	return ctx, c
}

func TestNewSubmissionOfABatchIgnoresTheRefusalOfALateCopy(t *testing.T) {
	t.Parallel()
	ctx, c := startClientWithoutFaults(t, Options{})
	var rows []Payment
	var first *apiRequest
	require.WaitUntil(t, progressTimeout, "a batch arrives before the date of its first row", func() bool {
		rows = []Payment{c.newPayment(c.getDate(1)), c.newPayment("")}
		first = newBatchRequest(rows...)
		return c.sendRequest(ctx, first, unlimitedAttempts).body.Outcomes[0].Reason == reasonFutureDate
	})
	require.WaitUntil(t, progressTimeout, "the date has opened", func() bool {
		return c.postPayment(ctx, c.newPayment("")).BusinessDay >= rows[0].Date
	})

	// The second submission has the pin that a 412 would give it now. A copy of the first precedes its resend.
	second := newBatchRequest(rows...)
	latest := c.sendPayment(ctx, c.newPayment(""), unlimitedAttempts)
	second.header.Set(batchSequenceHeader, fmt.Sprint(latest.body.Sequence))
	second.header.Set(businessDayHeader, latest.body.BusinessDay)
	c.sendRequest(ctx, first, unlimitedAttempts)
	outcome := c.sendRequest(ctx, second, unlimitedAttempts).body.Outcomes[0]
	if outcome.Reason == reasonFutureDate {
		t.Errorf("the open date %s is refused as %s", rows[0].Date, outcome.Reason)
	}
}

func TestBatchRetryAtAnotherReleaseRepeatsADuplicateAfterItsHolderHasExpired(t *testing.T) {
	t.Parallel()
	const releasedGateway, upgradedGateway = 0, 1
	for first, second := range map[int]int{upgradedGateway: releasedGateway, releasedGateway: upgradedGateway} {
		t.Run(fmt.Sprintf("from gateway %d to %d", first, second), func(t *testing.T) {
			t.Parallel()
			checkRetryAfterExpiry(t, first, second)
		})
	}
}

func checkRetryAfterExpiry(t *testing.T, firstGateway, secondGateway int) {
	builds := Builds{ReleasedReplicaCount: 1, ReleasedGatewayCount: 1}
	ctx, c := startClientWithoutFaults(t, Options{ReleaseBinary: getReleaseBinary(t), Builds: builds})
	c.proxy.setGateway(firstGateway)
	var request *apiRequest
	sendBatch := func() []Outcome {
		response := c.sendRequest(ctx, request, unlimitedAttempts)
		require.Equal(t, response.status, http.StatusOK)
		return response.body.Outcomes
	}
	require.WaitUntil(t, progressTimeout, "a batch arrives before the holder of its first ID expires", func() bool {
		request = newBatchRequest(c.newDuplicate(ctx), c.newPayment(""))
		return sendBatch()[0].Reason == reasonDuplicateID
	})
	time.Sleep((windowDays + 2) * dayLength)
	require.Equal(t, sendBatch()[0].Reason, reasonDuplicateID)

	for index, gateway := range c.deployment.gateways {
		if index != secondGateway {
			require.NoError(t, gateway.kill())
		}
	}
	c.proxy.setGateway(secondGateway)
	outcomes := sendBatch()
	require.Equal(t, outcomes[0].Reason, reasonDuplicateID)
	require.Equal(t, outcomes[1].Status, statusSettled)
}

// The holder of the refused ID is an earlier row of the batch, so v0.4.0 leaves no trace of the refusal.
func TestBatchRetryRepeatsADuplicateOfAnEarlierRowAfterThatHasExpired(t *testing.T) {
	t.Parallel()
	const releasedGateway, upgradedGateway = 0, 1
	builds := Builds{ReleasedReplicaCount: 1, ReleasedGatewayCount: 1}
	ctx, c := startClientWithoutFaults(t, Options{ReleaseBinary: getReleaseBinary(t), Builds: builds})
	for index, gateway := range c.deployment.gateways {
		if index != releasedGateway {
			require.NoError(t, gateway.kill())
		}
	}
	c.proxy.setGateway(releasedGateway)
	var request *apiRequest
	sendBatch := func() []Outcome {
		response := c.sendRequest(ctx, request, unlimitedAttempts)
		require.Equal(t, response.status, http.StatusOK)
		return response.body.Outcomes
	}
	require.WaitUntil(t, progressTimeout, "a batch arrives on the date of its first row", func() bool {
		holder, duplicate := c.newPayment(c.getDate(0)), c.newPayment("")
		duplicate.ID = holder.ID
		request = newBatchRequest(holder, duplicate, c.newPayment(""))
		return sendBatch()[1].Reason == reasonDuplicateID
	})
	require.Equal(t, request.header.Get(batchSequenceHeader), "0")
	require.NoError(t, c.deployment.gateways[releasedGateway].kill())
	require.NoError(t, c.deployment.gateways[upgradedGateway].start())
	c.proxy.setGateway(upgradedGateway)
	time.Sleep((windowDays + 2) * dayLength)
	outcomes := sendBatch()
	require.Equal(t, outcomes[2].Status, statusSettled)
	knownbug.ExpectFailure(t, "W61", func(t testing.TB) { require.Equal(t, outcomes[1].Reason, reasonDuplicateID) })
}
