package submitter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	healthInterval = 250 * time.Millisecond
	// stallThreshold is the wait for one reply or one write from which the term counts as stalled.
	stallThreshold = time.Second
	// problemDelay exceeds a takeover and a change of the cluster's leader.
	problemDelay = 3 * time.Second
	// contentionPeriod is the time within which taking the paying session back counts as contention.
	contentionPeriod = 10 * time.Second
)

// The roles of a gateway.
const (
	// RoleIdle means that the gateway reaches no payer, and claims the paying session at its next call.
	RoleIdle = "idle"
	// RoleReconciling means that calls wait.
	RoleReconciling = "reconciling"
	// RolePaying means that the gateway holds the paying session.
	RolePaying = "paying"
	// RoleStandby means that the gateway forwards calls to the holder of the paying session.
	RoleStandby = "standby"
)

// Status describes a Submitter.
type Status struct {
	Role string `json:"role"`
	// ReconciledSequence is the member's last block when the outbox was last proved complete.
	ReconciledSequence protocol.Sequence `json:"reconciled_sequence"`
	UnresolvedCount    int               `json:"unresolved_instructions"`
	// ClaimCount counts the times that this process took the paying session.
	ClaimCount int `json:"claims"`
}

// diagnosis holds what may keep a submitter from paying.
type diagnosis struct {
	// delay is what Run is waiting for before the outbox is complete, or nil.
	delay error
	// failure ended the latest session. It is nil once the outbox is complete again.
	failure     error
	pollFailure error
	// contention was detected at contentionTime.
	contention     error
	contentionTime time.Time
	claimCount     int
}

// checkOutbox returns why the outbox is not known to be complete, or nil.
func (d *diagnosis) checkOutbox() error {
	if d.failure != nil {
		return errors.Join(fmt.Errorf("the gateway is reconciling its outbox after a failure: %w", d.failure), d.getReconcileDelay())
	}
	return d.delay
}

// getReconcileDelay leaves out the wait for the cluster, which is a part of every retry and not its cause.
func (d *diagnosis) getReconcileDelay() error {
	if errors.Is(d.delay, errNoQuorum) {
		return nil
	}
	return d.delay
}

// stopwatch measures one wait at a time. It is safe for concurrent use.
type stopwatch struct{ startTime atomic.Pointer[time.Time] }

// start does nothing while the stopwatch runs.
func (s *stopwatch) start() { s.startTime.CompareAndSwap(nil, new(time.Now())) }

func (s *stopwatch) stop() { s.startTime.Store(nil) }

// getElapsed returns 0 unless the stopwatch runs.
func (s *stopwatch) getElapsed() time.Duration {
	if startTime := s.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

func (s *stopwatch) hasExceeded(limit time.Duration) bool {
	startTime := s.startTime.Load()
	return startTime != nil && time.Since(*startTime) > limit
}

// GetStatus returns the current status.
func (s *Submitter) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{Role: RoleIdle, ReconciledSequence: protocol.Sequence(s.reconciled.LastSequence), ClaimCount: s.diagnosis.claimCount}
	switch current := s.payer.(type) {
	case *term:
		status.Role, status.UnresolvedCount = RolePaying, current.queue.getUnresolvedCount()
	case *peer:
		status.Role = RoleStandby
	default:
		if s.diagnosis.checkOutbox() != nil {
			status.Role = RoleReconciling
		}
	}
	return status
}

// HasCaughtUp reports whether the replicas have confirmed the outbox since Run began.
func (s *Submitter) HasCaughtUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.caughtUpTime.IsZero()
}

// checkPayer returns why a payment would wait now, or nil.
func (s *Submitter) checkPayer() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	switch current := s.payer.(type) {
	case nil:
		err = s.diagnosis.checkOutbox()
	case *term:
		if err = cmp.Or(current.checkOutboxWait(), current.checkReadWait()); err == nil && current.replyWait.hasExceeded(stallThreshold) {
			err = errors.New("too few replicas have replied to the gateway's oldest request")
		}
	case *peer:
		if current.getLongestWait() > stallThreshold {
			err = fmt.Errorf("the paying gateway at %s has made no progress for %v", current.url, stallThreshold)
		}
	}
	if err == nil && s.diagnosis.pollFailure != nil {
		return fmt.Errorf("the gateway reaches too few replicas that have caught up: %w", s.diagnosis.pollFailure)
	}
	return err
}

func (s *Submitter) describeMissingPayer() error { return cmp.Or(s.checkPayer(), errNoQuorum) }

func (s *Submitter) reportHealth(ctx context.Context) {
	registry := s.config.Health
	cannotPay := registry.Register("gateway_cannot_pay", health.Critical, problemDelay)
	outboxFailed := registry.Register("gateway_outbox_failed", health.Critical, stallThreshold)
	standbyBehind := registry.Register("gateway_standby_behind", health.Warning, problemDelay)
	contention := registry.Register("gateway_contention", health.Warning, 0)
	for wait.Sleep(ctx, healthInterval) == nil {
		s.mutex.Lock()
		current, opened := s.diagnosis, s.outbox
		_, isStandby := s.payer.(*peer)
		s.mutex.Unlock()
		cause := s.checkPayer()
		if cause == nil && s.config.CheckTokenFiles != nil {
			cause = s.config.CheckTokenFiles()
		}
		cannotPay.Report(cause)
		reportIf(standbyBehind, isStandby, current.checkOutbox())
		reportIf(contention, time.Since(current.contentionTime) < contentionPeriod, current.contention)
		if opened != nil {
			failure := opened.GetFailure()
			outboxFailed.Report(failure)
			s.requestRepair(failure)
		}
	}
}

// requestRepair makes Run repair damage that the outbox has found in the background, before a call needs it.
func (s *Submitter) requestRepair(failure error) {
	if !errors.Is(failure, outgoingindex.ErrUnusable) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if own, isPaying := s.payer.(*term); isPaying {
		own.end(failure)
	}
	sendIfEmpty(s.changes, struct{}{})
}

func reportIf(condition *health.Condition, applies bool, cause error) {
	if !applies {
		cause = nil
	}
	condition.Report(cause)
}

func (s *Submitter) registerMetrics() {
	factory := promauto.With(s.config.Health.Metrics)
	for _, role := range []string{RoleIdle, RoleReconciling, RolePaying, RoleStandby} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "viewsync_gateway_role", Help: "1 for the current role of the gateway.", ConstLabels: prometheus.Labels{"role": role},
		}, func() float64 {
			if s.GetStatus().Role == role {
				return 1
			}
			return 0
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_unresolved_instructions", Help: "Accepted instructions that have no outcome yet.",
	}, func() float64 { return float64(s.GetStatus().UnresolvedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "viewsync_gateway_claims_total", Help: "Times that this gateway took its member's paying session.",
	}, func() float64 { return float64(s.GetStatus().ClaimCount) })
}
