// Package election decides which of a member's gateways pays, and connects the others to it.
//
// The ledger lets one session of a member pay. The gateway that holds it runs a dispatch.Term, once it has proved its
// outbox complete. Every other gateway is a standby: it keeps its own outbox up to date, forwards requests to the holder
// as an authenticated reverse proxy, and claims the session when it has a request and cannot reach the holder.
// See journal/gateway-failover.md.
package election

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// minProtocolVersion is the first under which this gateway pays.
const minProtocolVersion = protocol.Version4

// ErrCannotSign means that the gateway's key is retired.
var ErrCannotSign = errors.New("the gateway cannot sign")

var errPayerLacksRecords = errors.New("the paying gateway is of release v0.4.0, which records no refusals")

// Config connects an Elector to the cluster, to its outbox and to the member's other gateways.
type Config struct {
	Sealer dispatch.Sealer
	Opener dispatch.Opener
	Audit  *audit.Log
	// Client signs with the gateway key, which all gateways of a member share.
	Client *client.Client
	Reader *query.Reader
	// Directory holds the outbox of Identity.
	Directory string
	Identity  outgoingindex.Identity
	// MaxOpenFiles applies to the outbox.
	MaxOpenFiles  int
	OutboxOptions []outgoingindex.Option
	// FindSnapshot may be nil.
	FindSnapshot recordstore.SnapshotFinder
	// Revocations is exchanged with the member's other gateways in probes, and through records in the outbox.
	Revocations RevocationSet
	// ListValidHashes returns, in the encoding of Revocations, the hashes whose revocation would end a token of this gateway.
	ListValidHashes func() []byte
	// CheckTokenFiles, unless it is nil, returns an error while requests wait for the check of their tokens.
	CheckTokenFiles func() error
	// LoadNextKey loads the successor of the gateway key, if its file exists.
	LoadNextKey func() error
	// Predecessors finds the payments of the former members whose accounts the member owns.
	Predecessors *incomingindex.Predecessors
	// EarlyLiquidity checks every funding and defunding.
	EarlyLiquidity *dispatch.EarlyLiquidityIndex
	// UncleanLiquidity checks the fundings and defundings that a standby of v0.4.0 forwards.
	UncleanLiquidity *dispatch.UncleanLiquidityIndex
	// DayLength is the usual length of a business day.
	DayLength time.Duration
	// URL is where other gateways reach this one.
	URL    string
	Health *health.Registry
	Logger *slog.Logger
}

// Elector is safe for concurrent use. It does nothing unless Run is running.
type Elector struct {
	config  Config
	secrets *peerSecrets
	// changes wakes Run, because a request needs a payer or the ledger may have changed.
	changes chan struct{}
	// hasUnrecordedRevocations is set by a term that has ended before it had recorded all of Config.Revocations.
	hasUnrecordedRevocations atomic.Bool
	// outboxOpened is closed once outbox is set.
	outboxOpened chan struct{}
	// discoveryEnded ends WaitForRevocations. endDiscovery closes it, and may be called repeatedly.
	discoveryEnded chan struct{}
	endDiscovery   func()
	// firstRevocationCheck also ends WaitForRevocations. endFirstRevocationCheck closes it, and may be called repeatedly.
	firstRevocationCheck    chan struct{}
	endFirstRevocationCheck func()
	// revocationCheck is nil before the first successful poll.
	revocationCheck atomic.Pointer[revocationCheck]
	// reconcileWait runs from the start of a reconciliation until one has succeeded.
	reconcileWait wait.Stopwatch
	reads         *dispatch.ReadMonitor

	mutex sync.Mutex
	// outbox is nil until Run has opened it. Run assigns reconciler before, and never afterwards.
	outbox     *outgoingindex.Outbox
	reconciler *reconcile.Reconciler
	// payer is nil while requests must wait. payerChanged is closed and replaced at each assignment.
	payer        payer
	payerChanged chan struct{}
	// isPayerNeeded means that requestPayer has found no payer since there last was one.
	isPayerNeeded bool
	// term is set from before this gateway's claim until the end of its term.
	term *ownTerm
	// reconciled is the state of the paying session against which the outbox was last proved complete.
	reconciled payment.Result
	// caughtUpTime is when a reconciliation or a poll last found the outbox complete.
	caughtUpTime time.Time
	diagnosis    diagnosis
	// standbyProbeTime is that of the latest probe with caughtUpHeader.
	standbyProbeTime time.Time
	// stallTakeoverTime is when this gateway last abandoned a stalled payer, after progressTimeout.
	stallTakeoverTime time.Time
	progressTimeout   time.Duration
}

