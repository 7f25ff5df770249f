package outgoingindex

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const growthBatchSize = 1000

var (
	growthPaymentCount = flag.Int("payments", 2_000_000, "number of payments at which BenchmarkGrowth ends")
	growthSampleTime   = flag.Duration("sample-time", time.Second, "duration of each sample of BenchmarkGrowth")
)

// formatRandomID returns the UUID of the payment with number.
func formatRandomID(number int) string {
	random := rand.NewPCG(uint64(number), 1)
	digits := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
	return digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:]
}

// growth adds payments to an index.
type growth struct {
	b            *testing.B
	index        *Outbox
	paymentCount int
}

func (g *growth) addBatch(looksUp bool) {
	paymentIDs, records := make([]string, growthBatchSize), make([]*Record, growthBatchSize)
	for offset := range records {
		g.paymentCount++
		paymentIDs[offset] = formatRandomID(g.paymentCount)
		records[offset] = newRecord(g.b, protocol.Sequence(g.paymentCount), payment.Transfer{ID: paymentIDs[offset], Reference: paymentIDs[offset][8:]})
	}
	if looksUp {
		if found, err := g.index.Get(paymentIDs...); err != nil || slices.ContainsFunc(found, func(record *Record) bool { return record != nil }) {
			g.b.Fatalf("a new ID has a record, or the error %v", err)
		}
	}
	require.NoError(g.b, g.index.Commit(records, Progress{}))
}

func (g *growth) checkOldPayments() {
	numbers, paymentIDs := make([]int, growthBatchSize), make([]string, growthBatchSize)
	for offset := range numbers {
		numbers[offset] = 1 + rand.IntN(g.paymentCount)
		paymentIDs[offset] = formatRandomID(numbers[offset])
	}
	found, err := g.index.Get(paymentIDs...)
	require.NoError(g.b, err)
	for offset, record := range found {
		if record == nil || int(record.Sequence) != numbers[offset] {
			g.b.Fatalf("payment %d has the record %+v", numbers[offset], record)
		}
	}
}

func readUsage(b *testing.B) (procfs.ProcIO, procfs.ProcStat) {
	process, err := procfs.Self()
	require.NoError(b, err)
	transfers, err := process.IO()
	require.NoError(b, err)
	statistics, err := process.Stat()
	require.NoError(b, err)
	return transfers, statistics
}

// measureGrowth prints, each time the index has doubled, the cost of looking up and storing new IDs.
func measureGrowth(b *testing.B, index *Outbox) {
	g := &growth{b: b, index: index}
	for shift := 4; shift >= 0; shift-- {
		for g.paymentCount < *growthPaymentCount>>shift {
			g.addBatch(false)
		}
		heldCount, startTime := g.paymentCount, time.Now()
		startTransfers, startStatistics := readUsage(b)
		for time.Since(startTime) < *growthSampleTime {
			g.addBatch(true)
		}
		transfers, statistics := readUsage(b)
		count := float64(g.paymentCount - heldCount)
		fmt.Printf("%5.1f million held: %6.0f payments/s; each %.2f pages read, %.0f bytes written, %.1f us of CPU; %d MB resident\n",
			float64(heldCount)/1e6, count/time.Since(startTime).Seconds(), float64(transfers.ReadBytes-startTransfers.ReadBytes)/4096/count,
			float64(transfers.WriteBytes-startTransfers.WriteBytes)/count, (statistics.CPUTime()-startStatistics.CPUTime())*1e6/count,
			statistics.ResidentMemory()/1e6)
		g.checkOldPayments()
	}
}

// BenchmarkGrowth fills an outbox under TMPDIR with payments that have random IDs.
func BenchmarkGrowth(b *testing.B) {
	for b.Loop() {
		o := openOutbox(b, b.TempDir())
		measureGrowth(b, o)
		statistics := o.GetStatistics()
		b.ReportMetric(float64(statistics.DiskSize)/float64(statistics.KeyCount), "disk-bytes/payment")
		require.NoError(b, o.Close())
	}
}
