// Package acceptance takes a member's reserved payments to their final outcomes. For the payee it orders decisions. For the
// payer it records each outcome in the outbox, and wakes the calls that wait for it. For both it releases what is overdue.
//
// The ledger holds a reservation until its payer has recorded the outcome, so this package keeps nothing that a restart
// could lose. Responses from one replica are hints: only ordered results, verified history and responses on which f+1
// replicas agree become outcomes. See journal/acceptance.md.
package acceptance

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

const (
	queryTimeout = time.Second
	// maxHistoryReads bounds the pages of history that decisions and releases read at once.
	maxHistoryReads = 4
)

// Config holds the parts of a gateway that a Service needs.
type Config struct {
	Member     protocol.MemberID
	Client     *client.Client
	Reader     *query.Reader
	Statements *statement.Source
	Elector    *election.Elector
	// IsReplicaCaughtUp is nil unless a replica shares the process.
	IsReplicaCaughtUp func() bool
}

// Service is safe for concurrent use.
type Service struct {
	config       Config
	cache        reservationCache
	feed         *feedWindow
	historySlots *semaphore.Weighted

	mutex sync.Mutex
	// collector belongs to the latest term that has needed one, or is nil.
	collector *collector
	// head is the highest block that has executed an instruction of the service or ended a page of the feed, and headTime is its time.
	head     protocol.Sequence
	headTime time.Time
}

// New returns a service. The caller runs Run.
func New(config Config) *Service {
	return &Service{config: config, feed: newFeedWindow(), historySlots: semaphore.NewWeighted(maxHistoryReads)}
}

func (s *Service) getHead() protocol.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.head
}

func (s *Service) getHeadTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.headTime
}

// submitInstructions is client.Client.Submit, and raises head.
func (s *Service) submitInstructions(ctx context.Context, instructions ...[]byte) (client.Result, error) {
	reply, err := s.config.Client.Submit(ctx, instructions...)
	s.raiseHead(protocol.Sequence(reply.Sequence), reply.Time)
	return reply, err
}

func (s *Service) raiseHead(sequence protocol.Sequence, blockTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sequence > s.head {
		s.head = sequence
		s.headTime = blockTime
	}
}

// queryPage returns the unverified page of one replica.
func (s *Service) queryPage(ctx context.Context, request payment.ReservationQuery) (*payment.ReservationPage, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	response, _, err := s.config.Reader.QueryApplication(ctx, payment.AppendReservationQuery(nil, request))
	if err != nil {
		return nil, err
	}
	return payment.DecodeReservationPage(response)
}

// submitDecisions orders decisions in any order, and returns their entries. It does not use the paying session, so no
// queued payment delays them.
func (s *Service) submitDecisions(ctx context.Context, decisions []payment.Decision) ([]query.Entry, error) {
	entries := make([]query.Entry, len(decisions))
	instructions := make([][]byte, len(decisions))
	for index := range decisions {
		instructions[index] = payment.AppendDecision(nil, &decisions[index])
	}
	requests, ctx := errgroup.WithContext(ctx)
	for start := 0; start < len(instructions); {
		offset, count := start, countFittingInstructions(instructions[start:], s.config.Client.GetMaxRequestSize())
		submit := func() error {
			reply, err := s.submitInstructions(ctx, instructions[offset:offset+count]...)
			for index, result := range reply.Results {
				entries[offset+index] = query.Entry{
					Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index + index), Time: protocol.Timestamp(reply.Time.UnixNano()),
					Member: s.config.Member, Instruction: instructions[offset+index], Result: result,
				}
			}
			return err
		}
		requests.Go(func() error { return recovery.Call(ctx, submit) })
		start += count
	}
	return entries, requests.Wait()
}

// countFittingInstructions returns how many of the first instructions fit one request of maxRequestSize.
func countFittingInstructions(instructions [][]byte, maxRequestSize int) int {
	const maxPrefixSize = 2
	size := 0
	for index, instruction := range instructions {
		size += maxPrefixSize + len(instruction)
		if index == client.MaxInstructions || size > maxRequestSize {
			return index
		}
	}
	return len(instructions)
}
