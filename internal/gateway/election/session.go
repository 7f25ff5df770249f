package election

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// pollInterval bounds how far a standby's outbox lags, and so what it must read when it takes over.
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// participantPollInterval follows a poll without news, unless the gateway is a standby. Thousands of participants poll each voter.
	participantPollInterval = 2 * time.Second
	// The delay between sessions doubles while they keep failing early. It is random, so that two
	// gateways that cannot reach each other both make progress.
	minRestartDelay = 20 * time.Millisecond
	maxRestartDelay = time.Second
)

var errNoQuorum = errors.New("too few replicas have replied, so the gateway cannot start reconciling its outbox")

// Run serves until ctx ends, then closes the outbox.
func (e *Elector) Run(ctx context.Context) error {
	return (&candidate{Elector: e, stopProbes: func() {}}).run(ctx)
}

func (c *candidate) run(ctx context.Context) error {
	defer time.AfterFunc(DiscoveryTimeout, c.endDiscovery).Stop()
	defer time.AfterFunc(DiscoveryTimeout, c.endFirstRevocationCheck).Stop()
	c.goroutines.Go(func() { c.pollLedger(ctx) })
	c.goroutines.Go(func() { c.reportHealth(ctx) })
	c.goroutines.Go(func() { c.announceRevocations(ctx) })
	c.goroutines.Go(func() { c.followRecordedRevocations(ctx) })
	for delay := minRestartDelay; ctx.Err() == nil; delay = min(2*delay, maxRestartDelay) {
		startTime := time.Now()
		if err := c.runSession(ctx); ctx.Err() == nil {
			c.handleFailure(err)
		}
		if time.Since(startTime) > maxRestartDelay {
			delay = minRestartDelay
		}
		_ = wait.Sleep(ctx, delay/2+rand.N(delay/2)) // The loop checks ctx.
		wait.Notify(c.changes)
	}
	c.goroutines.Wait()
	if c.outbox == nil {
		return nil
	}
	return c.outbox.Close()
}

// pollLedger wakes Run when one of f+1 replicas claims that the outbox is behind. A payment needs as many, and they
// cannot all be faulty. The query is not ordered, so an idle gateway adds no block, and not trusted, so a wrong answer
// costs only time.
func (e *Elector) pollLedger(ctx context.Context) {
	for delay := pollInterval; ctx.Err() == nil; _ = wait.Sleep(ctx, delay) {
		delay = pollInterval
		pollTime := time.Now()
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		answers, err := e.config.Reader.CollectApplicationAnswers(pollContext, payment.AppendReadPayer(nil))
		var isBehind bool
		e.updateState(func() {
			e.diagnosis.pollFailure = err
			isBehind = slices.ContainsFunc(answers, func(answer []byte) bool {
				hint, _ := payment.DecodeResult(answer) // A malformed answer is zero, which is never newer.
				return e.isNewer(&hint)
			})
			if isBehind {
				wait.Notify(e.changes)
			} else if err == nil {
				e.caughtUpTime = time.Now()
				e.endDiscovery()
				if _, isStandby := e.payer.(*Peer); !isStandby && e.config.Reader.IsParticipant() {
					delay = participantPollInterval
				}
			}
		})
		if err == nil {
			e.checkLedgerRevocations(pollContext, pollTime, isBehind)
		}
		cancel()
	}
}

func (e *Elector) isNewer(hint *payment.Result) bool {
	if own, isPaying := e.payer.(*ownTerm); isPaying {
		return hint.Generation > own.GetGeneration() || dispatch.GetLedgerCutoff(hint) > own.GetCutoff()
	}
	return hint.LastSequence > e.reconciled.LastSequence || hint.PaymentCount > 0 && hint.Cutoff > e.reconciled.Cutoff
}

// candidate decides whether this gateway is a standby or pays. Only the goroutine of Run uses it.
type candidate struct {
	*Elector
	goroutines sync.WaitGroup
	// peer is the latest paying session of another gateway, or of an earlier run of this one.
	peer *Peer
	// stopProbes ends watchUnreachablePeer for peer.
	stopProbes context.CancelFunc
	// supersededTime is when another gateway last ended a term of this one, unless a peer has answered since.
	supersededTime time.Time
	// ownGeneration is that of the last claim of this gateway's latest term.
	ownGeneration uint64
}

