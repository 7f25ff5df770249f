package bench

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/history"
	"mirova.example/viewsync/payment"
)

// answer is the outcome of one request.
type answer struct {
	id     client.RequestID
	result client.Result
	// instructions are those of the signed request. A gateway does not show them.
	instructions [][]byte
	// repeatedCount is the number of payments that a gateway reported as saved before this request.
	repeatedCount int
	instant       instantCounts
	err           error
}

// sender submits the requests of one stream. trySend calls onAnswer once, also if it fails. Unless
// the stream isConcurrent, it answers requests one at a time in the order of sending.
type sender interface {
	trySend(transfers []payment.Transfer, onAnswer func(answer)) error
	getStatistics() client.Statistics
}

type sessionSender struct {
	session *client.Session
}

func (s sessionSender) trySend(transfers []payment.Transfer, onAnswer func(answer)) error {
	instructions, err := encodeTransfers(transfers)
	if err != nil {
		onAnswer(answer{err: err})
		return err
	}
	err = s.session.TrySend(instructions, func(call *client.Call) {
		result, err := call.GetResult()
		onAnswer(answer{id: call.GetRequestID(), result: result, instructions: instructions, err: err})
	})
	if err != nil {
		onAnswer(answer{instructions: instructions, err: err})
	}
	return err
}

func (s sessionSender) getStatistics() client.Statistics { return s.session.GetStatistics() }

// stream is the load of one session.
type stream struct {
	sessionPlan
	planIndex int
	// isFirstOfMember is set in one stream of each member, over all shards.
	isFirstOfMember bool
	key             protocol.KeyID
	source          *paymentSource
	sender          sender
	// isConcurrent means that requests may overtake each other.
	isConcurrent bool

	// mutex excludes a handover from sending.
	mutex        sync.Mutex
	isSuspended  bool
	pendingCount atomic.Int64
	isHandedOver []atomic.Bool

	// The stream's next instruction must be at or after this position.
	nextSequence uint64
	nextIndex    int
}

// sendRequest sends the next request, and calls onDone, if it is not nil, after recording the outcome.
// A full queue is a recorded refusal, not an error.
func (s *stream) sendRequest(r *recorder, dueTime time.Time, onDone func()) error {
	transfers, expectations := s.source.generateRequest(r.options.RequestSize)
	if r.options.IsInstant {
		s.source.makeInstant(transfers, expectations, dueTime)
	}
	record := &history.Record{Member: uint32(s.member), Key: uint32(s.key)}
	r.beginRequest(record, dueTime)
	s.pendingCount.Add(1)
	finish := func(a answer) {
		defer s.pendingCount.Add(-1)
		transferLists.Put(&transfers)
		record.Session, record.Number, record.Digest = a.id.Session, a.id.Number, a.id.Digest
		record.Instructions = a.instructions
		if a.id != (client.RequestID{}) {
			record.Key = uint32(a.id.Key) // A rotation changes it.
		}
		wrongCount := 0
		switch {
		case a.err == nil:
			record.Outcome, record.Results = history.Saved, a.result.Results
			record.Sequence, record.Index = a.result.Sequence, uint64(a.result.Index)
			wrongCount = s.countWrongResults(a.result, expectations)
		case errors.Is(a.err, client.ErrRefused):
			record.Outcome = history.Refused
		default:
			record.Outcome = history.Unknown
		}
		r.finishRequest(record, wrongCount, &a)
		if onDone != nil {
			onDone()
		}
	}
	if err := s.sender.trySend(transfers, finish); err != nil && !errors.Is(err, client.ErrQueueFull) {
		return fmt.Errorf("member %d: %w", s.member, err)
	}
	return nil
}

// countWrongResults counts every instruction of a request that is positioned before the end of the
// previous one, and otherwise those with an unexpected result.
func (s *stream) countWrongResults(result client.Result, expectations []expectation) (wrongCount int) {
	isInOrder := true
	if !s.isConcurrent {
		isInOrder = result.Sequence > s.nextSequence || result.Sequence == s.nextSequence && result.Index >= s.nextIndex
		s.nextSequence, s.nextIndex = result.Sequence, result.Index+len(expectations)
	}
	if !isInOrder || len(result.Results) != len(expectations) {
		return len(expectations)
	}
	for index, expected := range expectations {
		if actual := result.Results[index]; !expected.isMetBy(actual) && !expected.isMetAfterHandover(actual, s.source.member, s.isHandedOver) {
			wrongCount++
		}
	}
	return wrongCount
}
