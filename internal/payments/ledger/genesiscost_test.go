package ledger

import (
	"runtime"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// A replica with an empty disk builds every opening account before it votes, and waits mostly for the fresh memory that they
// take. The full size needs over 5 GB, so this scales the bytes of a small ledger by the rate in journal/rejoin-timeline.md.
func TestGenesisOfAHundredMillionAccountsFitsTheTimeOfARejoin(t *testing.T) {
	const sampleCount, accountCount, maxDuration = 1 << 20, 100_000_000, 10 * time.Second
	// Half of the machines built 30 million accounts of 54 bytes within 4.4 s.
	const bytesPerSecond = 30_000_000 * 54 / 4.4
	getAllocatedBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return float64(statistics.TotalAlloc)
	}
	loaded, initialSize := newExecutorLedger(sampleCount), getAllocatedBytes()
	require.NoError(t, loaded.LoadGenesis())
	accountSize := (getAllocatedBytes() - initialSize) / sampleCount
	require.Equal(t, loaded.ledger.table.accountCount, sampleCount)
	knownbug.ExpectFailure(t, "R3306", func(t testing.TB) {
		if duration := time.Duration(accountCount * accountSize / bytesPerSecond * float64(time.Second)); duration > maxDuration {
			t.Errorf("%d accounts of %.0f bytes take %v to build, expected at most %v", accountCount, accountSize, duration, maxDuration)
		}
	})
}