func (c *candidate) handleFailure(err error) {
	if errors.Is(err, reconcile.ErrRestored) {
		return
	}
	if errors.Is(err, dispatch.ErrMisaddressed) {
		c.config.Logger.Info("gateway claims the paying session again", "reason", err)
		return
	}
	if errors.Is(err, dispatch.ErrSuperseded) {
		c.config.Logger.Info("gateway stopped paying", "reason", err)
		c.supersededTime = time.Now()
		return
	}
	var isFirst bool
	c.updateState(func() { isFirst, c.diagnosis.failure = c.diagnosis.failure == nil, err })
	if isFirst {
		c.config.Logger.Warn("gateway session ended", "error", err)
	}
}

func (c *candidate) reportDelay(cause error) { c.updateState(func() { c.diagnosis.delay = cause }) }

func (c *candidate) openOutbox(ctx context.Context) error {
	c.reportDelay(errors.New("the gateway is opening its outbox"))
	defer c.reportDelay(nil)
	opened, err := outgoingindex.Open(ctx, c.config.Directory, c.config.Identity, c.config.MaxOpenFiles, c.config.Logger, c.config.OutboxOptions...)
	if err != nil {
		return err
	}
	c.reconciler = &reconcile.Reconciler{
		Outbox: opened, GetKey: c.config.Client.GetPrivateKey, Directory: c.config.Directory, Identity: c.config.Identity, Reader: c.config.Reader, Logger: c.config.Logger,
		FindSnapshot: c.config.FindSnapshot,
		ReportDelay:  func(cause error) { c.reportDelay(fmt.Errorf("the gateway is reconciling its outbox: %w", cause)) },
	}
	c.updateState(func() { c.outbox = opened })
	close(c.outboxOpened)
	return nil
}

