package execution

import (
	"math"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

func TestRequestsExecuteOnceInNumberOrder(t *testing.T) {
	f, first, second := newFixture(t, &counter{}), newRequest(0, 1, 1, 0, 2), newRequest(0, 1, 2, 0, 1)
	f.requireStatus(first, protocol.ReplySessionClosed, 0)
	f.requireExecuted(newOpen(0, 1))
	f.requireStatus(second, protocol.ReplyOutOfOrder, 1)
	replies := f.executeBlock(first, first, second)
	requireEqual(t, replies[1], replies[0])
	requireEqual(t, replies[2], protocol.Reply{Session: 1, Number: 2, Digest: second.Digest, Sequence: 4, Index: 2, Results: []byte{1, 2}})
	requireEqual(t, f.executeBlock(second, first), []protocol.Reply{replies[2], replies[0]})
	requireEqual(t, f.InstructionCount(), uint64(3))
}

func TestCachedReplyNeedsTheSameDigest(t *testing.T) {
	f := newFixture(t, &counter{})
	f.executeBlock(newOpen(0, 1), newRequest(0, 1, 1, 0, 1))
	f.requireStatus(newRequest(0, 1, 1, 0, 2), protocol.ReplyOutcomeUnknown, 0)
	f.requireStatus(newRequest(0, 1, 0, 0, 1), protocol.ReplyOutcomeUnknown, 0)
	f.requireStatus(newRequest(2, 1, 1, 0, 1), protocol.ReplySessionClosed, 0)
	requireEqual(t, f.InstructionCount(), uint64(1))
}

func TestOnlyAnExecutedRequestAcknowledges(t *testing.T) {
	f, first, second, last := newFixture(t, &counter{}), newRequest(0, 1, 1, 0, 1), newRequest(0, 1, 2, 0, 1), newRequest(0, 1, 4, math.MaxUint64, 1)
	replies := f.executeBlock(newOpen(0, 1), first, second, last, newRequest(0, 1, 3, 1, 1))
	f.requireStatus(first, protocol.ReplyOutcomeUnknown, 0)
	requireEqual(t, f.requireExecuted(second), replies[2])
	requireEqual(t, f.requireExecuted(last), f.requireExecuted(last))
	f.requireStatus(second, protocol.ReplyOutcomeUnknown, 0)
}

func TestFenceClosesOnlyItsKeyAndNeedsANewNumber(t *testing.T) {
	f, fence := newFixture(t, &counter{}), newRegistration(protocol.RequestFence, 0, 5, 1)
	f.executeBlock(newOpen(0, 1), newOpen(1, 1), newRequest(0, 1, 1, 0, 1))
	reply := f.requireExecuted(fence)
	previous, err := protocol.DecodePreviousSequence(reply.Results)
	f.requireSuccess(err)
	requireEqual(t, previous, protocol.Sequence(1))
	f.requireStatus(newRequest(0, 1, 2, 0, 1), protocol.ReplySessionClosed, 0)
	f.requireExecuted(newRequest(1, 1, 1, 0, 1))

	f.executeBlock(newRequest(0, 5, 1, 0, 1), newOpen(0, 6))
	requireEqual(t, f.requireExecuted(fence), reply)
	f.requireExecuted(newRequest(0, 6, 1, 0, 1))
	f.requireStatus(newRequest(0, 5, 3, 0, 1), protocol.ReplyOutOfOrder, 2)
	// A restored outbox repeats the session number with a fresh nonce.
	f.requireStatus(newRegistration(protocol.RequestFence, 0, 5, 2), protocol.ReplySessionRefused, 6)
}

func TestCloseWaitsForEarlierRequests(t *testing.T) {
	f, closing := newFixture(t, &counter{}), sealRequest(protocol.Request{Kind: protocol.RequestClose, Session: 1, Number: 2})
	f.requireExecuted(newOpen(0, 1))
	f.requireStatus(closing, protocol.ReplyOutOfOrder, 1)
	f.requireExecuted(newRequest(0, 1, 1, 0, 1))
	f.requireExecuted(closing)
	f.requireStatus(newRequest(0, 1, 1, 0, 1), protocol.ReplySessionClosed, 0)
	f.requireStatus(newOpen(0, 1), protocol.ReplySessionRefused, 1)
	requireEqual(t, f.state.keys[0].cachedBytes, 0)
}

func TestEvictionIsPerKeyAndIgnoresReplays(t *testing.T) {
	f, evictedRequest := newFixture(t, &counter{}), newRequest(0, 2, 1, 0, 1)
	f.executeBlock(newOpen(1, 1), newOpen(0, 1), newOpen(0, 2), evictedRequest)
	for session := uint64(3); session <= MaxSessionsPerKey; session++ {
		f.requireExecuted(newOpen(0, session))
	}
	f.executeBlock(newRequest(0, 1, 1, 0, 1), newOpen(0, 2), evictedRequest, newOpen(0, MaxSessionsPerKey+1))

	f.requireStatus(newOpen(0, 2), protocol.ReplySessionRefused, MaxSessionsPerKey+1)
	f.requireStatus(evictedRequest, protocol.ReplySessionClosed, 0)
	f.requireExecuted(newRequest(0, 1, 2, 0, 1))
	f.requireExecuted(newRequest(0, 3, 1, 0, 1))
	f.requireExecuted(newRequest(1, 1, 1, 0, 1))
}

func TestReplyCacheKeepsTheNewestRepliesOfEachKey(t *testing.T) {
	const requestCount, coveredCount = 30_000, 20_000
	f, otherKeyRequest := newFixture(t, &counter{}), newRequest(1, 1, 1, 0, 1)
	otherKeyReply := f.executeBlock(newOpen(0, 1), newOpen(0, 2), newOpen(1, 1), otherKeyRequest)[3]
	var requests []protocol.Request
	for number := uint64(1); number <= requestCount; number++ {
		requests = append(requests, newRequest(0, 1, number, 0, 1), newRequest(0, 2, number, 0, 1))
	}
	replies, repeated := f.executeBlock(requests...), f.executeBlock(requests...)
	firstCovered := len(requests) - 2*coveredCount
	requireEqual(t, repeated[firstCovered:], replies[firstCovered:])
	requireEqual(t, repeated[1].Status, protocol.ReplyOutcomeUnknown)
	requireEqual(t, f.requireExecuted(otherKeyRequest), otherKeyReply)
	requireEqual(t, f.InstructionCount(), uint64(len(requests)+1))

	f.requireExecuted(newRequest(0, 1, requestCount+1, requestCount, 1))
	if cache := f.state.keys[0].sessions[0].cache; cap(cache.entries) > 100 || cap(cache.results) > 1000 {
		t.Errorf("one cached reply keeps %d entries and %d result bytes in memory", cap(cache.entries), cap(cache.results))
	}
}

func newMixedBlock() *protocol.FullBlock {
	first := sealRequest(protocol.Request{Key: 1, Session: 1, Number: 1}, []byte("a"), []byte("b"))
	return newBlock(7, newOpen(1, 1), first, first, newRequest(1, 1, 2, 0, 0), sealRequest(protocol.Request{Key: 1, Session: 1, Number: 3}, []byte("c")))
}

func TestDecodeResults(t *testing.T) {
	f, block := newFixture(t, &counter{}), newMixedBlock()
	results, _ := f.Execute(block)
	requireEqual(t, f.ResultChain(), results.Chain(block.Block.Hash))
	executed, err := protocol.DecodeResults(block, results)
	f.requireSuccess(err)
	requests := block.Batches[0].Requests
	requireEqual(t, executed, []protocol.ExecutedRequest{
		{Request: &requests[1], Member: 2, Results: []byte{1, 0, 1, 1}, ResultsOffset: 4},
		{Request: &requests[4], Member: 2, Index: 2, PreviousSequence: 7, Results: []byte{1, 2}, ResultsOffset: 12},
	})
	var instructions []protocol.ExecutedInstruction
	for _, request := range executed {
		for instruction := range request.ListInstructions() {
			instructions = append(instructions, instruction)
		}
	}
	requireEqual(t, instructions, []protocol.ExecutedInstruction{{Index: 0, Data: []byte("a"), Result: []byte{0}}, {Index: 1, Data: []byte("b"), Result: []byte{1}}, {Index: 2, Data: []byte("c"), Result: []byte{2}}})

	for size := range len(results.Data) {
		if _, err := protocol.DecodeResults(block, protocol.BlockResults{Data: results.Data[:size]}); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(results.Data))
		}
	}
	next, _ := f.Execute(newBlock(8))
	requireEqual(t, next.PreviousChain, results.Chain(block.Block.Hash))
}

