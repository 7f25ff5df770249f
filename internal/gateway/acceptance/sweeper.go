package acceptance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	sweepInterval = time.Second
	sweepTimeout  = 30 * time.Second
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
}

// Run sweeps until ctx ends. reportFailure receives the error of each sweep, or nil.
func (s *Service) Run(ctx context.Context, reportFailure func(error)) {
	current := &sweeper{Service: s}
	for wait.Sleep(ctx, sweepInterval) == nil {
		if s.config.Client.GetEpochs().Latest().Version >= payment.AcceptanceVersion {
			reportFailure(current.sweepReservations(ctx))
		}
	}
}

func (s *sweeper) sweepReservations(ctx context.Context) (err error) {
	counts := s.queryCounts(ctx)
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	if counts.DecidedCount > 0 {
		err = s.recordDecided(ctx)
	}
	if counts.OutgoingCount > 0 {
		err = errors.Join(err, s.releaseOverdue(ctx, payment.ListOverdueOutgoing))
	}
	if counts.IncomingCount > 0 {
		err = errors.Join(err, s.releaseOverdue(ctx, payment.ListOverdueIncoming))
	}
	return err
}

// queryCounts returns zeros after a failure, whose cause the gateway's other problems name.
func (s *sweeper) queryCounts(ctx context.Context) payment.MemberPosition {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	response, _, _ := s.config.Reader.QueryApplication(ctx, payment.AppendReadPosition(nil))
	result, _ := payment.DecodeResult(response)
	return result.Position
}

func (s *sweeper) recordDecided(ctx context.Context) error {
	for {
		page, err := s.queryPage(ctx, payment.ReservationQuery{List: payment.ListDecided})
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
		recordedCount, _ := s.getCollector(route.Term).recordOutcomes(ctx, page.Reservations) // The next sweep has another term.
		if recordedCount == 0 || page.IsLast {
			return nil
		}
	}
}

func (s *sweeper) releaseOverdue(ctx context.Context, list payment.ReservationList) error {
	overdue := payment.ReservationQuery{List: list, Time: payment.NewDeadline(time.Now().Add(-releaseDelay))}
	for {
		page, err := s.queryPage(ctx, overdue)
		if err == nil && len(page.Reservations) > 0 {
			err = s.releaseReservations(ctx, page.Reservations)
		}
		if err != nil {
			return fmt.Errorf("overdue reservations are not released: %w", err)
		}
		if page.IsLast {
			return nil
		}
		overdue.Cursor = page.Cursor
	}
}

func (s *sweeper) releaseReservations(ctx context.Context, positions []payment.Position) error {
	releases := make([]payment.Decision, len(positions))
	for index, position := range positions {
		releases[index] = payment.Decision{Reservation: position, Verdict: payment.VerdictRelease}
	}
	if err := s.findReleasedTransfers(ctx, releases); err != nil {
		return err
	}
	open, _ := s.selectOpen(releases)
	_, err := s.submitDecisions(ctx, open)
	return err
}
