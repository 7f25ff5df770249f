// Package submitter executes a member's payments in submission order, and each payment ID and UETR once.
//
// The ledger lets one session of a member pay. The gateway that holds it signs a payment only if its
// outbox has no record of the payment's identifiers, and only after it has proved the outbox complete.
// Every other gateway of the member is a standby: it keeps its own outbox up to date, forwards calls to
// the holder, and claims the session when it has a call and cannot reach the holder.
// See journal/gateway-failover.md.
package submitter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// ErrCannotSign means that the gateway's key is retired, and that no instruction of the call was accepted.
var ErrCannotSign = errors.New("the gateway cannot sign")

// ErrCallerRevoked means that Origin.CheckCaller has failed, and that no instruction of the call was accepted.
var ErrCallerRevoked = errors.New("nothing was sent")

// errCallerUnconfirmed replaces ErrCallerRevoked after an attempt that may have executed.
var errCallerUnconfirmed = errors.New("the caller's token has ended or could not be checked")

// Config connects a Submitter to the cluster, to its outbox and to the member's other gateways.
type Config struct {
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
	// Revocations, unless it is nil, is exchanged with the member's other gateways in probes.
	Revocations RevocationSet
	// CheckTokenFiles, unless it is nil, returns an error while calls wait for the check of their tokens.
	CheckTokenFiles func() error
	// DayLength is the usual length of a business day.
	DayLength time.Duration
	// URL is where other gateways reach ServeForwarded.
	URL    string
	Health *health.Registry
	Logger *slog.Logger
}

// Submitter is safe for concurrent use. It does nothing unless Run is running.
type Submitter struct {
	config  Config
	secrets *peerSecrets
	// changes wakes Run, because a call needs a payer or the ledger may have changed.
	changes chan struct{}
	// outboxOpened is closed once outbox is set.
	outboxOpened chan struct{}
	// discoveryEnded ends WaitForRevocations. endDiscovery closes it, and may be called repeatedly.
	discoveryEnded chan struct{}
	endDiscovery   func()
	// reconcileWait runs from the start of a reconciliation until one has succeeded.
	reconcileWait stopwatch
	reads         *readMonitor

	mutex sync.Mutex
	// outbox is nil until Run has opened it. Run assigns reconciler before, and never afterwards.
	outbox     *outgoingindex.Outbox
	reconciler *reconcile.Reconciler
	// payer is nil while calls must wait. payerChanged is closed and replaced at each assignment.
	payer        payer
	payerChanged chan struct{}
	// isPayerNeeded means that requestPayer has found no payer since there last was one.
	isPayerNeeded bool
	// term is set from before this gateway's claim until the end of its term.
	term *term
	// reconciled is the state of the paying session against which the outbox was last proved complete.
	reconciled payment.Result
	// caughtUpTime is when a reconciliation or a poll last found the outbox complete.
	caughtUpTime time.Time
	diagnosis    diagnosis
	// standbyProbeTime is that of the latest probe with caughtUpHeader.
	standbyProbeTime time.Time
	// latestDay is the latest business day that pinBusinessDay has read.
	latestDay payment.Date
	// stallTakeoverTime is when this gateway last abandoned a stalled payer, after progressTimeout.
	stallTakeoverTime time.Time
	progressTimeout   time.Duration
	// deferredTermIDs holds the terms for which DeferToTokenIssuer has refused a call.
	deferredTermIDs map[uint64]bool
}

