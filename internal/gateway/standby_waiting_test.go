package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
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

func TestStreamLineThatWaitsForAPayeeHoldsNoConnectionToThePayer(t *testing.T) {
	cluster := newScriptedCluster(t)
	settings := &cluster.directories[0].Settings
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: settings.Listen.Gateway})
	var answeredBatchCount atomic.Int32
	relay := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.ServeHTTP(writer, request)
		if request.URL.Path == api.BatchesPath {
			answeredBatchCount.Add(1)
		}
	}))
	t.Cleanup(relay.Close)
	settings.Gateway.AdvertiseAddress = relay.Listener.Addr().String()
	payee, _, standby := cluster.startManualPayee(), cluster.startPayer(), cluster.startStandby(2)
	standby.waitUntilReady()
	stream := standby.openRawStream("?timeout_ms=60000")
	stream.writeText(encodeLines(newInstantPayment("p", longDeadline)))
	reservation := payee.waitForReservation("p")
	require.WaitUntil(t, longDeadline/2, "the forwarded request has ended", func() bool { return answeredBatchCount.Load() > 0 })
	payee.decidePayment(reservation, true, "")
	require.Equal(t, stream.readLine().Status, payment.StatusSettled)
}