func TestLargestResultsFitTheProtocolLimits(t *testing.T) {
	itemSize := len(protocol.AppendItem(nil, make([]byte, application.MaxResultSize)))
	empty, single := newRequest(0, 1, 1, 0, 0), newRequest(0, 1, 1, 0, 1)
	maxInstructionCount := protocol.MaxBlockWeight / (single.Weight() - empty.Weight())
	if maxInstructionCount*itemSize > protocol.MaxResultsSize || protocol.MaxRequestInstructions*itemSize > protocol.MaxReplyResultsSize {
		t.Errorf("%d results of %d bytes exceed the limit of a block or a reply", maxInstructionCount, itemSize)
	}
	if application.MaxChunkSize > protocol.MaxChunkSize {
		t.Error("an application's chunk can exceed protocol.MaxChunkSize")
	}
}

func FuzzDecodeResults(f *testing.F) {
	block := newMixedBlock()
	results, _ := newFixture(f, &counter{}).Execute(block)
	f.Add(results.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		executed, _ := protocol.DecodeResults(block, protocol.BlockResults{Data: data})
		var index uint32
		for _, request := range executed {
			for instruction := range request.ListInstructions() {
				if instruction.Index != index || instruction.Result == nil || request.PreviousSequence > block.Block.Sequence {
					t.Fatalf("instruction %d of %+v is %+v", index, request, instruction)
				}
				index++
			}
		}
	})
}

