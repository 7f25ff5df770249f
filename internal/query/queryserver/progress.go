package queryserver

import (
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// maxProgressAge bounds the rate at which the polls of all participants together interrupt the event loop.
const maxProgressAge = 10 * time.Millisecond

// progress holds the results of HandlerConfig.GetLastExecuted and HasDiverged. It is immutable.
type progress struct {
	lastExecuted             protocol.Sequence
	hasCaughtUp, hasDiverged bool
	readTime                 time.Time
}

// progressCache is safe for concurrent use.
type progressCache struct {
	mutex  sync.Mutex
	latest *progress
}

// getProgress reads the progress again if it is old, or if it ends before block required.
func (c *progressCache) getProgress(config *HandlerConfig, required protocol.Sequence) *progress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest == nil || c.latest.lastExecuted < required || time.Since(c.latest.readTime) > maxProgressAge {
		c.latest = &progress{readTime: time.Now(), hasDiverged: config.HasDiverged != nil && config.HasDiverged()}
		c.latest.lastExecuted, c.latest.hasCaughtUp = config.GetLastExecuted()
	}
	return c.latest
}

// getRequiredSequence returns a block without which request fails, or 0.
func getRequiredSequence(request *query.Request) protocol.Sequence {
	isAtHead := request.Last == query.HeadSequence
	switch {
	case request.Kind != query.KindLinkedHistory && request.Kind != query.KindLinkedHistoryDigest:
		return request.First
	case isAtHead:
		return 0
	}
	return request.Last
}

func (h *Handler) getLastExecuted(scan *scanner) (sequence protocol.Sequence, hasCaughtUp bool) {
	if scan.progress != nil {
		return scan.progress.lastExecuted, scan.progress.hasCaughtUp
	}
	return h.config.GetLastExecuted()
}

func (h *Handler) hasDiverged(scan *scanner) bool {
	if scan.progress != nil {
		return scan.progress.hasDiverged
	}
	return h.config.HasDiverged != nil && h.config.HasDiverged()
}
