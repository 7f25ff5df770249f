// Package execution runs committed blocks on an application. It executes each request once and in
// the order of its session, and captures and restores the replicated state.
package execution

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
)

// Executor holds the replicated state. Its methods are called one at a time, beginning with
// LoadGenesis or Restore. It is deterministic.
type Executor struct {
	genesis     *protocol.Committee
	application application.Application
	// mutex excludes Query from the other calls of the application.
	mutex sync.Mutex
	state state
	// baselineNumber counts the calls of LoadGenesis, Capture and Restore, each of which sets a baseline.
	baselineNumber uint64
	hashes         hashCache

	// participants is that of state after the last block.
	participants atomic.Pointer[protocol.Participants]

	failureMutex sync.Mutex
	failure      Failure

	writer resultWriter
	window window
	// requests is cleared after use, or it would keep old batches in memory.
	requests []*protocol.Request
}

// state is the replicated state apart from the application's.
type state struct {
	// committee is that of the next block. It is nil while no state is loaded.
	committee *protocol.Committee
	// sequence and time are those of the last executed block. A version 1 snapshot has neither.
	sequence         protocol.Sequence
	time             protocol.Timestamp
	instructionCount uint64
	resultChain      protocol.Hash
	keys             []keyState
	participantKeys  participantKeys
	governance       governance.State
	// excessBytes is the sum of getExcessBytes of keys, without the key of the request that is executing.
	excessBytes int
}

// New returns an executor for app in the cluster whose first committee is genesis.
func New(genesis *protocol.Committee, app application.Application) *Executor {
	return &Executor{genesis: genesis, application: app}
}

// LoadGenesis resets the state to that before block 1. No exclusive capture may be unreleased.
func (e *Executor) LoadGenesis() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.state = state{}
	e.baselineNumber++
	if err := e.application.LoadGenesis(); err != nil {
		return err
	}
	defer e.publishParticipants()
	if err := e.beginEpoch(e.genesis); err != nil {
		return err
	}
	return e.admitGenesisParticipants()
}

// InstructionCount returns the number of instructions executed since genesis.
func (e *Executor) InstructionCount() uint64 { return e.state.instructionCount }

// ResultChain returns the hash chain over the results of all executed blocks.
func (e *Executor) ResultChain() protocol.Hash { return e.state.resultChain }

// Execute runs the next committed block and returns one reply for each of its requests, in order.
// The returned values are immutable and may be retained.
func (e *Executor) Execute(block *protocol.FullBlock) (protocol.BlockResults, []protocol.Reply) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.state.sequence, e.state.time = block.Block.Sequence, block.Block.Time
	e.state.governance.BeginBlock(e.getGovernanceContext())
	e.requests = slices.AppendSeq(e.requests[:0], block.ListRequests())
	requests, instructionCount := e.requests, 0
	for _, request := range requests {
		instructionCount += int(request.InstructionCount)
	}
	e.writer = newResultWriter(block.Block, len(requests), instructionCount)
	replies := make([]protocol.Reply, 0, len(requests))
	for len(requests) > 0 {
		count := e.countWindowRequests(requests)
		replies = e.executeWindow(requests[:count], replies)
		requests = requests[count:]
	}
	clear(e.requests)
	results := protocol.BlockResults{PreviousChain: e.state.resultChain, Data: e.writer.data}
	e.state.resultChain = results.Chain(block.Block.Hash)
	e.state.instructionCount += uint64(e.writer.resultCount)
	if next := e.state.committee.GetNext(block.Block); next != e.state.committee {
		_ = e.beginEpoch(next) // The failure is recorded.
	}
	e.publishParticipants()
	return results, replies
}

