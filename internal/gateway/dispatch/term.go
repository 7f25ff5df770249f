// Package dispatch executes a member's payments in submission order, and each payment ID and UETR once.
//
// A Term exists while this gateway holds the member's paying session. It signs a payment only if its outbox,
// which has been proved complete, has neither a holder of the payment's identifiers nor a refusal record that
// is later than the request's fencing token. It reports a payment absent or refused only after ordering such a record.
//
// One ordering rule makes those two exclude each other. A payment reserves its identifiers before it reads the outbox,
// and a negative outcome commits its record before it reads the reservations. So either the payment sees the record,
// or the negative outcome sees the payment. See journal/refusal-records.md.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// StallThreshold is the wait for one reply or one disk operation from which a term counts as stalled.
const StallThreshold = time.Second

// Config is what the terms of one gateway share.
type Config struct {
	Outbox *outgoingindex.Outbox
	Reads  *ReadMonitor
	Sealer Sealer
	Audit  *audit.Log
	// Predecessors has every predecessor that the member had at the term's claim.
	Predecessors   *incomingindex.Predecessors
	EarlyLiquidity *EarlyLiquidityIndex
	// MayHaveMisreadIDs is the result of iso20022.MayHaveMisreadIDs for the cluster.
	MayHaveMisreadIDs bool
	// LastEarlySequence is protocol.Epochs.FindLastSequenceBefore of protocol version 5.
	LastEarlySequence protocol.Sequence
	// DayLength is the usual length of a business day.
	DayLength time.Duration
	// GetVersion returns a protocol version that the cluster has reached.
	GetVersion func() protocol.Version
}

// calendar is the result of an ordered read. It is immutable.
type calendar struct {
	// today and cutoff bound the dates that the ledger accepts.
	today, cutoff payment.Date
	// floor.Cutoff is the first day of the member's partitions. It is before cutoff while a reservation retains one.
	floor    Floor
	readTime time.Time
}

// Term lasts from one claim of this gateway until its session fails or another gateway claims. Its queue ends with
// it, because the next payer may report a queued payment as absent. It is safe for concurrent use.
type Term struct {
	config    Config
	startTime time.Time
	queue     *queue
	resends   resendTable
	// session is set by Run.
	session atomic.Pointer[client.Session]
	// ready is closed by Start.
	ready chan struct{}
	// lifetime ends with the term, and end ends it.
	lifetime context.Context
	end      context.CancelCauseFunc
	// generation is that of the latest claim of the term.
	generation atomic.Uint64
	// latestSequence is the latest block that has executed a request of the term. It is raised before a commit.
	latestSequence atomic.Uint64
	// latestBlockTime is stored only by the completer.
	latestBlockTime atomic.Pointer[blockTimeSample]
	// calendar is replaced before the outbox drops a partition.
	calendar atomic.Pointer[calendar]
	// replyWait and outboxWait time the completer's waits for the cluster and for the disk.
	replyWait, outboxWait wait.Stopwatch
	// auditWait times the dispatcher's write to the audit log.
	auditWait wait.Stopwatch
	// auditDuration is the typical duration of that write. It includes the wait for the sync of another writer, such as a decision.
	auditDuration     medianDuration
	searchedLiquidity searchedLiquidity
	earlyIDs          earlyIDIndex
}

// NewTerm returns a term whose requests wait for Start. It ends with ctx at the latest.
func NewTerm(ctx context.Context, config Config) *Term {
	t := &Term{config: config, startTime: time.Now(), queue: newQueue(), ready: make(chan struct{})}
	t.lifetime, t.end = context.WithCancelCause(ctx)
	t.calendar.Store(&calendar{})
	t.latestBlockTime.Store(&blockTimeSample{})
	return t
}

// Start admits requests. state follows the claim, and the outbox has been proved complete against it.
func (t *Term) Start(state *reconcile.State, floor Floor) {
	t.generation.Store(state.Payer.Generation)
	t.latestSequence.Store(uint64(state.Sequence))
	t.calendar.Store(newCalendar(floor, &state.Payer, state.Sequence))
	close(t.ready)
}

// newCalendar applies read, the result of payment.AppendReadPayer in block sequence, to floor.
func newCalendar(floor Floor, read *payment.Result, sequence protocol.Sequence) *calendar {
	return &calendar{today: read.Today, cutoff: GetLedgerCutoff(read), floor: floor.Advance(read.Cutoff, sequence), readTime: time.Now()}
}

// GetLedgerCutoff returns the earliest date that the ledger accepts, given the result of payment.AppendReadPayer.
func GetLedgerCutoff(read *payment.Result) payment.Date { return max(read.Cutoff, read.Partition) }

// End fails the term's requests with ErrTermEnded. cause may be nil.
func (t *Term) End(cause error) { t.end(cause) }

