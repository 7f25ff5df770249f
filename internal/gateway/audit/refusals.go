package audit

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// Each token, and all callers without one together, have this many refusals logged, so that refusals fill no disk.
	refusalsPerSecond = 1
	refusalBurst      = 100
	maxQueuedRefusals = 1024
)

// refusalQueue holds the refusals until Run writes them.
type refusalQueue struct {
	entries      chan Entry
	omittedCount atomic.Int64
	// limits has token names as its keys, and a *rate.Limiter for each.
	limits sync.Map
}

// RecordRefusal queues entry and never waits. Beyond the rate limit of its token, it only counts the entry.
func (l *Log) RecordRefusal(entry Entry) {
	limit, _ := l.refusals.limits.LoadOrStore(entry.TokenName, rate.NewLimiter(refusalsPerSecond, refusalBurst))
	if limit.(*rate.Limiter).Allow() {
		select {
		case l.refusals.entries <- entry:
			return
		default:
		}
	}
	l.refusals.omittedCount.Add(1)
}

func (l *Log) writeRefusals(ctx context.Context) {
	var entries []Entry
	for range len(l.refusals.entries) {
		entries = append(entries, <-l.refusals.entries)
	}
	queuedCount := int64(len(entries))
	omittedCount := l.refusals.omittedCount.Swap(0)
	if omittedCount > 0 {
		entries = append(entries, Entry{Action: actionOmitRefusals, omittedCount: omittedCount})
	}
	if l.WriteEntries(ctx, entries...) != nil {
		l.refusals.omittedCount.Add(queuedCount + omittedCount)
	}
}
