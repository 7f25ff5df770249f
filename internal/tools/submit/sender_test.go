package submit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestExportedReturnRepeatsOnlyWhileItsIDNamesItsPosition(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		id := request.URL.Query().Get("id")
		if sequence := map[string]int{"recorded": 5, "used again": 9}[id]; sequence != 0 {
			fmt.Fprintf(writer, `{"id": %q, "status": "settled", "sequence": %d, "index": 0}`, id, sequence)
			return
		}
		writeLookupResponse(writer, "")
	}))
	defer server.Close()
	gateway, err := api.NewClientWithToken(server.URL, "token", nil)
	require.NoError(t, err)
	defer gateway.Close()
	var batch preparedBatch
	for _, id := range []string{"recorded", "used again", "expired"} {
		batch.payments = append(batch.payments, paymentfile.Payment{
			Transfer: payment.Transfer{ID: id, Purpose: payment.PurposeReturn}, ExportedPosition: api.Position{Sequence: 5},
		})
	}
	s, actual := &sender{gateway: gateway, timeout: time.Minute}, ""
	require.NoError(t, s.sendBatch(t.Context(), batch, func(answered sentBatch) error {
		outcomes, err := s.collectOutcomes(t.Context(), answered)
		for _, outcome := range outcomes {
			actual += fmt.Sprintln(outcome.ID, outcome.Status, outcome.Repeated)
		}
		return err
	}))
	require.Equal(t, actual, "recorded settled true\nused again unknown false\nexpired unknown false\n")
}

func TestBatchIsResentUntilTheResponseIsItsOwn(t *testing.T) {
	const start = `{"outcomes": [`
	bodies := []string{
		"<html>Maintenance</html>", `{}`, start + `]}`, start + formatSavedPayment("other") + `]}`,
		start + formatSavedPayment("p"), start + formatSavedPayment("p") + `]}`,
	}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, bodies[requestCount.Add(1)-1])
	}))
	defer server.Close()
	gateway, err := api.NewClientWithToken(server.URL, "token", nil)
	require.NoError(t, err)
	defer gateway.Close()
	file, err := Validate(t.Context(), strings.NewReader("id,debtor,creditor,amount\np,a,b,1.00\n"), euroOptions)
	require.NoError(t, err)
	var outcomes []api.Outcome
	require.NoError(t, file.Send(t.Context(), gateway, nil, time.Minute, func(batch Batch) error {
		outcomes = batch.Outcomes
		return nil
	}))
	require.Equal(t, outcomes[0].ID, "p")
	require.Equal(t, int(requestCount.Load()), len(bodies))
}