// runTask calls task on a goroutine of the term. A panic ends the term, since requests may be waiting for the task.
func (t *Term) runTask(task func()) {
	if err := recovery.Run(t.lifetime, task); err != nil {
		t.end(err)
	}
}

// GetLifetime returns a context that ends with the term.
func (t *Term) GetLifetime() context.Context { return t.lifetime }

// GetGeneration returns the generation of the term's latest claim.
func (t *Term) GetGeneration() uint64 { return t.generation.Load() }

// GetLatestSequence returns an executed block that is not before any record in the outbox.
func (t *Term) GetLatestSequence() protocol.Sequence {
	return protocol.Sequence(t.latestSequence.Load())
}

// GetReplyTime returns when the term received its latest reply, or the zero time.
func (t *Term) GetReplyTime() time.Time { return t.latestBlockTime.Load().receivedAt }

// GetCutoff returns the ledger's cutoff as of the term's latest ordered read.
func (t *Term) GetCutoff() payment.Date { return t.calendar.Load().cutoff }

// GetUnresolvedCount returns the number of accepted instructions that have no outcome yet.
func (t *Term) GetUnresolvedCount() int { return t.queue.getUnresolvedCount() }

// waitForSignal returns nil once signal is closed, even if the term or ctx has ended too.
func (t *Term) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	if wait.IsClosed(signal) {
		return nil
	}
	select {
	case <-signal:
		return nil
	case <-t.lifetime.Done():
		if wait.IsClosed(signal) {
			return nil
		}
		return ErrTermEnded
	case <-ctx.Done():
		if err := cmp.Or(t.CheckOutboxWait(), t.checkReadWait()); err != nil {
			return err
		}
		return fmt.Errorf("too few replicas have replied; %d instructions are waiting", t.GetUnresolvedCount())
	}
}

// CheckOutboxWait returns an error while a write to the outbox or the audit log is stalled.
func (t *Term) CheckOutboxWait() error {
	if t.outboxWait.HasExceeded(StallThreshold) {
		return fmt.Errorf("a write to the outbox has not finished after %v", StallThreshold)
	}
	if t.auditWait.HasExceeded(StallThreshold) {
		return fmt.Errorf("a write to the audit log has not finished after %v", StallThreshold)
	}
	return nil
}

func (t *Term) checkReadWait() error {
	if t.config.Reads.GetLongestWait() > StallThreshold {
		return fmt.Errorf("%w after %v", ErrReadUnfinished, StallThreshold)
	}
	return nil
}

// CheckProgress returns why a payment would wait now, or nil.
func (t *Term) CheckProgress() error {
	err := cmp.Or(t.CheckOutboxWait(), t.checkReadWait())
	if err == nil && t.replyWait.HasExceeded(StallThreshold) {
		return errors.New("too few replicas have replied to the gateway's oldest request")
	}
	return err
}

// GetAge returns the time since NewTerm.
func (t *Term) GetAge() time.Duration { return time.Since(t.startTime) }

// GetLongestWait returns the age of the term's oldest wait for the cluster or for the disk, or 0.
func (t *Term) GetLongestWait() time.Duration {
	if !wait.IsClosed(t.ready) {
		return t.GetAge()
	}
	return max(t.replyWait.GetElapsed(), t.outboxWait.GetElapsed(), t.auditWait.GetElapsed(), t.config.Reads.GetLongestWait())
}

// handleReadError follows a read of the outbox, and returns the error for the request. A failed read ends the term. A read
// that finishes after the term proves no absence, because the outbox may have lost records since.
func (t *Term) handleReadError(err error) error {
	if errors.Is(err, ErrReadUnfinished) {
		return err
	}
	if err != nil {
		t.end(err)
	}
	if t.lifetime.Err() != nil {
		return ErrTermEnded
	}
	return nil
}

// orderFirst executes instructions ahead of the queue. None of them may be a payment.
func (t *Term) orderFirst(ctx context.Context, rows ...Row) ([]*operation, error) {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, err
	}
	operations, added := t.queue.prependGroup(rows)
	defer t.queue.abandonGroup(added)
	return operations, t.waitForOperations(ctx, operations)
}

// Confirm returns once an ordered read has shown that the term still holds the paying session, and has
// refreshed its calendar. Otherwise the term ends.
func (t *Term) Confirm(ctx context.Context) error {
	_, err := t.orderFirst(ctx, newConfirmation())
	return err
}

func newConfirmation() Row {
	return Row{data: payment.AppendReadPayer(nil), kind: payment.KindReadPayer}
}

// RenewClaim repeats the term's claim, and returns its new block. A refused claim ends the term.
func (t *Term) RenewClaim(announcement []byte) (protocol.Sequence, error) {
	claim := NewRow(payment.AppendClaim(nil, t.GetGeneration(), announcement))
	operations, err := t.orderFirst(t.lifetime, claim)
	if err != nil {
		return 0, err
	}
	t.generation.Add(1)
	return operations[0].record.Sequence, nil
}
