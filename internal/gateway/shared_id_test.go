package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// H1152: each row of the retry once read the refusal records of all rows, which stalled the member's other payments.
func TestRetryOfALargeBatchWhoseRowsShareOneIDFinishes(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	rows := make([]api.Payment, api.MaxBatchPayments/2)
	for index := range rows {
		rows[index] = cluster.newDatedRow("shared", fmt.Sprint(index+1), 0)
	}
	header := http.Header{api.FenceHeader: {api.InitialFencingToken}, api.BatchSequenceHeader: {"0"}}
	for _, expectedStatus := range []int{http.StatusPreconditionFailed, http.StatusOK, http.StatusOK} {
		require.Equal(t, payer.sendBatchAttempt(header, rows...), expectedStatus)
	}
	cluster.requireTotalPaid(100)
}
