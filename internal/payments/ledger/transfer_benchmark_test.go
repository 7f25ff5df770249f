package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"testing"

	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/sync/chunkcodec"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

const paymentsPerBlock = 200

// loadedLedger is a ledger of realistic accounts inside an executor.
type loadedLedger struct {
	*execution.Executor
	ledger *Ledger
	random *rand.Rand
}

func newExecutorLedger(accountCount int) *loadedLedger {
	ledger := New(Config{MemberCount: 31, AccountCount: accountCount, Rules: Rules{HasRealisticAccounts: true}})
	return &loadedLedger{execution.New(fixture.NewCommittee(31), ledger), ledger, rand.New(rand.NewPCG(1, 1))}
}

// moveBalances makes payments of log-normal amounts. Skewed ones follow Zipf's law over scattered accounts.
func (l *loadedLedger) moveBalances(paymentCount int, isSkewed bool) {
	t := &l.ledger.table
	drawAccount := func() int { return l.random.IntN(t.accountCount) }
	if zipf := rand.NewZipf(l.random, 1.1, 31, uint64(t.accountCount-1)); isSkewed {
		drawAccount = func() int { return int(zipf.Uint64() * 2_654_435_761 % uint64(t.accountCount)) }
	}
	for index := range paymentCount {
		if index%paymentsPerBlock == 0 {
			t.sequence++
		}
		t.transferBalance(drawAccount(), drawAccount(), int64(4000*math.Exp(1.3*l.random.NormFloat64())))
	}
}

func runLedgerBenchmarks(b *testing.B, paymentCounts []int, run func(b *testing.B, l *loadedLedger, moveBalances func())) {
	for _, accountCount := range []int{3_000_000, 30_000_000} {
		b.Run(fmt.Sprint("accounts=", accountCount), func(b *testing.B) {
			l := newExecutorLedger(accountCount)
			require.NoError(b, l.LoadGenesis())
			requireValue(l.Capture().Save(nil))
			for _, isSkewed := range []bool{true, false} {
				for _, count := range paymentCounts {
					b.Run(fmt.Sprintf("skewed=%t/payments=%d", isSkewed, count), func(b *testing.B) {
						run(b, l, func() { l.moveBalances(count, isSkewed) })
					})
				}
			}
		})
	}
}

func BenchmarkCheckpointHash(b *testing.B) {
	runLedgerBenchmarks(b, []int{6000, 40_000, 320_000, 2_400_000}, func(b *testing.B, l *loadedLedger, moveBalances func()) {
		for b.Loop() {
			b.StopTimer()
			moveBalances()
			b.StartTimer()
			captured := l.Capture()
			requireValue(captured.Hash(execution.HashOptions{SkipsUnchangedSegments: true}))
			captured.Release()
		}
	})
}

// BenchmarkTransferSize reports the bytes that bring the balances of a rejoiner up to date.
func BenchmarkTransferSize(b *testing.B) {
	runLedgerBenchmarks(b, []int{60_000, 320_000, 1_000_000, 2_400_000}, func(b *testing.B, l *loadedLedger, moveBalances func()) {
		base := l.ledger.table.sequence
		moveBalances()
		captured := l.ledger.newSnapshot()
		defer captured.Release()
		var wholeSize, differenceSize int
		for b.Loop() {
			wholeSize, differenceSize = 0, 0
			for page := range captured.balances {
				data := captured.AppendChunk(nil, getBalanceChunkIndex(page))
				wholeSize += len(chunkcodec.EncodeWhole(data, true))
				differenceSize += len(chunkcodec.EncodeDifference(data, captured.ListChangedWords(getBalanceChunkIndex(page), base)))
			}
		}
		b.ReportMetric(float64(wholeSize)/1e6, "whole-MB")
		b.ReportMetric(float64(differenceSize)/1e6, "difference-MB")
	})
}

// BenchmarkStart restores a stored snapshot from the page cache into new memory.
func BenchmarkStart(b *testing.B) {
	for _, accountCount := range []int{3_000_000, 30_000_000} {
		b.Run(fmt.Sprint("accounts=", accountCount), func(b *testing.B) {
			store, _, err := storage.Open(storage.NewDirectory(b.TempDir()), storage.Identity{}, storage.Options{})
			require.NoError(b, err)
			defer store.Close()
			l := newExecutorLedger(accountCount)
			require.NoError(b, l.LoadGenesis())
			chunks := requireValue(l.Capture().Save(store.Snapshots()))
			for b.Loop() {
				b.StopTimer()
				l = newExecutorLedger(accountCount)
				debug.FreeOSMemory()
				b.StartTimer()
				require.NoError(b, l.Restore(chunks, storage.ChecksumReader{Snapshots: store.Snapshots()}))
			}
		})
	}
}

// BenchmarkStartWithEmptyDisk generates and hashes the opening accounts, which are the base of a transfer.
func BenchmarkStartWithEmptyDisk(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		l := newExecutorLedger(30_000_000)
		debug.FreeOSMemory()
		b.StartTimer()
		require.NoError(b, l.LoadGenesis())
		requireValue(l.Capture().Save(nil))
	}
}