// New returns a submitter and registers its health conditions and metrics.
func New(config Config) *Submitter {
	s := &Submitter{config: config, secrets: newPeerSecrets(config.Client.GetPrivateKey), changes: make(chan struct{}, 1), outboxOpened: make(chan struct{}), payerChanged: make(chan struct{})}
	s.reads, s.deferredTermIDs = newReadMonitor(), map[uint64]bool{}
	s.discoveryEnded = make(chan struct{})
	s.endDiscovery = sync.OnceFunc(func() { close(s.discoveryEnded) })
	s.registerMetrics()
	return s
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func sendIfEmpty[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

func (s *Submitter) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}

// replacePayer makes next the payer if previous still is. Either may be nil.
func (s *Submitter) replacePayer(previous, next payer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.payer == previous {
		close(s.payerChanged)
		s.payer, s.payerChanged, s.isPayerNeeded = next, make(chan struct{}), false
	}
}

// requestPayer returns the payer. If that is nil, Run finds one or claims the paying session.
func (s *Submitter) requestPayer() (current payer, changed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.payer == nil && !s.isPayerNeeded {
		s.isPayerNeeded = true
		sendIfEmpty(s.changes, struct{}{})
	}
	return s.payer, s.payerChanged
}

// callPayer repeats call until a payer has not ended during it.
func (s *Submitter) callPayer(ctx context.Context, call func(payer) error) error {
	for wasInterrupted := false; ; {
		current, changed := s.requestPayer()
		if current != nil {
			err := call(current)
			if wasInterrupted && errors.Is(err, ErrOverloaded) {
				// ErrOverloaded would promise that the first attempt had no effect either.
				return fmt.Errorf("%w, and the next one is overloaded", errPayerEnded)
			}
			if wasInterrupted && errors.Is(err, ErrCallerRevoked) {
				return fmt.Errorf("%w, and %w", errPayerEnded, errCallerUnconfirmed)
			}
			if wasInterrupted && markInterrupted(err) {
				return err
			}
			if wasInterrupted = errors.Is(err, errPayerEnded); !wasInterrupted {
				return err
			}
		}
		if err := s.config.Client.CheckKey(); err != nil && wasInterrupted {
			return fmt.Errorf("%w: %w", errPayerEnded, err)
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrCannotSign, err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return s.describeMissingPayer()
		}
	}
}

// Submit executes encoded instructions in order and returns their outcomes. After any error but
// ErrOverloaded, ErrCannotSign, ErrCallerRevoked and a FencedError that says otherwise, the outcomes are unknown. See WithOrigin.
func (s *Submitter) Submit(ctx context.Context, encoded [][]byte) ([]Outcome, error) {
	instructions, outcomes := decodeInstructions(encoded), make([]Outcome, len(encoded))
	ctx = WithOrigin(ctx, getOrigin(ctx))
	records := s.findAsStandby(ctx, instructions)
	if cmp.Or(records...) != nil {
		if err := s.ConfirmCaller(ctx); err != nil {
			return nil, err
		}
	}
	for index, record := range records {
		// Only the payer can tell whether the identifier of another payment has expired.
		if record != nil && payment.HasSameContent(record.Instruction, encoded[index]) {
			outcomes[index] = Outcome{State: StateRepeated, Record: record}
		}
	}
	if err := s.pinBusinessDay(ctx, instructions, records, outcomes); err != nil {
		return nil, err
	}
	return outcomes, completeOutcomes(ctx, outcomes, instructions, s.submitToPayer)
}

func (s *Submitter) submitToPayer(ctx context.Context, instructions []*instruction) (outcomes []Outcome, _ error) {
	err := s.callPayer(ctx, func(current payer) (err error) {
		if err := checkCaller(ctx); err != nil {
			return err
		}
		outcomes, err = current.submitInstructions(ctx, instructions)
		// The next payer refuses a token of this one, but would accept a call without a token.
		if errors.Is(err, errPayerEnded) && getOrigin(ctx).Token == nil && slices.ContainsFunc(instructions, func(sent *instruction) bool { return sent.isUnsequencedStatus }) {
			return errors.New("the paying session has ended during a status change, whose repeat could undo a later one")
		}
		return err
	})
	return outcomes, err
}

// completeOutcomes submits the instructions whose outcome is StateAbsent, and stores their outcomes.
func completeOutcomes(ctx context.Context, outcomes []Outcome, instructions []*instruction, submit func(context.Context, []*instruction) ([]Outcome, error)) error {
	var indexes []int
	var rest []*instruction
	for index := range outcomes {
		if outcomes[index].State == StateAbsent {
			indexes, rest = append(indexes, index), append(rest, instructions[index])
		}
	}
	if len(rest) == 0 {
		return nil
	}
	answers, err := submit(ctx, rest)
	for offset, answer := range answers {
		outcomes[indexes[offset]] = answer
	}
	return err
}

// findAsStandby returns what a trusted outbox holds, even if incomplete, so that known outcomes need no
// payer. It returns nothing if this gateway is the payer, which reads the outbox itself.
func (s *Submitter) findAsStandby(ctx context.Context, instructions []*instruction) []*outgoingindex.Record {
	select {
	case <-s.outboxOpened:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	opened := s.outbox
	_, isPaying := s.payer.(*term)
	_, isForwarding := s.payer.(*peer)
	s.mutex.Unlock()
	if opened == nil || isPaying || !opened.IsTrusted() {
		return nil
	}
	// The payer knows the same records, so a stalled disk of a standby stops no call.
	if isForwarding {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, stallThreshold-s.reads.getLongestWait())
		defer cancel()
	}
	records, err := s.reads.findRecordsWithContext(ctx, opened, instructions)
	if err != nil && !errors.Is(err, errReadUnfinished) {
		sendIfEmpty(s.changes, struct{}{}) // Run meets the same error, and repairs or reports it.
	}
	return records
}

// Lookup returns StateRepeated with the record of the payment that holds identifier, StatePending or StateAbsent.
// If isFencing is set, no earlier call executes a payment that it reports absent.
func (s *Submitter) Lookup(ctx context.Context, identifier Identifier, isFencing bool) (Outcome, error) {
	identifiers := []Identifier{identifier}
	known := cmp.Or(s.findAsStandby(ctx, newLookups(identifiers))...)
	if known != nil && GetPartition(known) == 0 {
		return Outcome{State: StateRepeated, Record: known}, nil
	}
	scope := fenceNone
	if isFencing {
		scope = fenceAbsent
	}
	// Only the payer knows whether a later payment has taken the identifier of a dated one.
	for generation := s.getPayerGeneration(); ; generation = s.getPayerGeneration() {
		outcomes, err := s.findWithPayer(ctx, identifiers, scope)
		if err != nil {
			return Outcome{}, err
		}
		if outcomes[0].State != StatePending {
			return outcomes[0], nil
		}
		// A successor may have made the payment. The payer's own session cannot show that while the payment blocks it.
		reply, err := s.config.Client.Submit(ctx, payment.AppendReadPayer(nil))
		if err != nil {
			return Outcome{}, fmt.Errorf("the payment is pending unless another gateway has made it, and too few replicas have replied: %w", err)
		}
		if current, err := payment.DecodeResult(reply.Results[0]); err != nil || current.Generation == generation {
			return outcomes[0], err
		}
		sendIfEmpty(s.changes, struct{}{})
		_ = wait.Sleep(ctx, pendingPollInterval) // The next read checks ctx.
	}
}

// getPayerGeneration returns 0 while there is no payer.
func (s *Submitter) getPayerGeneration() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch current := s.payer.(type) {
	case *term:
		return current.generation.Load()
	case *peer:
		return current.generation
	}
	return 0
}

// WaitUntilReady returns once the cluster has confirmed a paying session that this gateway holds or reaches.
func (s *Submitter) WaitUntilReady(ctx context.Context) error {
	_, err := s.findWithPayer(ctx, []Identifier{{}}, fenceNone) // No payment has the empty ID.
	return err
}
