package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestBatchesThatWaitForAPayeeHoldNoBudgetOfAStandby(t *testing.T) {
	// Together, the bodies exceed the budget of batches.
	const batchCount = 5
	cluster := newScriptedCluster(t)
	payee, _, standby := cluster.startManualPayee(), cluster.startPayer(), cluster.startStandby(2)
	standby.waitUntilReady()
	padding := bytes.Repeat([]byte(" "), maxBatchBodySize-1024)
	outcomes := make([]api.BatchOutcome, batchCount)
	var reservations []api.Position
	var calls errgroup.Group
	for index := range batchCount {
		paymentID := fmt.Sprint("p", index)
		body := fmt.Sprintf(`{"payments":[%s%s]}`, api.AppendJSONLine(nil, new(newInstantPayment(paymentID, longDeadline))), padding)
		request := standby.newRequest(http.MethodPost, api.BatchesPath+"?timeout_ms=60000", body)
		calls.Go(func() error {
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			return json.UnmarshalRead(response.Body, &outcomes[index])
		})
		reservations = append(reservations, payee.waitForReservation(paymentID))
	}
	for _, reservation := range reservations {
		require.Equal(t, payee.decidePayment(reservation, true, "").Status, payment.StatusSettled)
	}
	require.NoError(t, calls.Wait())
	for _, outcome := range outcomes {
		require.Equal(t, fmt.Sprint(outcome.Outcomes[0].Status, " ", outcome.Outcomes[0].Repeated), "settled false")
	}
}
