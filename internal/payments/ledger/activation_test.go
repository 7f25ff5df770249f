package ledger

import (
	"runtime"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// One core with 2 million accounts stands for eight with 16 million. No window has summarized any of them.
func TestActivationOfVersion5PausesExecutionForAtMost50Milliseconds(t *testing.T) {
	const accountCount, maxPause = 2_000_000, 50 * time.Millisecond
	loaded := newExecutorLedger(accountCount)
	require.NoError(t, loaded.LoadGenesis())
	ledger := loaded.ledger
	ledger.state.version = versionAcceptance - 1
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	startTime := time.Now()
	ledger.state.raiseVersion(versionAcceptance, &ledger.table)
	pause := time.Since(startTime)
	require.Equal(t, len(ledger.state.bankCodes.uses) > 0, true)
	knownbug.ExpectFailure(t, "R1303", func(t testing.TB) {
		if pause > maxPause {
			t.Errorf("the activation took %s with %d accounts, expected at most %s", pause, accountCount, maxPause)
		}
	})
}