// prefetchRecorder is a counter that records the instruction count of each call to Prefetch.
type prefetchRecorder struct {
	counter
	groupSizes []int
}

func (r *prefetchRecorder) Prefetch(instructions [][]byte) {
	r.groupSizes = append(r.groupSizes, len(instructions))
}

func TestOnlySmallRequestsArePrefetchedTogether(t *testing.T) {
	recorder := &prefetchRecorder{}
	prefetching, plain := newFixture(t, recorder), newFixture(t, &counter{})
	requests := []protocol.Request{newOpen(0, 1)}
	for index, instructionCount := range []int{prefetchWindowSize - 1, prefetchWindowSize + 1, 2, 0, 3, prefetchWindowSize} {
		requests = append(requests, newRequest(0, 1, uint64(index+1), 0, instructionCount))
	}
	requireEqual(t, prefetching.executeBlock(requests...), plain.executeBlock(requests...))
	requireEqual(t, recorder.groupSizes, []int{prefetchWindowSize, 5})
}

func TestUnacknowledgedRepliesOfManyKeysAddLittleToTheState(t *testing.T) {
	const keyCount, requestCount, instructionCount = 3, 600, 1000
	for version, isBounded := range map[protocol.Version]bool{protocol.Version1: false, protocol.Version2: true} {
		configuration := protocol.NewGenesisConfiguration(make([]signing.PublicKey, 4), make([]protocol.ClientKey, keyCount))
		configuration.Version = version
		f := &fixture{tb: t, Executor: New(protocol.NewCommittee(protocol.Hash{}, configuration, nil), &counter{})}
		f.requireSuccess(f.LoadGenesis())
		cachedBytes := 0
		for key := range protocol.KeyID(keyCount) {
			f.requireExecuted(newOpen(key, 1))
			request := newRequest(key, 1, 1, 0, instructionCount)
			for ; request.Number <= requestCount; request.Number++ {
				f.executeBlock(request)
			}
			request.Number -= 40
			f.requireExecuted(request)
			cachedBytes += f.state.keys[key].cachedBytes
		}
		requireEqual(t, cachedBytes <= keyCount*(256<<10)+4<<20, isBounded)
		requireEqual(t, f.state.keys[0].cachedBytes > MaxCachedBytesPerKey*9/10, true)

		store, excessBytes := newChunkStore(), cachedBytes-keyCount*reservedCacheBytes
		requireEqual(t, f.state.excessBytes, excessBytes)
		f.requireSuccess(f.Restore(f.saveState(store), store))
		requireEqual(t, f.state.excessBytes, excessBytes)
		excessBytes -= f.state.keys[0].getExcessBytes()
		f.requireExecuted(newRegistration(protocol.RequestFence, 0, 2, 0))
		requireEqual(t, f.state.excessBytes, excessBytes)
	}
}
