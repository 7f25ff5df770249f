package query

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// minProgressSize is the number of bytes that must arrive within each hedgeDelay to count as progress.
	minProgressSize = 8 << 10
	// progressHedgeDelay replaces hedgeDelay for an attempt that makes progress. It doubles with each such attempt of
	// one query, because all copies of an answer share the reader's link.
	progressHedgeDelay = 2 * time.Second
	maxDoublingCount   = 2
)

// attemptProgress is what the goroutine of one attempt tells gatherAnswers.
type attemptProgress struct {
	getReceivedSize atomic.Pointer[func() uint64]
	// hasAnswer means that the replica has answered, and that the verification waits for other replicas.
	hasAnswer atomic.Bool

	// Only gatherAnswers uses the remaining fields. receivedSize was the value of getReceivedSize at progressTime.
	receivedSize uint64
	progressTime time.Time
}

type progressKey struct{}

// ReportReceivedSize lets the Reader that has passed ctx to a Transport see a response arrive. getReceivedSize returns
// the bytes of all responses that the replica has sent since the query. It must be safe for concurrent use.
func ReportReceivedSize(ctx context.Context, getReceivedSize func() uint64) {
	if progress, isAttempt := ctx.Value(progressKey{}).(*attemptProgress); isAttempt {
		progress.getReceivedSize.Store(&getReceivedSize)
	}
}

// reportAnswer records that the attempt of ctx no longer waits for its own replica.
func reportAnswer(ctx context.Context) {
	ctx.Value(progressKey{}).(*attemptProgress).hasAnswer.Store(true)
}

// isStalled reports whether the attempt has made no progress for hedgeDelay.
func (p *attemptProgress) isStalled(now time.Time) bool {
	if getReceivedSize := p.getReceivedSize.Load(); getReceivedSize != nil {
		if size := (*getReceivedSize)(); size >= p.receivedSize+minProgressSize {
			p.receivedSize = size
			p.progressTime = now
		}
	}
	return !p.hasAnswer.Load() && now.Sub(p.progressTime) >= hedgeDelay
}
