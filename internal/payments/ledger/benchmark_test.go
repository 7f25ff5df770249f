package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

var benchmarkAccountCounts = []int{8, 3_000_000, 30_000_000}

type discardedResults struct{}

func (discardedResults) WriteResult([]byte) {}

// generateTransfers returns transfers between uniformly chosen accounts, contiguous in memory.
func generateTransfers(count, accountCount int) [][]byte {
	random, buffer, transfers := rand.New(rand.NewPCG(1, 1)), make([]byte, 0, 100*count), make([][]byte, count)
	for index := range transfers {
		start := len(buffer)
		buffer = requireValue(payment.AppendTransfer(buffer, payment.Transfer{
			ID: fmt.Sprintf("%024d", index), Amount: 1, Reference: "twenty characters...",
			Debtor: getGeneratedID(random.IntN(accountCount)), Creditor: getGeneratedID(random.IntN(accountCount)),
		}))
		transfers[index] = buffer[start:]
	}
	return transfers
}

// newClaimedLedger returns a trial ledger of version 2 in which session 1 of key 0 is a paying session.
func newClaimedLedger(b *testing.B, memberCount, accountCount int) *Ledger {
	ledger := newGeneratedLedger(b, memberCount, accountCount)
	ledger.config.IsTrial = true
	ledger.BeginEpoch(application.Epoch{Version: 2, MemberCount: memberCount, Keys: make([]application.Key, 1)})
	ledger.Execute(&application.Request{Session: 1, Instructions: [][]byte{payment.AppendClaim(nil, 0, nil)}}, discardedResults{})
	return ledger
}

func BenchmarkTransfer(b *testing.B) {
	for _, accountCount := range benchmarkAccountCounts {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			ledger, transfers := newClaimedLedger(b, 1, accountCount), generateTransfers(2_000_000, accountCount)
			runTransfers := func(name string, requestSize int, session uint64) {
				b.Run(name, func(b *testing.B) {
					for offset := 0; b.Loop(); offset = (offset + requestSize) % len(transfers) {
						ledger.Execute(&application.Request{Session: session, Instructions: transfers[offset : offset+requestSize]}, discardedResults{})
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*requestSize), "ns/transfer")
				})
			}
			runTransfers("K=1", 1, 1)
			runTransfers("K=100", 100, 1)
			runTransfers("K=100,unfenced", 100, 2)
			defer ledger.Capture().Release()
			runTransfers("K=100,captured", 100, 1)
		})
	}
}

func BenchmarkGenesis(b *testing.B) {
	for _, accountCount := range benchmarkAccountCounts {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			var ledger *Ledger
			for b.Loop() {
				ledger = newClaimedLedger(b, 31, accountCount)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			runtime.KeepAlive(ledger)
			b.ReportMetric(float64(memory.HeapInuse)/1e6, "heap-MB")
		})
	}
}

func BenchmarkRestore(b *testing.B) {
	ledger := newClaimedLedger(b, 1, 3_000_000)
	baseline := saveSnapshot(ledger.Capture())
	b.Run("empty", func(b *testing.B) {
		for b.Loop() {
			if err := New(ledger.config).Restore(baseline); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("balances", func(b *testing.B) {
		transfers := generateTransfers(500, 3_000_000)
		for b.Loop() {
			ledger.Execute(&application.Request{Session: 1, Instructions: transfers}, discardedResults{})
			if err := ledger.Restore(&differenceSource{chunkList: baseline, baseline: baseline}); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkCapture measures the delay of a capture and of the 1,000 transfers after it.
func BenchmarkCapture(b *testing.B) {
	ledger, transfers := newClaimedLedger(b, 1, 3_000_000), generateTransfers(1_000_000, 3_000_000)
	var captureTime time.Duration
	for offset := 0; b.Loop(); offset = (offset + 1000) % len(transfers) {
		start := time.Now()
		captured := ledger.Capture()
		captureTime += time.Since(start)
		ledger.Execute(&application.Request{Session: 1, Instructions: transfers[offset : offset+1000]}, discardedResults{})
		captured.Release()
	}
	b.ReportMetric(float64(captureTime)/float64(b.N), "ns/capture")
}

// BenchmarkBusinessDay has turnover between all pairs of 31 members, on every day of a year.
func BenchmarkBusinessDay(b *testing.B) {
	const memberCount = 31
	ledger, block := newClaimedLedger(b, memberCount, 3_000_000), &application.Context{Time: time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)}
	for range 365 {
		block.Sequence, block.Time = block.Sequence+1, block.Time.AddDate(0, 0, 1)
		ledger.advanceCalendar(block)
		for pair := range memberCount * memberCount {
			ledger.state.day.addPayment(pair/memberCount, pair%memberCount, 1<<40)
		}
	}
	for _, closedCount := range []int{0, 1_000_000} {
		for account := range closedCount {
			ledger.state.statuses.setStatus(3*account, payment.AccountClosed)
		}
		b.Run(fmt.Sprint("capture,closed=", closedCount), func(b *testing.B) {
			for b.Loop() {
				ledger.Capture().Release()
			}
			b.ReportMetric(float64(len(ledger.state.encode(len(ledger.table.balances)))), "state-bytes")
		})
	}
	b.Run("close", func(b *testing.B) {
		for b.Loop() {
			s := &state{day: openDay{members: ledger.state.day.members, flows: slices.Clone(ledger.state.day.flows)}}
			s.closeDay(1, block.Time)
		}
	})
}
