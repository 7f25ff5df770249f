package statesync

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// servedBytesPerSecond is divided among the peers. A rejoiner that asks all of them gets this rate.
	servedBytesPerSecond = 384 << 20
	// servedBurst is how much unused budget a peer may save up.
	servedBurst = 500 * time.Millisecond
	// Beyond that peak rate, the peers together may save up for one rejoin each and no more: this many
	// snapshots, so that a third of the peers can serve one, and this many bytes of blocks.
	savedSnapshotCount = 3
	savedBlockBytes    = 96 << 20
	// minSustainedRate keeps a replica's own low backfill setting from slowing its peers.
	minSustainedRate = 28 << 20
	// requestCost and readCost are what a request and each read from the store count in bytes.
	requestCost = 16 << 10
	readCost    = 1 << 10
	// readsPerSend bytes that are read with their block but not sent count as one byte. A correct peer asks
	// for a large block in parts.
	readsPerSend = 3
	// maxQueuedRequests leaves room for requests that the peer has given up on.
	maxQueuedRequests = 2 * maxRequestsPerPeer
)

// Server answers repair requests. Each peer has its own queue and byte budget.
type Server struct {
	runtime     environment.Runtime
	peers       *peers.Table
	timing      *peers.Timing
	tuning      *environment.Tuning
	chain       *chain.Chain
	checkpoints *Checkpoints
	store       *storage.Store
	getOrdering func() Ordering
	clients     []servedPeer
}

type servedPeer struct {
	queue  []protocol.FetchMessage
	isBusy bool
	// paidUntil is when the peer's budget covers what it has been sent.
	paidUntil time.Duration
	// These are separate, so that a transfer uses up neither the budget for its replay nor that for voting.
	snapshots, oldBlocks, newBlocks sustainedBudget
}

// sustainedBudget limits a peer that never stops asking.
type sustainedBudget struct {
	// debt is what had been served and not yet earned at updatedAt, in bytes.
	debt      float64
	updatedAt time.Duration
}

// getWait earns rate bytes per second, and returns the time until the debt is at most burst.
func (b *sustainedBudget) getWait(now time.Duration, rate, burst float64) time.Duration {
	b.debt, b.updatedAt = max(0, b.debt-(now-b.updatedAt).Seconds()*rate), now
	return time.Duration((b.debt - burst) / rate * float64(time.Second))
}

// reader completes a response off the loop and returns its cost in bytes.
type reader func() (response protocol.FetchMessage, cost int)

// NewServer returns the server of pipeline's blocks and snapshots.
func NewServer(pipeline *Pipeline, tuning *environment.Tuning, getOrdering func() Ordering, store *storage.Store) *Server {
	return &Server{
		runtime: pipeline.runtime, peers: pipeline.peers, timing: pipeline.timing, tuning: tuning,
		chain: pipeline.chain, getOrdering: getOrdering, checkpoints: pipeline.checkpoints, store: store,
		clients: make([]servedPeer, protocol.MaxReplicas),
	}
}

// HandleRequest queues a request, or drops it if the peer's queue is full.
func (s *Server) HandleRequest(from protocol.MemberID, request protocol.FetchMessage) {
	peer := &s.clients[from]
	if len(peer.queue) >= maxQueuedRequests {
		s.runtime.Mark("serve_queue_full")
		// A peer that keeps overflowing its queue is not served at all.
		peer.paidUntil = max(peer.paidUntil, s.runtime.Now()+servedBurst+s.timing.StatusInterval())
		return
	}
	peer.queue = append(peer.queue, request)
	s.serveNext(from)
}

