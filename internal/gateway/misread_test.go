package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// newPaymentOfFile returns what submit sends for a transaction of a pacs.008.
func newPaymentOfFile(id, amount string) api.Payment {
	submitted := newPayment(id, amount)
	submitted.TransactionID = id
	return submitted
}

func TestMisreadIDDoesNotPayAgainWithoutALookup(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(*scriptedCluster) {})
	payer := cluster.startPayer()
	// The encodings are Windows-1252 once and twice, macintosh, GBK, and Windows-1252 followed by macintosh.
	for _, misreadID := range []string{"MÃ„RZ-1", "MÃƒâ€žRZ-2", "M√ÑRZ-3", "M脛RZ-4", "M√É‚ÄûRZ-5"} {
		payer.requireSettled(newPayment(misreadID, "1"))
	}
	withoutLookups := payer.newScopedCaller("pay")
	require.Equal(t, newKeptAliveEntry(cluster, withoutLookups)(newPaymentOfFile("MÄRZ-1", "1")), "unknown duplicate_id")
	for _, paymentID := range []string{"MÄRZ-1", "MÄRZ-2", "MÄRZ-3", "MÄRZ-4"} {
		withoutLookups.requireOutcomes("duplicate_id", newPaymentOfFile(paymentID, "1"))
		require.Equal(t, withoutLookups.submitPayment(newPaymentOfFile(paymentID, "1"), http.StatusConflict).Reason, "duplicate_id")
	}
	withoutLookups.requireOutcomes("settled settled", newPaymentOfFile("MÖRZ-1", "1"), newPaymentOfFile("MÄRZ-1", "2"))
	mixed := withoutLookups.submitBatch(newPaymentOfFile("MÄRZ-5", "1"))[0]
	knownbug.ExpectFailure(t, "W251", func(t testing.TB) { require.Equal(t, mixed.Reason, "duplicate_id") })
}
