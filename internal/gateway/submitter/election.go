package submitter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// pollInterval bounds how far a standby's outbox lags, and so what it must read when it takes over.
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// The delay between sessions doubles while they keep failing early. It is random, so that two
	// gateways that cannot reach each other both make progress.
	minRestartDelay = 20 * time.Millisecond
	maxRestartDelay = time.Second
)

var errNoQuorum = errors.New("too few replicas have replied, so the gateway cannot start reconciling its outbox")

// Run serves until ctx ends, then closes the outbox.
func (s *Submitter) Run(ctx context.Context) error {
	e := &elector{Submitter: s, stopProbes: func() {}}
	defer time.AfterFunc(DiscoveryTimeout, s.endDiscovery).Stop()
	e.goroutines.Go(func() { s.pollLedger(ctx) })
	e.goroutines.Go(func() { s.reportHealth(ctx) })
	e.goroutines.Go(func() { s.announceRevocations(ctx) })
	for delay := minRestartDelay; ctx.Err() == nil; delay = min(2*delay, maxRestartDelay) {
		startTime := time.Now()
		if err := e.runSession(ctx); ctx.Err() == nil {
			e.handleFailure(err)
		}
		if time.Since(startTime) > maxRestartDelay {
			delay = minRestartDelay
		}
		_ = wait.Sleep(ctx, delay/2+rand.N(delay/2)) // The loop checks ctx.
		sendIfEmpty(s.changes, struct{}{})
	}
	if e.goroutines.Wait(); s.outbox == nil {
		return nil
	}
	return s.outbox.Close()
}

// pollLedger wakes Run when one of f+1 replicas claims that the outbox is behind. A payment needs as many, and they
// cannot all be faulty. The query is not ordered, so an idle gateway adds no block, and not trusted, so a wrong answer
// costs only time.
func (s *Submitter) pollLedger(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		answers, err := s.config.Reader.CollectApplicationAnswers(pollContext, payment.AppendReadPayer(nil))
		cancel()
		s.updateState(func() {
			s.diagnosis.pollFailure = err
			isBehind := slices.ContainsFunc(answers, func(answer []byte) bool {
				hint, _ := payment.DecodeResult(answer) // A malformed answer is zero, which is never newer.
				return s.isNewer(&hint)
			})
			if isBehind {
				sendIfEmpty(s.changes, struct{}{})
			} else if err == nil {
				s.caughtUpTime = time.Now()
				s.endDiscovery()
			}
		})
	}
}

func (s *Submitter) isNewer(hint *payment.Result) bool {
	if own, isPaying := s.payer.(*term); isPaying {
		return hint.Generation > own.generation.Load() || hint.Cutoff > payment.Date(own.cutoff.Load())
	}
	return hint.LastSequence > s.reconciled.LastSequence || hint.PaymentCount > 0 && hint.Cutoff > s.reconciled.Cutoff
}

// elector decides whether this gateway is a standby or pays. Only the goroutine of Run uses it.
type elector struct {
	*Submitter
	goroutines sync.WaitGroup
	// peer is the latest paying session of another gateway, or of an earlier run of this one.
	peer *peer
	// stopProbes ends watchUnreachablePeer for peer.
	stopProbes context.CancelFunc
	// supersededTime is when another gateway last ended a term of this one, unless a peer has answered since.
	supersededTime time.Time
}

func (e *elector) handleFailure(err error) {
	if errors.Is(err, reconcile.ErrRestored) {
		return
	}
	if errors.Is(err, errSuperseded) {
		e.config.Logger.Info("gateway stopped paying", "reason", err)
		e.supersededTime = time.Now()
		return
	}
	var isFirst bool
	e.updateState(func() { isFirst, e.diagnosis.failure = e.diagnosis.failure == nil, err })
	if isFirst {
		e.config.Logger.Warn("gateway session ended", "error", err)
	}
}

func (e *elector) reportDelay(cause error) { e.updateState(func() { e.diagnosis.delay = cause }) }

func (e *elector) openOutbox(ctx context.Context) error {
	e.reportDelay(errors.New("the gateway is opening its outbox"))
	defer e.reportDelay(nil)
	opened, err := outgoingindex.Open(ctx, e.config.Directory, e.config.Identity, e.config.MaxOpenFiles, e.config.Logger, e.config.OutboxOptions...)
	if err != nil {
		return err
	}
	e.reconciler = &reconcile.Reconciler{
		Outbox: opened, GetKey: e.config.Client.GetPrivateKey, Directory: e.config.Directory, Identity: e.config.Identity, Reader: e.config.Reader, Logger: e.config.Logger,
		FindSnapshot: e.config.FindSnapshot,
		ReportDelay:  func(cause error) { e.reportDelay(fmt.Errorf("the gateway is reconciling its outbox: %w", cause)) },
	}
	e.updateState(func() { e.outbox = opened })
	close(e.outboxOpened)
	return nil
}