func (s *Server) serveNext(to protocol.MemberID) {
	peer := &s.clients[to]
	if peer.isBusy || len(peer.queue) == 0 {
		return
	}
	peer.isBusy = true
	resume := func() {
		peer.isBusy = false
		s.serveNext(to)
	}
	request := peer.queue[0]
	budget, rate, burst := s.chooseBudget(peer, request)
	if wait := max(peer.paidUntil-s.runtime.Now()-servedBurst, budget.getWait(s.runtime.Now(), rate, burst)); wait > 0 {
		s.runtime.Mark("serve_throttled")
		s.runtime.After(wait, resume)
		return
	}
	peer.queue = peer.queue[1:]
	read := s.prepareResponse(to, request)
	var response protocol.FetchMessage
	var cost int
	queue := environment.QueueBackground
	if _, isHeaders := request.(*protocol.HeaderRequest); isHeaders || budget == &peer.newBlocks {
		// Commits may wait for these. The rest is read one response at a time, so that many rejoiners
		// together occupy one core and not those that votes need.
		queue = environment.QueueServe
	}
	s.runtime.Submit(queue, func() { response, cost = read() }, func() {
		response.GetFetchID().ID = request.GetFetchID().ID
		s.runtime.Send(to, response)
		rate := time.Duration(servedBytesPerSecond / (s.peers.Committee().MemberCount() - 1))
		peer.paidUntil = max(peer.paidUntil, s.runtime.Now()) + time.Duration(requestCost+cost)*time.Second/rate
		budget.debt += float64(cost)
		resume()
	})
}

// chooseBudget returns the budget that pays for request, with its rate and burst in bytes. A correct peer
// needs its backfill and every new block, and may have to get them from two thirds of the replicas.
func (s *Server) chooseBudget(peer *servedPeer, request protocol.FetchMessage) (budget *sustainedBudget, rate, burst float64) {
	peerCount, commitRate := float64(s.peers.Committee().MemberCount()-1), float64(s.timing.GetRecentWeight())/s.timing.NetworkTimeout().Seconds()
	rate = 1.5 * (float64(max(s.tuning.BackfillBytesPerSecond, minSustainedRate)) + commitRate) / peerCount
	switch request := request.(type) {
	case *protocol.ManifestRequest, *protocol.ChunkRequest:
		return &peer.snapshots, rate, (savedBlockBytes + savedSnapshotCount*float64(s.checkpoints.getStateSize())) / peerCount
	case *protocol.BatchRequest:
		if len(request.Locations) > 0 && request.Locations[0].Sequence+environment.MaxPipelineDepth > s.chain.Tip().Sequence {
			// Only the leader may hold the batches of a withholding origin, and they delay every commit.
			return &peer.newBlocks, rate + commitRate, savedBlockBytes / peerCount
		}
	}
	return &peer.oldBlocks, rate, savedBlockBytes / peerCount
}

// prepareResponse takes what the request needs from memory. A read error only shortens the response:
// the store records the damage, and the peer asks someone else.
func (s *Server) prepareResponse(to protocol.MemberID, message protocol.FetchMessage) reader {
	switch request := message.(type) {
	case *protocol.HeaderRequest:
		return s.prepareHeaders(request)
	case *protocol.BatchRequest:
		return s.prepareBatches(to, request)
	case *protocol.ManifestRequest:
		manifest := s.checkpoints.pinSnapshot(to, request.Root)
		return func() (protocol.FetchMessage, int) {
			response := &protocol.ManifestResponse{Manifest: manifest}
			return response, len(protocol.Encode(response))
		}
	case *protocol.ChunkRequest:
		s.checkpoints.pinSnapshot(to, request.Root)
		return func() (protocol.FetchMessage, int) { return s.readChunks(request) }
	default:
		// Backfill has one request outstanding, so its rate is at most one response per round trip.
		sizeLimit := targetResponseSize/2 + (s.timing.GetWindowFactor()-1)*targetResponseSize*3/2
		return func() (protocol.FetchMessage, int) {
			return s.readHistory(message.(*protocol.HistoryRequest), sizeLimit)
		}
	}
}

func getHeaderCost(header *protocol.Block) int {
	return readCost/4 + 64*(len(header.Batches)+len(header.Recoveries)+2*len(header.RecoveryRequests))
}