// runSession is a standby until a call finds no payer, and then the payer. It always returns an error.
func (c *candidate) runSession(ctx context.Context) error {
	if c.outbox == nil {
		if err := c.openOutbox(ctx); err != nil {
			return err
		}
	}
	if err := c.waitForChange(ctx); err != nil {
		return err
	}
	c.reportDelay(errNoQuorum)
	session, err := c.config.Client.OpenSession(ctx, client.SessionOptions{QueueSize: dispatch.SessionQueueSize, CloseOnRotation: true})
	if err != nil {
		return err
	}
	defer session.Close()
	for {
		state, err := c.readState(ctx, session)
		if err != nil {
			return err
		}
		c.findPeer(ctx, state)
		if err := c.reconcileAsStandby(ctx, session, state); err != nil {
			return err
		}
		if c.needsPayer() {
			err = c.runTerm(ctx, session, state)
		} else {
			err = c.waitForChange(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (c *candidate) waitForChange(ctx context.Context) error {
	select {
	case <-c.changes:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *candidate) readState(ctx context.Context, session *client.Session, prefix ...[]byte) (*reconcile.State, error) {
	// The read covers every change that has been signalled.
	select {
	case <-c.changes:
	default:
	}
	c.reportDelay(errNoQuorum)
	return c.reconciler.ReadState(ctx, session, c.reconciled, prefix...)
}

func (c *candidate) reconcileOutbox(ctx context.Context, state *reconcile.State) error {
	c.reconcileWait.Start()
	err := c.reconciler.Reconcile(ctx, state)
	if err == nil {
		c.reconcileWait.Stop()
		c.updateState(func() {
			c.reconciled, c.caughtUpTime, c.diagnosis.delay, c.diagnosis.failure = state.Payer, time.Now(), nil, nil
		})
	}
	return err
}

// reconcileAsStandby keeps looking for a payer while calls need one, because missing history can delay
// the reconciliation without bound.
func (c *candidate) reconcileAsStandby(ctx context.Context, session *client.Session, state *reconcile.State) error {
	result := make(chan error)
	go func() { result <- c.reconcileOutbox(ctx, state) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(failureLifetime):
		}
		if !c.needsPayer() {
			continue
		}
		// A failed session fails again at its next use, which reports it.
		if latest, err := c.reconciler.ReadState(ctx, session, state.Payer); err == nil {
			c.findPeer(ctx, latest)
		}
	}
}

func (e *Elector) needsPayer() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isPayerNeeded
}

// waitForVersion returns once the cluster has reached minProtocolVersion.
func (c *candidate) waitForVersion(ctx context.Context) error {
	for c.getVersion() < minProtocolVersion {
		// The client may not have learned of the latest epoch yet.
		reply, err := c.config.Client.Submit(ctx, payment.AppendReadVersion(nil))
		if err != nil {
			return err
		}
		version, err := payment.DecodeResult(reply.Results[0])
		if err != nil || version.Generation >= uint64(minProtocolVersion) {
			return err
		}
		c.reportDelay(fmt.Errorf("the cluster runs protocol version %d, and this gateway pays from version %d on; finish upgrading the replicas",
			c.getVersion(), minProtocolVersion))
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// inheritFloor returns the floor for the claim that directly follows the one in state. With it, the fencing tokens of
// earlier payers stay valid. Gateways that cannot reach each other would otherwise refuse each other's tokens for ever.
func (c *candidate) inheritFloor(state *reconcile.State) dispatch.Floor {
	if state.Payer.Generation == 0 {
		return dispatch.Floor{Cutoff: state.Payer.Cutoff}
	}
	if c.peer.generation != state.Payer.Generation || !c.peer.recordsRefusals {
		return dispatch.UnknownFloor
	}
	return c.peer.floor.Advance(state.Payer.Cutoff, state.Sequence)
}

// runTerm claims the paying session and pays until that fails. It returns nil if another gateway
// has claimed it since previous.
func (c *candidate) runTerm(ctx context.Context, session *client.Session, previous *reconcile.State) error {
	if err := c.waitForVersion(ctx); err != nil {
		return err
	}
	// A gateway that cannot write its audit log leaves the paying session to another.
	if err := c.config.Audit.WriteEntries(ctx, audit.Entry{Action: audit.ActionClaim}); err != nil {
		return err
	}
	floor := c.inheritFloor(previous)
	sealed := c.secrets.sealAnnouncement(formatAnnouncement(c.config.URL, floor))
	own := &ownTerm{
		Term: dispatch.NewTerm(ctx, dispatch.Config{
			Outbox: c.outbox, Reads: c.reads, Sealer: c.config.Sealer, Audit: c.config.Audit, DayLength: c.config.DayLength, GetVersion: c.getVersion,
			Predecessors: c.config.Predecessors, EarlyLiquidity: c.config.EarlyLiquidity,
			LastEarlySequence: c.config.Client.GetEpochs().FindLastSequenceBefore(protocol.Version5),
			MayHaveMisreadIDs: iso20022.MayHaveMisreadIDs(c.config.Client.GetEpochs().GetCommittee(0).Version),
		}),
		credential: c.secrets.authenticate(sealed),
	}
	c.updateState(func() { c.term = own })
	defer c.updateState(func() { c.term = nil })
	defer own.End(nil)
	state, err := c.readState(ctx, session, payment.AppendClaim(nil, previous.Payer.Generation, sealed))
	if err != nil || !state.Payer.IsPayingSession {
		return err
	}
	c.recordClaim(previous.Payer.Generation)
	if err := c.reconcileOutbox(ctx, state); err != nil {
		return err
	}
	if state.HasPredecessor {
		if _, _, err := c.config.Predecessors.OrderRead(ctx, c.config.Client, payment.AppendReadVersion(nil)); err != nil {
			return err
		}
	}
	if err := c.learnRevocations(ctx, c.outbox, c.config.ListValidHashes()); err != nil {
		return err
	}
	c.config.Logger.Info("gateway is paying", "generation", state.Payer.Generation)
	own.Start(state, floor)
	defer func() { c.ownGeneration = own.GetGeneration() }()
	c.goroutines.Go(func() { c.keepClaimReadable(own, *state, sealed) })
	c.goroutines.Go(func() { c.keepRevocationsRecorded(own) })
	c.goroutines.Go(func() { c.endTermIfDisconnected(own) })
	c.replacePayer(nil, own)
	defer c.replacePayer(own, nil)
	return own.Run(session, c.changes)
}

// recordClaim follows a claim that has replaced previousGeneration. If that is the gateway's own, the ledger has stopped
// the session, as after a reassignment, and no other gateway has claimed it.
func (c *candidate) recordClaim(previousGeneration uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.diagnosis.claimCount++
	if previousGeneration != c.ownGeneration && time.Since(c.supersededTime) < contentionPeriod {
		c.diagnosis.contentionTime = time.Now()
		c.diagnosis.contention = fmt.Errorf("two gateways of the member take the paying session from each other; check gateway.advertise_address: %w",
			context.Cause(c.peer.lifetime))
	}
}
