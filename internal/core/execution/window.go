package execution

import (
	"math/bits"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/memory"
)

const (
	// prefetchWindowSize is the number of instructions of small requests whose cache misses overlap.
	prefetchWindowSize = 32
	// prepareWindowSize is the number of instructions that an application.Preparer gets at once. Their payloads fit in a
	// core's cache.
	prepareWindowSize = 4096
	// maxPrefetchSize is the size of the prefetched part of a payload. More would evict its start.
	maxPrefetchSize = 128 << 10
)

// window holds consecutive requests of a block in the form that the application takes.
type window struct {
	// requests has one element for each of them, and executable points to those that have instructions for the application.
	requests   []application.Request
	executable []*application.Request
	// instructions and headers hold the Instructions and the Header of all requests.
	instructions [][]byte
	headers      []byte
	addresses    []uintptr
}

// countWindowRequests returns the number of leading requests that fit in one window, which is at least 1.
func (e *Executor) countWindowRequests(requests []*protocol.Request) int {
	remainingCount := prefetchWindowSize
	if _, isPreparer := e.application.(application.Preparer); isPreparer {
		remainingCount = prepareWindowSize
	}
	for index, request := range requests {
		remainingCount -= int(request.InstructionCount)
		if remainingCount < 0 {
			return max(1, index)
		}
	}
	return len(requests)
}

// executeWindow executes requests, and appends their replies.
func (e *Executor) executeWindow(requests []*protocol.Request, replies []protocol.Reply) []protocol.Reply {
	w := &e.window
	w.requests = slices.Grow(w.requests, len(requests))[:len(requests)]
	for index, request := range requests {
		converted := &w.requests[index]
		w.addRequest(converted, request)
		// An earlier request of the window may admit a participant.
		hasOwner := request.Key.IsParticipant() || int(request.Key) < len(e.state.keys)
		if request.Kind == protocol.RequestExecute && request.InstructionCount > 0 && hasOwner {
			converted.Context = e.getContext(request.Key)
			w.executable = append(w.executable, converted)
		}
	}
	finish := e.announceWindow()
	for index, request := range requests {
		replies = append(replies, protocol.Reply{Key: request.Key, Session: request.Session, Number: request.Number, Digest: request.Digest})
		if !e.executeRequest(request, &w.requests[index], &replies[len(replies)-1]) {
			e.writer.skipRequest()
		}
	}
	if finish != nil {
		_ = e.recordFailure(callApplication("Prepare", finish))
	}
	w.clearRequests()
	return replies
}

// announceWindow passes the window to the optional interfaces of the application. finish may be nil.
func (e *Executor) announceWindow() (finish func()) {
	w := &e.window
	if preparer, isPreparer := e.application.(application.Preparer); isPreparer && len(w.executable) > 0 {
		_ = e.recordFailure(callApplication("Prepare", func() { finish = preparer.Prepare(w.executable) }))
	}
	if prefetcher, isPrefetcher := e.application.(application.Prefetcher); isPrefetcher && len(w.requests) > 1 {
		_ = e.recordFailure(callApplication("Prefetch", func() { prefetcher.Prefetch(w.instructions) }))
	}
	return finish
}

func (w *window) addRequest(converted *application.Request, request *protocol.Request) {
	// The payload left the caches while its block was ordered.
	payload := request.Payload
	w.addresses = memory.AppendCacheLines(w.addresses[:0], payload[:min(len(payload), maxPrefetchSize)])
	memory.Prefetch(w.addresses)
	start := len(w.instructions)
	w.instructions = slices.Grow(w.instructions, int(request.InstructionCount))[:start+int(request.InstructionCount)]
	instructions := slices.Clip(w.instructions[start:])
	shortestSize := 0
	for index := range instructions {
		instructions[index], payload, _ = protocol.CutItem(payload) // Request.Validate has checked the items.
		size := len(instructions[index])
		shortestSize += size + (bits.Len(uint(size|1))+6)/7
	}
	*converted = application.Request{Session: request.Session, Instructions: instructions, Digest: request.Digest}
	if !request.OmitsSignature {
		converted.Signature = request.Signature[:]
	}
	// The header of a participant's request is longer than an application expects.
	if shortestSize == len(request.Payload) && !request.Key.IsParticipant() {
		start = len(w.headers)
		w.headers = request.AppendHeader(w.headers)
		converted.Header = slices.Clip(w.headers[start:])
	}
}

// clearRequests also drops the pointers, which would keep old batches in memory.
func (w *window) clearRequests() {
	clear(w.requests)
	clear(w.instructions)
	*w = window{w.requests[:0], w.executable[:0], w.instructions[:0], w.headers[:0], w.addresses}
}