// payer is the member's paying session: an *ownTerm or a *Peer.
type payer interface {
	GetLifetime() context.Context
}

// ownTerm is a term of this gateway.
type ownTerm struct {
	*dispatch.Term
	// credential is announcement.credential.
	credential string
	deferred   deferredRequests
}

// New returns an elector and registers its metrics.
func New(config Config) *Elector {
	e := &Elector{
		config:         config,
		secrets:        newPeerSecrets(config.Client.GetPrivateKey),
		changes:        make(chan struct{}, 1),
		outboxOpened:   make(chan struct{}),
		discoveryEnded: make(chan struct{}),
		reads:          dispatch.NewReadMonitor(config.Opener),
		payerChanged:   make(chan struct{}),
	}
	e.reads.GenesisVersion = config.Client.GetEpochs().GetCommittee(0).Version
	e.endDiscovery = sync.OnceFunc(func() { close(e.discoveryEnded) })
	e.firstRevocationCheck = make(chan struct{})
	e.endFirstRevocationCheck = sync.OnceFunc(func() { close(e.firstRevocationCheck) })
	e.registerMetrics()
	return e
}

func (e *Elector) getVersion() protocol.Version { return e.config.Client.GetEpochs().Latest().Version }

func (e *Elector) updateState(update func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	update()
}

// replacePayer makes next the payer if previous still is. Either may be nil.
func (e *Elector) replacePayer(previous, next payer) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.payer != previous {
		return
	}
	close(e.payerChanged)
	e.payerChanged = make(chan struct{})
	e.payer = next
	e.isPayerNeeded = false
}

// requestPayer returns the payer. If that is nil, Run finds one or claims the paying session.
func (e *Elector) requestPayer() (current payer, changed <-chan struct{}) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.payer == nil && !e.isPayerNeeded {
		e.isPayerNeeded = true
		wait.Notify(e.changes)
	}
	return e.payer, e.payerChanged
}

func (e *Elector) getCurrentPayer() payer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.payer
}

// Route leads a request to the paying session. At most one of Term and Peer is set.
type Route struct {
	// Term is set if this gateway pays.
	Term *dispatch.Term
	// Peer is set if the request must be forwarded.
	Peer *Peer
}

func newRoute(current payer) (route Route) {
	if current == nil || current.GetLifetime().Err() != nil {
		return route
	}
	switch current := current.(type) {
	case *ownTerm:
		route.Term = current.Term
	case *Peer:
		if current.recordsRefusals {
			route.Peer = current
		}
	}
	return route
}

// GetRoute returns the route without waiting. It has neither a term nor a peer while no usable payer is known.
func (e *Elector) GetRoute() Route { return newRoute(e.getCurrentPayer()) }

// WaitForRoute returns a route with a term or a peer. If there is none, this gateway claims the paying session.
func (e *Elector) WaitForRoute(ctx context.Context) (Route, error) {
	for {
		current, changed := e.requestPayer()
		route := newRoute(current)
		if route.Term != nil || route.Peer != nil {
			return route, nil
		}
		if peer, isPeer := current.(*Peer); isPeer && peer.lifetime.Err() == nil {
			// The takeover ends the probes, so the peer's revocations must have arrived.
			if err := e.WaitForRevocations(ctx); err != nil {
				return Route{}, err
			}
			e.replacePeer(peer, errPayerLacksRecords)
		}
		if err := e.checkKey(); err != nil {
			return Route{}, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Route{}, e.describeMissingPayer()
		}
	}
}

// CheckGeneration returns dispatch.ErrTermEnded, once own has ended, if another gateway has claimed the paying session.
// It reads with another session, because a pending payment may block that of own.
func (e *Elector) CheckGeneration(ctx context.Context, own *dispatch.Term) error {
	for own.GetLifetime().Err() == nil {
		reply, err := e.config.Client.Submit(ctx, payment.AppendReadPayer(nil))
		if err != nil {
			return fmt.Errorf("too few replicas have replied: %w", err)
		}
		current, err := payment.DecodeResult(reply.Results[0])
		if err != nil || current.Generation == own.GetGeneration() {
			return err
		}
		// The difference may also be a renewal of the claim of own, whose reply has not arrived.
		wait.Notify(e.changes)
		_ = wait.Sleep(ctx, dispatch.PendingPollInterval) // The next read checks ctx.
	}
	return dispatch.ErrTermEnded
}
