package ledger

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// BenchmarkFullReservations reports what the reservations of 31 members at their limits add to a capture and a restore.
func BenchmarkFullReservations(b *testing.B) {
	const accountCount = 3_000_000
	driver := newBlockDriver(b, accountCount)
	s := driver.ledger.state
	for index := range s.getReservationLimit(0) * benchmarkMemberCount {
		reserved := &reservation{amount: 1, debtor: uint32(index * 7919 % accountCount), payee: uint16(index / 7 % benchmarkMemberCount)}
		s.reservations.addReservation(index%benchmarkMemberCount, payment.Position{Sequence: uint64(1 + index/1000), Index: uint32(index % 1000)}, reserved)
	}
	var captureTime, restoreTime time.Duration
	for b.Loop() {
		startTime := time.Now()
		captured := driver.ledger.Capture()
		captureTime += time.Since(startTime)
		saved := saveSnapshot(captured)
		startTime = time.Now()
		require.NoError(b, New(driver.ledger.config).Restore(saved))
		restoreTime += time.Since(startTime)
	}
	b.ReportMetric(captureTime.Seconds()*1000/float64(b.N), "capture-ms")
	b.ReportMetric(restoreTime.Seconds()*1000/float64(b.N), "restore-ms")
	b.ReportMetric(float64(s.encodedSize)/1e6, "MB")
}
