package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func (c *caller) resendBatchUntilAccepted(header http.Header, rows ...api.Payment) {
	c.t.Helper()
	const maxAttempts = 4
	for range maxAttempts {
		if c.sendBatchAttempt(header, rows...) == http.StatusOK {
			return
		}
	}
	c.t.Fatalf("the batch was refused %d times", maxAttempts)
}

func TestPinMarksAnAmbiguousReturnOfALaterSegment(t *testing.T) {
	cluster := startScriptedClusterOfVersion(t, protocol.Version4, nil)
	other, payer := cluster.startGateway(1), cluster.startPayer()
	newRows := func(id string) []api.Payment {
		other.requireSettled(api.Payment{ID: id, Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: "1"})
		return []api.Payment{newOwnPayment(id), newReturn("return-"+id, "1", api.Original{ID: id}), newPayment("last-"+id, "1")}
	}
	header := http.Header{api.FenceHeader: {api.InitialFencingToken}, api.BatchSequenceHeader: {"0"}}
	payer.resendBatchUntilAccepted(header, newRows("p")...)
	_, marks, _ := strings.Cut(header.Get(api.BatchSequenceHeader), ".")
	require.Equal(t, marks, "Cw") // A first report and ambiguous_original, 0b10_11.

	outcomes := payer.submitPlainBatch(newRows("q")...)
	require.Equal(t, formatReasons(outcomes), "settled ambiguous_original settled")
	require.Equal(t, outcomes[0].Repeated, false)
}

func TestPinBelowTheFloorHidesALaterOriginal(t *testing.T) {
	cluster := startScriptedClusterOfVersion(t, protocol.Version4, nil)
	payer := cluster.startPayer()
	pinned := payer.requireSettled(newPayment("last", "1"))
	payer.requireSettled(cluster.newDatedRow("dated", "1", 0))
	cluster.advanceDays(windowDays + 1)
	payer.requireSettled(cluster.newDatedRow("dated", "1", 0))
	payer.requireSettled(newOwnPayment("original"))
	refused := newReturn("first", "1", api.Original{ID: "original"})
	header := http.Header{api.FenceHeader: {api.InitialFencingToken}, api.BatchSequenceHeader: {fmt.Sprint(pinned.Sequence)}}
	payer.resendBatchUntilAccepted(header, refused, newPayment("last", "1"))
	payer.requireOutcomes("settled", refused)
}
