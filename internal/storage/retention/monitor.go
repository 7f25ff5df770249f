package retention

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

// The monitors run on goroutines of their own and take no lock, so a blocked task cannot hide what they observe.

// failureReporter reports the failure of the tasks or, without one, that of a monitor.
type failureReporter struct {
	condition                        *health.Condition
	mutex                            sync.Mutex
	taskError, probeError, saveError error
}

// setError stores err in field, which is one of the errors of r.
func (r *failureReporter) setError(field *error, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*field = err
	r.condition.Report(cmp.Or(r.taskError, r.probeError, r.saveError))
}

// monitorArchive probes the archive until ctx ends. It starts after the first search has looked for missing files.
func (s *service) monitorArchive(ctx context.Context) {
	random := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), uint64(s.Self)))
	select {
	case <-s.firstSearch:
	case <-ctx.Done():
	}
	for delay := firstReadDelay; wait.Sleep(ctx, delay) == nil; {
		hasUnreadableFile, err := s.archive.Probe(ctx, random)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			delay = failureDelay
		case hasUnreadableFile:
			delay = 0
		case !s.archive.IsAvailable(): // The archive is still empty.
			delay = firstReadDelay
		default:
			delay = probeInterval
		}
		s.failing.setError(&s.failing.probeError, err)
	}
}

// monitorDamage makes known damage durable, for the last time after ctx has ended.
func (s *service) monitorDamage(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, pollInterval) == nil
		s.failing.setError(&s.failing.saveError, s.archive.SaveDamageCopy(context.WithoutCancel(ctx)))
	}
}

// monitorLog keeps IsLogFull and log_over_limit current until ctx ends.
func (s *service) monitorLog(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = pollInterval {
		if current, err := s.findExcess(s.getPruningThreshold()); err != nil {
			s.overLimit.Report(fmt.Errorf("measure the log: %w", err))
		} else {
			s.reportExcess(current)
		}
	}
}

func (s *service) getPruningThreshold() int64 {
	return s.KeepBytes - min(s.KeepBytes/headroomDivisor, maxHeadroom)
}

func (s *service) reportExcess(current excess) {
	blocking := current.ranges
	if s.DelaysPruning && s.HasSpareSpace() {
		blocking = blocking.Subtract(s.listDelayedRanges())
	}
	s.IsLogFull.Store(len(blocking) > 0)
	var overLimit error
	if current.size > s.KeepBytes {
		overLimit = fmt.Errorf("the log takes %d MiB, expected at most %d; %d of its excess blocks wait for a slow, failing or locked archive, and a restart needs the others",
			current.size>>20, s.KeepBytes>>20, current.ranges.Count())
	}
	s.overLimit.Report(overLimit)
}
