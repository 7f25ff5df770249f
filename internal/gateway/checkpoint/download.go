package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// A download is attempted several times, because its failure ends the paying session.
	downloadAttemptCount = 3
	downloadRetryDelay   = 100 * time.Millisecond
	// minOutageTimeout is the least time for which a gateway waits for the store before it turns to history. It
	// also exceeds the longest time between two failed downloads of one outage.
	minOutageTimeout = time.Minute
	// A download is late once it has taken maxDownloadLatency longer than minDownloadRate, in bytes a second, explains.
	maxDownloadLatency = time.Second
	minDownloadRate    = 128 << 10
)

// outage is a series of failed or late downloads without a timely one.
type outage struct{ start, end time.Time }

// ReadExtent implements pagefile.Source.
func (s *Service) ReadExtent(ctx context.Context, hash protocol.Hash, buffer []byte, offset int64) error {
	startTime := time.Now()
	timelyDuration := maxDownloadLatency + time.Duration(len(buffer))*time.Second/minDownloadRate
	downloadContext, cancel := context.WithTimeout(ctx, max(timelyDuration, s.getRemainingTimeout(hash, startTime)))
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	err := s.Objects.ReadAt(downloadContext, formatExtentName(hash), buffer, offset)
	for attempt := 1; err != nil && attempt < downloadAttemptCount && wait.Sleep(downloadContext, downloadRetryDelay) == nil; attempt++ {
		err = s.Objects.ReadAt(downloadContext, formatExtentName(hash), buffer, offset)
	}
	switch {
	case ctx.Err() != nil || s.lifetime.Err() != nil:
		return cmp.Or(ctx.Err(), s.lifetime.Err())
	case isLost(err):
		if errors.Is(err, io.EOF) {
			s.ReportDamage(hash)
		}
		return fmt.Errorf("%w, and no checkpoint has it: %w", pagefile.ErrDamaged, err)
	}
	if s.recordDownload(hash, startTime, err == nil && time.Since(startTime) < timelyDuration); s.getRemainingTimeout(hash, time.Now()) <= 0 {
		s.startHistoryTurn()
		return errors.Join(fmt.Errorf("%w, and the checkpoint store has failed or been slow for longer than a rebuild from history takes", pagefile.ErrDamaged), err)
	}
	if err != nil {
		return fmt.Errorf("download from the checkpoint store: %w", err)
	}
	return nil
}

// getOutageStart returns the start of the outage under key that a download from startTime would continue, or else startTime.
func (s *Service) getOutageStart(key protocol.Hash, startTime time.Time) time.Time {
	if current, exists := s.outages[key]; exists && startTime.Sub(current.end) <= minOutageTimeout {
		return current.start
	}
	return startTime
}

// getRemainingTimeout returns the time from now until the outage of the store or of an extent has lasted as long as a rebuild
// would have. Giving up then at most doubles the time without payments. The timeout doubles each time, so that a slow
// store suffices if history is offline.
func (s *Service) getRemainingTimeout(hash protocol.Hash, now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getOutageTimeout() - max(now.Sub(s.getOutageStart(hash, now)), now.Sub(s.getOutageStart(protocol.Hash{}, now)))
}

func (s *Service) getOutageTimeout() time.Duration {
	return max(minOutageTimeout<<min(s.timeoutCount, maxDoublings), s.rebuildDuration)
}

func (s *Service) recordDownload(hash protocol.Hash, startTime time.Time, isTimely bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range []protocol.Hash{hash, {}} {
		if isTimely {
			delete(s.outages, key)
		} else {
			s.outages[key] = outage{s.getOutageStart(key, startTime), time.Now()}
		}
	}
}

// startHistoryTurn gives history twice the time that the store has had, since rebuildDuration is only an estimate.
func (s *Service) startHistoryTurn() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.historyTurnEnd, s.hasTimedOut = time.Now().Add(2*s.getOutageTimeout()), true
}

// ReportDamage implements pagefile.Source. A checkpoint with that extent is only a last resort, until this gateway
// has uploaded it again or read it intact.
func (s *Service) ReportDamage(hash protocol.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damaged[formatExtentName(hash)] = true
	delete(s.resumeOffsets, formatExtentName(hash))
}
