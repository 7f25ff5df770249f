package acceptance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	sweepInterval = time.Second
	sweepTimeout  = 30 * time.Second
	// transferTimeout bounds one search of history for the transfers of overdue reservations.
	transferTimeout = 5 * time.Second
	// releaseDelay leaves a release to the collector of the payer's gateway first.
	releaseDelay = time.Second
	// claimDelay is the time for which an outcome may stay unrecorded before a gateway without a call asks for a payer.
	claimDelay = 3 * time.Second
)

// sweeper ends the reservations that no collector knows, such as those of an earlier term or of a payer that is down.
type sweeper struct {
	*Service
	// oldestDecided has been the first of payment.ListDecided since oldestDecidedTime.
	oldestDecided     payment.Position
	oldestDecidedTime time.Time
	// isOutgoingReleaseFailing means that the latest sweep of payment.ListOverdueOutgoing through history has failed.
	isOutgoingReleaseFailing atomic.Bool
}

// sweepTask is one kind of sweep. None waits for another, since each can be stalled by itself.
type sweepTask struct {
	getCount func(payment.MemberPosition) uint32
	run      func(context.Context) error
	// result is nil unless run is in progress.
	result      chan error
	lastFailure error
}

// Run sweeps until ctx ends. After each poll, reportFailure receives the errors of the latest sweeps, or nil.
func (s *Service) Run(ctx context.Context, reportFailure func(error)) {
	current := &sweeper{Service: s}
	outgoing := &sweepTask{
		getCount: func(counts payment.MemberPosition) uint32 { return counts.OutgoingCount },
		run: func(ctx context.Context) error {
			return current.releaseOverdue(ctx, payment.ListOverdueOutgoing, current.releaseReservations)
		},
	}
	tasks := []*sweepTask{outgoing, {
		getCount: func(counts payment.MemberPosition) uint32 { return counts.DecidedCount },
		run:      current.recordDecided,
	}, {
		getCount: func(counts payment.MemberPosition) uint32 { return counts.IncomingCount },
		run: func(ctx context.Context) error {
			return current.releaseOverdue(ctx, payment.ListOverdueIncoming, current.releaseReservations)
		},
	}, {
		getCount: func(counts payment.MemberPosition) uint32 {
			if outgoing.lastFailure == nil {
				return 0
			}
			return counts.OutgoingCount
		},
		run: current.releaseFromOutbox,
	}}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.followFeed(ctx) })
	for interval := sweepInterval; wait.Sleep(ctx, interval) == nil; {
		if s.config.Client.GetEpochs().Latest().Version < payment.AcceptanceVersion {
			continue
		}
		counts := s.queryCounts(ctx)
		interval = sweepInterval
		if counts == (payment.MemberPosition{}) {
			interval = s.config.Reader.ScalePollInterval(sweepInterval)
		}
		var failure error
		for _, task := range tasks {
			task.startUnlessRunning(ctx, counts, &running)
			failure = errors.Join(failure, task.lastFailure)
			current.isOutgoingReleaseFailing.Store(outgoing.lastFailure != nil)
		}
		reportFailure(failure)
	}
}

func (t *sweepTask) startUnlessRunning(ctx context.Context, counts payment.MemberPosition, running *sync.WaitGroup) {
	if t.result != nil {
		select {
		case t.lastFailure = <-t.result:
			t.result = nil
		default:
			return
		}
	}
	if t.getCount(counts) == 0 {
		t.lastFailure = nil
		return
	}
	result := make(chan error, 1)
	t.result = result
	running.Go(func() { result <- recovery.Call(ctx, func() error { return t.run(ctx) }) })
}

func (s *sweeper) recordDecided(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	for {
		page, err := s.queryConfirmedPage(ctx, payment.ReservationQuery{List: payment.ListDecided})
		if err != nil || len(page.Reservations) == 0 {
			return err
		}
		if page.Reservations[0] != s.oldestDecided {
			s.oldestDecided = page.Reservations[0]
			s.oldestDecidedTime = time.Now()
		}
		route := s.config.Elector.GetRoute()
		if time.Since(s.oldestDecidedTime) >= claimDelay {
			route, err = s.config.Elector.WaitForRoute(ctx)
		}
		if err != nil {
			return fmt.Errorf("the outcomes of reserved payments are not recorded: %w", err)
		}
		if route.Term == nil {
			return nil
		}
		current := s.getCollector(route.Term)
		unclaimed := current.omitOrdering(page.Reservations)
		if len(unclaimed) == 0 {
			return nil
		}
		recordedCount, _ := current.recordOutcomes(ctx, unclaimed) // The next sweep has another term.
		if recordedCount == 0 || page.IsLast {
			return nil
		}
	}
}

// releaseOverdue calls release with each page of list, in ascending order.
func (s *sweeper) releaseOverdue(ctx context.Context, list payment.ReservationList, release func(context.Context, []payment.Position) error) error {
	overdue := payment.ReservationQuery{List: list, Time: payment.NewDeadline(time.Now().Add(-releaseDelay))}
	var failure error
	for {
		page, err := s.queryConfirmedPage(ctx, overdue)
		if err != nil {
			failure = err
			break
		}
		failure = cmp.Or(release(ctx, page.Reservations), failure)
		if page.IsLast {
			break
		}
		overdue.Cursor = page.Cursor
	}
	if failure != nil {
		return fmt.Errorf("overdue reservations are not released: %w", failure)
	}
	return nil
}

// releaseReservations takes positions in ascending order. The blocks of the oldest may be offline, so after a failed
// search it continues with the newer half of the rest.
func (s *sweeper) releaseReservations(ctx context.Context, positions []payment.Position) (failure error) {
	releases := newReleases(positions)
	for len(releases) > 0 {
		searchContext, cancelSearch := context.WithTimeout(ctx, transferTimeout)
		searchError := s.findReleasedTransfers(searchContext, releases)
		cancelSearch()
		err := s.submitReleases(ctx, releases)
		failure = cmp.Or(failure, searchError, err)
		if searchError == nil || err != nil {
			break
		}
		releases = slices.DeleteFunc(releases, func(release payment.Decision) bool { return release.Transfer != nil })
		releases = releases[(len(releases)+1)/2:]
	}
	return failure
}

func newReleases(positions []payment.Position) []payment.Decision {
	releases := make([]payment.Decision, len(positions))
	for index, position := range positions {
		releases[index] = payment.Decision{Reservation: position, Verdict: payment.VerdictRelease}
	}
	return releases
}

// submitReleases orders those of releases that selectOpen returns.
func (s *sweeper) submitReleases(ctx context.Context, releases []payment.Decision) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	open, _ := s.selectOpen(releases)
	_, err := s.submitDecisions(ctx, open)
	return err
}