// executeRequest completes reply, and reports whether the application executed converted, its form of request.
func (e *Executor) executeRequest(request *protocol.Request, converted *application.Request, reply *protocol.Reply) bool {
	defer e.state.participantKeys.closeReplacedSessions()
	if request.Key.IsParticipant() {
		return e.executeParticipantRequest(request, converted, reply)
	}
	if int(request.Key) >= len(e.state.keys) || e.state.committee.ClientKeys[request.Key].IsRetired {
		reply.Status = protocol.ReplySessionClosed
		return false
	}
	key := &e.state.keys[request.Key]
	e.state.excessBytes -= key.getExcessBytes()
	isExecuted := e.executeInSession(key, request, converted, reply)
	e.state.excessBytes += key.getExcessBytes()
	return isExecuted
}

// executeInSession is executeRequest for a key that is in force.
func (e *Executor) executeInSession(key *keyState, request *protocol.Request, converted *application.Request, reply *protocol.Reply) bool {
	sessionIndex, isOpen := key.findSession(request.Session)
	switch {
	case request.Kind == protocol.RequestOpen || request.Kind == protocol.RequestFence:
		e.openSession(key, request, reply)
	case !isOpen:
		reply.Status = protocol.ReplySessionClosed
	case request.Number > key.sessions[sessionIndex].nextNumber:
		reply.Status, reply.Expected = protocol.ReplyOutOfOrder, key.sessions[sessionIndex].nextNumber
	case request.Kind == protocol.RequestClose:
		key.removeSessions(sessionIndex, sessionIndex+1)
		e.writer.getOutcome(request).fillReply(reply, nil)
	case request.Number < key.sessions[sessionIndex].nextNumber:
		key.sessions[sessionIndex].repeatReply(request, key.predecessor, reply)
	default:
		executed := e.writer.getOutcome(request)
		executed.fillReply(reply, e.executeInstructions(key, request, converted))
		key.completeRequest(&key.sessions[sessionIndex], request.Acknowledged, executed, reply.Results)
		if !request.Key.IsParticipant() {
			e.state.trimCache(key)
		}
		return request.InstructionCount > 0 && request.Kind == protocol.RequestExecute
	}
	return false
}

// openSession changes nothing unless the session number is new, so a replayed registration neither
// revives nor evicts a session.
func (e *Executor) openSession(key *keyState, request *protocol.Request, reply *protocol.Reply) {
	if request.Session > key.highestSession {
		if request.Kind == protocol.RequestFence {
			key.removeSessions(0, len(key.sessions))
		}
		key.addSession(request.Session, e.writer.getOutcome(request), getSessionLimit(request.Key))
	}
	index, isOpen := key.findSession(request.Session)
	if !isOpen || key.sessions[index].registration.digest != request.Digest {
		reply.Status, reply.Expected = protocol.ReplySessionRefused, key.highestSession
		return
	}
	opened := &key.sessions[index]
	opened.registration.fillReply(reply, protocol.AppendItem(nil, binary.BigEndian.AppendUint64(nil, uint64(opened.previousSequence))))
}

func (e *Executor) executeInstructions(key *keyState, request *protocol.Request, converted *application.Request) (results []byte) {
	if request.Kind == protocol.RequestGovern {
		return e.executeAction(request)
	}
	if request.InstructionCount == 0 {
		return nil
	}
	converted.Index = int(e.writer.resultCount)
	e.writer.beginRequest(protocol.MemberID(converted.Member), key.lastExecutedSequence)
	err := callApplication("Execute", func() { e.application.Execute(converted, &e.writer) })
	if results, err = e.writer.finishRequest(int(request.InstructionCount), err); err != nil {
		_ = e.recordFailure(fmt.Errorf("block %d, client key %d: %w", e.state.sequence, request.Key, err))
	}
	key.lastExecutedSequence = e.writer.sequence
	return results
}

func (e *Executor) getContext(key protocol.KeyID) application.Context {
	committee := e.state.committee
	return application.Context{
		Sequence: uint64(e.state.sequence), Time: e.state.time.ToTime(), Version: int(committee.Version),
		Member: int(committee.GetKeyOwner(key)), Key: int(key),
	}
}
