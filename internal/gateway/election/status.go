package election

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	healthInterval = 250 * time.Millisecond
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

// Status describes an Elector.
type Status struct {
	Role string `json:"role"`
	// ReconciledSequence is the member's last block when the outbox was last proved complete.
	ReconciledSequence protocol.Sequence `json:"reconciled_sequence"`
	UnresolvedCount    int               `json:"unresolved_instructions"`
	// ClaimCount counts the times that this process took the paying session.
	ClaimCount int `json:"claims"`
}

// diagnosis holds what may keep a gateway from paying.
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

// GetStatus returns the current status.
func (e *Elector) GetStatus() Status {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status := Status{Role: RoleIdle, ReconciledSequence: protocol.Sequence(e.reconciled.LastSequence), ClaimCount: e.diagnosis.claimCount}
	switch current := e.payer.(type) {
	case *ownTerm:
		status.Role = RolePaying
		status.UnresolvedCount = current.GetUnresolvedCount()
	case *Peer:
		status.Role = RoleStandby
	default:
		if e.diagnosis.checkOutbox() != nil {
			status.Role = RoleReconciling
		}
	}
	return status
}

// HasCaughtUp reports whether the replicas have confirmed the outbox since Run began.
func (e *Elector) HasCaughtUp() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !e.caughtUpTime.IsZero()
}

// checkKey returns an error if the gateway's key is retired. The replicas then answer none of its queries.
func (e *Elector) checkKey() error {
	if err := e.config.Client.CheckKey(); err != nil {
		return fmt.Errorf("%w; put the member's current key into gateway.key: %w", ErrCannotSign, err)
	}
	return nil
}

// endTermWithoutKey ends the term of a retired key. An idle term sends no request that would fail, so it would keep
// answering the probes of standbys.
func (e *Elector) endTermWithoutKey() {
	own, isPaying := e.getCurrentPayer().(*ownTerm)
	if err := e.checkKey(); isPaying && err != nil {
		own.End(err)
	}
}

// checkPayer returns why a payment would wait now, or nil.
func (e *Elector) checkPayer() error {
	if err := e.checkKey(); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var err error
	switch current := e.payer.(type) {
	case nil:
		err = e.diagnosis.checkOutbox()
	case *ownTerm:
		err = current.CheckProgress()
	case *Peer:
		if !current.recordsRefusals {
			err = e.diagnosis.checkOutbox()
		} else if current.getLongestWait() > dispatch.StallThreshold {
			err = fmt.Errorf("the paying gateway at %s has made no progress for %v", current.url, dispatch.StallThreshold)
		}
	}
	if err == nil && e.diagnosis.pollFailure != nil {
		return fmt.Errorf("the gateway reaches too few replicas that can confirm the latest block: %w", e.diagnosis.pollFailure)
	}
	return err
}

func (e *Elector) describeMissingPayer() error { return cmp.Or(e.checkPayer(), errNoQuorum) }

func (e *Elector) reportHealth(ctx context.Context) {
	registry := e.config.Health
	cannotPay := registry.Register("gateway_cannot_pay", health.Critical, problemDelay)
	outboxFailed := registry.Register("gateway_outbox_failed", health.Critical, dispatch.StallThreshold)
	standbyBehind := registry.Register("gateway_standby_behind", health.Warning, problemDelay)
	contention := registry.Register("gateway_contention", health.Warning, 0)
	for wait.Sleep(ctx, healthInterval) == nil {
		e.endTermWithoutKey()
		e.mutex.Lock()
		current, opened := e.diagnosis, e.outbox
		_, isStandby := e.payer.(*Peer)
		e.mutex.Unlock()
		cause := e.checkPayer()
		if cause == nil && e.config.CheckTokenFiles != nil {
			cause = e.config.CheckTokenFiles()
		}
		cannotPay.Report(cause)
		reportIf(standbyBehind, isStandby, current.checkOutbox())
		reportIf(contention, time.Since(current.contentionTime) < contentionPeriod, current.contention)
		if opened != nil {
			failure := opened.GetFailure()
			outboxFailed.Report(failure)
			e.requestRepair(failure)
		}
	}
}

// requestRepair makes Run repair damage that the outbox has found in the background, before a call needs it.
func (e *Elector) requestRepair(failure error) {
	if !errors.Is(failure, outgoingindex.ErrUnusable) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if own, isPaying := e.payer.(*ownTerm); isPaying {
		own.End(failure)
	}
	wait.Notify(e.changes)
}

func reportIf(condition *health.Condition, applies bool, cause error) {
	if !applies {
		cause = nil
	}
	condition.Report(cause)
}

func (e *Elector) registerMetrics() {
	factory := promauto.With(e.config.Health.Metrics)
	for _, role := range []string{RoleIdle, RoleReconciling, RolePaying, RoleStandby} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "viewsync_gateway_role", Help: "1 for the current role of the gateway.", ConstLabels: prometheus.Labels{"role": role},
		}, func() float64 {
			if e.GetStatus().Role == role {
				return 1
			}
			return 0
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_unresolved_instructions", Help: "Accepted instructions that have no outcome yet.",
	}, func() float64 { return float64(e.GetStatus().UnresolvedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "viewsync_gateway_claims_total", Help: "Times that this gateway took its member's paying session.",
	}, func() float64 { return float64(e.GetStatus().ClaimCount) })
}
