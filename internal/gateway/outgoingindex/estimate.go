package outgoingindex

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
)

// The rates of a recovery, from docs/performance.md. A download is assumed to get 80% of 1 Gbit/s.
const (
	rebuiltPaymentsPerSecond = 500_000
	rebuiltBlocksPerSecond   = 5_000
	downloadedBytesPerSecond = 100e6
)

func divideByRate(count uint64, perSecond float64) time.Duration {
	return time.Duration(float64(count) / perSecond * float64(time.Second))
}

// EstimateReplay returns the least time in which paymentCount payments are read from history.
func EstimateReplay(paymentCount uint64) time.Duration {
	return divideByRate(paymentCount, rebuiltPaymentsPerSecond)
}

// EstimateFilterDownload returns the time from Restore until lookups run at their full rate.
func EstimateFilterDownload(statistics recordstore.Statistics) time.Duration {
	return divideByRate(statistics.FilterSize, downloadedBytesPerSecond)
}

// EstimateRebuild returns the time in which an outbox with the summaries held reaches current, from history.
func EstimateRebuild(held, current []*Summary) (duration time.Duration) {
	// A day spans the blocks since the previous day's last payment. The first day is assumed to be like the longest.
	starts, longestDay := make([]protocol.Sequence, len(current)), protocol.Sequence(0)
	for index := 1; index < len(current); index++ {
		if previous := current[index-1]; previous.Partition != 0 {
			starts[index], longestDay = previous.LastSequence, max(longestDay, current[index].LastSequence-previous.LastSequence)
		}
	}
	for index, summary := range current {
		paymentCount, start := summary.Count, starts[index]
		if start == 0 && summary.Partition != 0 && longestDay != 0 {
			start = summary.LastSequence - min(summary.LastSequence, longestDay)
		}
		if offset := slices.IndexFunc(held, func(other *Summary) bool { return other.Partition == summary.Partition }); offset >= 0 {
			paymentCount, start = paymentCount-min(paymentCount, held[offset].Count), min(held[offset].LastSequence, summary.LastSequence)
		}
		duration += EstimateReplay(paymentCount) + divideByRate(min(paymentCount, uint64(summary.LastSequence-start)), rebuiltBlocksPerSecond)
	}
	return duration
}
