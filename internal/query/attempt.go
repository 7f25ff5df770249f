package query

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// minProgressSize is the number of bytes that must arrive within each hedgeDelay to count as progress.
	minProgressSize = 8 << 10
	// progressHedgeDelay replaces hedgeDelay for a page that makes progress. It doubles with each such attempt of
	// one query, because all copies of an answer share the reader's link.
	progressHedgeDelay = 2 * time.Second
	maxDoublingCount   = 2
)

// attemptProgress is what the goroutine of one attempt tells gatherAnswers.
type attemptProgress struct {
	getReceivedSize atomic.Pointer[func() uint64]
	// isPage means that the query is for a page of history. Only then does progress defer a hedge.
	isPage atomic.Bool
	// hasAnswer means that the replica has answered, and that the verification waits for other replicas.
	hasAnswer atomic.Bool
	// isAnswerSlow means that the bytes of the answer alone would not have counted as progress.
	isAnswerSlow atomic.Bool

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

// getProgress returns the progress of the attempt that has received ctx from gatherAnswers.
func getProgress(ctx context.Context) *attemptProgress {
	return ctx.Value(progressKey{}).(*attemptProgress)
}

// reportAnswer records that an answer of size bytes has arrived after delay.
func (p *attemptProgress) reportAnswer(size int, delay time.Duration) {
	p.isAnswerSlow.Store(size < minProgressSize*int(delay/hedgeDelay))
	p.hasAnswer.Store(true)
}

// isStalled reports whether the attempt has made no progress for hedgeDelay. Bytes after the answer are no progress.
func (p *attemptProgress) isStalled(now time.Time) bool {
	if getReceivedSize := p.getReceivedSize.Load(); getReceivedSize != nil && !p.hasAnswer.Load() {
		if size := (*getReceivedSize)(); size >= p.receivedSize+minProgressSize {
			p.receivedSize = size
			p.progressTime = now
		}
	}
	return now.Sub(p.progressTime) >= hedgeDelay
}