func (s *Server) prepareHeaders(request *protocol.HeaderRequest) reader {
	response := &protocol.HeaderResponse{}
	sequence, hash, cost := request.Sequence, request.Hash, 0
	appendHeaders := func(getHeader func() *protocol.Block) {
		for sequence > 0 && len(response.Headers) < min(int(request.Count), protocol.MaxFetchItems) && cost < 2*targetResponseSize {
			header := getHeader()
			if header == nil || header.Hash != hash || header.Sequence != sequence {
				return
			}
			response.Headers = append(response.Headers, header)
			sequence, hash, cost = sequence-1, header.Parent, cost+getHeaderCost(header)
		}
	}
	appendHeaders(func() *protocol.Block { return s.chain.GetHeader(hash) })
	return func() (protocol.FetchMessage, int) {
		appendHeaders(func() *protocol.Block {
			header, _ := s.store.ReadHeader(sequence)
			return header
		})
		return response, cost
	}
}

func (s *Server) prepareBatches(to protocol.MemberID, request *protocol.BatchRequest) reader {
	held := make([]*protocol.Batch, len(request.Locations))
	for index, location := range request.Locations {
		held[index] = s.chain.FindBatch(location)
		if held[index] != nil && location.Sequence > s.chain.Tip().Sequence {
			s.getOrdering().RecordFetch(to, held[index].LanePosition)
		}
	}
	return func() (protocol.FetchMessage, int) {
		response := &protocol.BatchResponse{}
		var stored [][]byte
		var storedSequence protocol.Sequence
		size, readSize := 0, 0
		for index, location := range request.Locations {
			if size >= 2*targetResponseSize || readSize >= 2*protocol.MaxBlockWeight {
				break
			}
			batch := held[index]
			if batch == nil && location.Sequence != storedSequence {
				stored, _ = s.store.ReadBatches(location.Sequence)
				storedSequence, readSize = location.Sequence, readSize+readCost
				for _, encoded := range stored {
					readSize += len(encoded)
				}
			}
			if batch == nil && int(location.Index) < len(stored) {
				batch = &protocol.Batch{Encoded: stored[location.Index]}
			}
			if batch != nil {
				response.Batches, size = append(response.Batches, batch), size+len(batch.Encoded)
			}
		}
		return response, max(size, readSize/readsPerSend)
	}
}

func (s *Server) readChunks(request *protocol.ChunkRequest) (protocol.FetchMessage, int) {
	response := &protocol.ChunkResponse{}
	cost := 0
	for _, hash := range request.Hashes {
		chunk, err := s.store.Snapshots().ReadChunk(hash)
		if err == nil {
			response.Chunks = append(response.Chunks, chunk)
		}
		if cost += readCost + len(chunk); cost >= 2*targetResponseSize {
			break
		}
	}
	return response, cost
}

func (s *Server) readHistory(request *protocol.HistoryRequest, sizeLimit int) (protocol.FetchMessage, int) {
	response := &protocol.HistoryResponse{}
	cost := 0
	for sequence := request.Last; sequence >= max(request.First, 1) && cost < sizeLimit && len(response.Blocks) < protocol.MaxFetchItems; sequence-- {
		header, headerErr := s.store.ReadHeader(sequence)
		encodedBatches, batchesErr := s.store.ReadBatches(sequence)
		results, resultsErr := s.store.ReadResults(sequence)
		if headerErr != nil || batchesErr != nil || resultsErr != nil {
			break
		}
		block := protocol.ExecutedBlock{FullBlock: protocol.FullBlock{Block: header}, Results: results}
		for _, encoded := range encodedBatches {
			block.Batches = append(block.Batches, &protocol.Batch{Encoded: encoded})
		}
		response.Blocks = append(response.Blocks, block)
		cost += getHeaderCost(header) + int(header.PayloadSize()) + len(results.Data)
	}
	return response, cost
}
