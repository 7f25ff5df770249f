// Package submitter executes a member's payments in submission order, and each payment ID once.
//
// It signs a payment only if the outbox has no record of its ID, and only while the outbox is complete.
// To make it complete, the submitter commits a fence, after which no earlier request of its key can
// execute, and reads what the key executed before the fence. It does so before its first request and
// whenever its session ends. Until something is asked of it, it holds no file and no connection.
package submitter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// MaxUnresolved bounds the accepted instructions that have no outcome yet.
const MaxUnresolved = 100_000

// ErrOverloaded means that no instruction of the call was accepted.
var ErrOverloaded = fmt.Errorf("%d instructions are waiting for the cluster", MaxUnresolved)

// Config connects a Submitter to the cluster and to its outbox.
type Config struct {
	// Connect returns the client of the gateway's key, which nothing else may use for payments.
	Connect func() (*client.Client, error)
	// Key is the ID of that key.
	Key        protocol.KeyID
	Reader     *query.Reader
	OpenOutbox func(context.Context) (*outbox.Outbox, error)
	Logger     *slog.Logger
}

// Instruction is one instruction to execute.
type Instruction struct {
	// PaymentID is empty for an instruction that is not a payment. Such an instruction is not recorded
	// and may execute more than once.
	PaymentID string
	Data      []byte
}

type operation struct {
	Instruction
	// record is set before done is closed.
	record *outbox.Record
	done   chan struct{}
}

// Submitter is safe for concurrent use. It does nothing unless Run is running.
type Submitter struct {
	config Config
	// demand wakes Run.
	demand chan struct{}

	mutex sync.Mutex
	// queue holds the operations that the current session has not taken, in submission order.
	queue           []*operation
	pendingByID     map[string]*operation
	unresolvedCount int
	// outbox is nil until the first demand. Only Run assigns it.
	outbox *outbox.Outbox
	// epoch is the current session, or the next one.
	epoch       *epoch
	lastFailure error
}

// epoch is the lifetime of one fenced session.
type epoch struct {
	// fenced is closed once the cluster has committed the session's fence.
	fenced chan struct{}
	// ready is closed once the outbox is complete.
	ready chan struct{}
	// ended is closed when the session ends or cannot be opened.
	ended chan struct{}
	// failures takes an error that must end the session.
	failures chan error
}

func newEpoch() *epoch {
	return &epoch{fenced: make(chan struct{}), ready: make(chan struct{}), ended: make(chan struct{}), failures: make(chan error, 1)}
}

// New returns an idle submitter.
func New(config Config) *Submitter {
	return &Submitter{config: config, demand: make(chan struct{}, 1), pendingByID: make(map[string]*operation), epoch: newEpoch()}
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

// Submit executes instructions in order and returns their records. If a payment ID has been used, the
// record is that of its first use, whose instruction may differ. After any error but ErrOverloaded,
// the outcomes are unknown.
func (s *Submitter) Submit(ctx context.Context, instructions []Instruction) ([]*outbox.Record, error) {
	operations, err := s.enqueueInstructions(instructions)
	if err != nil {
		return nil, err
	}
	records := make([]*outbox.Record, len(operations))
	for index, current := range operations {
		select {
		case <-current.done:
			records[index] = current.record
		case <-ctx.Done():
			return nil, s.describeTimeout()
		}
	}
	return records, nil
}

func (s *Submitter) enqueueInstructions(instructions []Instruction) ([]*operation, error) {
	operations := make([]*operation, len(instructions))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unresolvedCount+len(instructions) > MaxUnresolved {
		return nil, ErrOverloaded
	}
	for index, instruction := range instructions {
		if operations[index] = s.pendingByID[instruction.PaymentID]; operations[index] != nil {
			continue
		}
		operations[index] = &operation{Instruction: instruction, done: make(chan struct{})}
		if instruction.PaymentID != "" {
			s.pendingByID[instruction.PaymentID] = operations[index]
		}
		s.queue = append(s.queue, operations[index])
		s.unresolvedCount++
	}
	sendIfEmpty(s.demand, struct{}{})
	return operations, nil
}

// resolveOperations releases operations whose records are set and, for payments, in the outbox.
func (s *Submitter) resolveOperations(operations []*operation) {
	s.mutex.Lock()
	for _, current := range operations {
		delete(s.pendingByID, current.PaymentID)
	}
	s.unresolvedCount -= len(operations)
	s.mutex.Unlock()
	for _, current := range operations {
		close(current.done)
	}
}

func (s *Submitter) describeTimeout() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case isClosed(s.epoch.ready):
		return errors.New("too few replicas have replied")
	case s.lastFailure != nil:
		return fmt.Errorf("the gateway is reconciling its outbox with the cluster; last failure: %w", s.lastFailure)
	case !isClosed(s.epoch.fenced):
		return errors.New("too few replicas have replied, so the gateway cannot start reconciling its outbox")
	}
	return errors.New("the gateway is reconciling its outbox with the cluster; if the history is pruned, one replica needs its archive files")
}

// WaitUntilReady returns once the outbox is complete and the submitter may sign.
func (s *Submitter) WaitUntilReady(ctx context.Context) error {
	for {
		s.mutex.Lock()
		current := s.epoch
		s.mutex.Unlock()
		if isClosed(current.ready) {
			return nil
		}
		sendIfEmpty(s.demand, struct{}{})
		select {
		case <-current.ready:
		case <-current.ended:
		case <-ctx.Done():
			return s.describeTimeout()
		}
	}
}

// Lookup returns the record of paymentID. If there is none, the payment is pending, or else it has not
// executed and will not unless it is submitted again.
func (s *Submitter) Lookup(ctx context.Context, paymentID string) (record *outbox.Record, isPending bool, err error) {
	for {
		// A payment leaves pendingByID after it enters the outbox, so it cannot be missed in both.
		s.mutex.Lock()
		current, opened, isPending := s.epoch, s.outbox, s.pendingByID[paymentID] != nil
		s.mutex.Unlock()
		isComplete := isClosed(current.ready)
		if opened != nil {
			records, err := opened.Get(paymentID)
			switch {
			case err == nil && records[0] != nil:
				return records[0], false, nil
			case err != nil && isComplete:
				sendIfEmpty(current.failures, err)
				select {
				case <-current.ended:
				case <-ctx.Done():
					return nil, false, err
				}
			}
		}
		if isPending || isComplete && !isClosed(current.ended) {
			return nil, isPending, nil
		}
		if err := s.WaitUntilReady(ctx); err != nil || ctx.Err() != nil {
			return nil, false, s.describeTimeout()
		}
	}
}
