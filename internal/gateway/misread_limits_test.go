package gateway

import (
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// The scan of saved IDs ends at protocol version 5. No epoch of the scripted cluster shows that, so a first payment ends it here.
func TestIDThatTwoEncodingsGarbledAfterTheScanDoesNotPayAgain(t *testing.T) {
	t.Parallel()
	payer := startScriptedCluster(t, func(*scriptedCluster) {}).startPayer()
	payer.requireSettled(newPaymentOfFile("MÖRZ-1", "1"))
	payer.requireSettled(newPayment("M√É‚ÄûRZ-5", "1"))
	resent := payer.newScopedCaller("pay").submitBatch(newPaymentOfFile("MÄRZ-5", "1"))[0]
	knownbug.ExpectFailure(t, "W251", func(t testing.TB) { require.Equal(t, resent.Reason, "duplicate_id") })
}