// runSession is a standby until a call finds no payer, and then the payer. It always returns an error.
func (e *elector) runSession(ctx context.Context) error {
	if e.outbox == nil {
		if err := e.openOutbox(ctx); err != nil {
			return err
		}
	}
	if err := e.waitForChange(ctx); err != nil {
		return err
	}
	e.reportDelay(errNoQuorum)
	session, err := e.config.Client.OpenSession(ctx, client.SessionOptions{QueueSize: sessionQueueSize, CloseOnRotation: true})
	if err != nil {
		return err
	}
	defer session.Close()
	for {
		state, err := e.readState(ctx, session)
		if err != nil {
			return err
		}
		e.findPeer(ctx, state)
		if err := e.reconcileAsStandby(ctx, session, state); err != nil {
			return err
		}
		if e.needsPayer() {
			err = e.runTerm(ctx, session, state.Payer.Generation)
		} else {
			err = e.waitForChange(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (e *elector) waitForChange(ctx context.Context) error {
	select {
	case <-e.changes:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *elector) readState(ctx context.Context, session *client.Session, prefix ...[]byte) (*reconcile.State, error) {
	// The read covers every change that has been signalled.
	select {
	case <-e.changes:
	default:
	}
	e.reportDelay(errNoQuorum)
	return e.reconciler.ReadState(ctx, session, e.reconciled, prefix...)
}

func (e *elector) reconcileOutbox(ctx context.Context, state *reconcile.State) error {
	e.reconcileWait.start()
	err := e.reconciler.Reconcile(ctx, state)
	if err == nil {
		e.reconcileWait.stop()
		e.updateState(func() {
			e.reconciled, e.caughtUpTime, e.diagnosis.delay, e.diagnosis.failure = state.Payer, time.Now(), nil, nil
		})
	}
	return err
}

// reconcileAsStandby keeps looking for a payer while calls need one, because missing history can delay
// the reconciliation without bound.
func (e *elector) reconcileAsStandby(ctx context.Context, session *client.Session, state *reconcile.State) error {
	result := make(chan error)
	go func() { result <- e.reconcileOutbox(ctx, state) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(failureLifetime):
		}
		if !e.needsPayer() {
			continue
		}
		// A failed session fails again at its next use, which reports it.
		if latest, err := e.reconciler.ReadState(ctx, session, state.Payer); err == nil {
			e.findPeer(ctx, latest)
		}
	}
}

func (s *Submitter) needsPayer() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isPayerNeeded
}

// runTerm claims the paying session and pays until that fails. It returns nil if another gateway
// claimed generation first.
func (e *elector) runTerm(ctx context.Context, session *client.Session, generation uint64) error {
	announcement := e.secrets.sealAnnouncement(e.config.URL)
	own := newTerm(ctx, e.secrets.authenticate(announcement), e.outbox, e.reads)
	own.minDayLength = e.config.DayLength * 5 / 6
	e.updateState(func() { e.term = own })
	defer e.updateState(func() { e.term = nil })
	defer own.end(nil)
	state, err := e.readState(ctx, session, payment.AppendClaim(nil, generation, announcement))
	if err != nil || !state.Payer.IsPayingSession {
		return err
	}
	e.recordClaim()
	if err := e.reconcileOutbox(ctx, state); err != nil {
		return err
	}
	e.config.Logger.Info("gateway is paying", "generation", state.Payer.Generation)
	own.setCutoff(state.Payer.Cutoff)
	own.queue.openedDay.Store(uint32(state.Payer.Today))
	own.generation.Store(state.Payer.Generation)
	close(own.ready)
	e.goroutines.Go(func() { e.keepClaimReadable(own, *state, announcement) })
	e.replacePayer(nil, own)
	defer e.replacePayer(own, nil)
	return (&dispatcher{term: own, session: session, changes: e.changes}).run()
}

func (e *elector) recordClaim() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.diagnosis.claimCount++
	if time.Since(e.supersededTime) < contentionPeriod {
		e.diagnosis.contentionTime = time.Now()
		e.diagnosis.contention = fmt.Errorf("two gateways of the member take the paying session from each other; check gateway.advertise_address: %w",
			context.Cause(e.peer.lifetime))
	}
}
