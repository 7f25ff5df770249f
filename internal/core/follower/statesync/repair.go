package statesync

import (
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// maxReplayBytes bounds the batches that are fetched ahead of the tip.
const maxReplayBytes = 16 << 20

// Repair fetches the headers and batches that the chain lacks, committed or not.
type Repair struct {
	runtime     environment.Runtime
	peers       *peers.Table
	timing      *peers.Timing
	verifier    *peers.Verifier
	chain       *chain.Chain
	fetcher     *Fetcher
	getOrdering func() Ordering

	decidedHeaders     *job
	uncommittedHeaders *job
	// liveJobs fetch the batches of uncommitted blocks.
	liveJobs []*job
	// planned is the last committed block whose batches are held or requested, counted from base.
	planned protocol.Sequence
	base    protocol.Sequence
	// pacer wakes the node when a batch that was assumed to be in transit is due for fetching.
	pacer *environment.Pacer
	// slots collects the missing batches for the next request.
	slots     []slot
	slotBytes int
}

// slot is one batch of one block.
type slot struct {
	entry *chain.Entry
	index int
}

// NewRepair returns the block repair of pipeline's chain.
func NewRepair(pipeline *Pipeline, verifier *peers.Verifier, getOrdering func() Ordering, fetcher *Fetcher) *Repair {
	return &Repair{
		runtime: pipeline.runtime, peers: pipeline.peers, timing: pipeline.timing, verifier: verifier,
		chain: pipeline.chain, getOrdering: getOrdering, fetcher: fetcher, pacer: environment.NewPacer(pipeline.runtime),
	}
}

// EnterEpoch plans again from the tip, since other blocks may be decided now.
func (r *Repair) EnterEpoch() { r.planned = r.base }

// Advance requests what is missing. floorBytes is the TotalBytes of the chain's floor.
func (r *Repair) Advance(floorBytes uint64) {
	if isIdle(r.decidedHeaders) && r.chain.FindMissingDecided() != nil {
		r.decidedHeaders = r.fetchHeaders(r.chain.FindMissingDecided)
	}
	if isIdle(r.uncommittedHeaders) && r.findMissingUncommitted() != nil {
		r.uncommittedHeaders = r.fetchHeaders(r.findMissingUncommitted)
	}

	if base := max(r.chain.Tip().Sequence, r.chain.Floor()); base < r.base || base > r.planned {
		r.planned = base
	}
	r.base = max(r.chain.Tip().Sequence, r.chain.Floor())
	byteLimit := max(r.chain.Tip().TotalBytes, floorBytes) + maxReplayBytes
	if entry := r.chain.GetDecidedEntry(r.planned + 1); entry != nil && entry.Block.TotalBytes+targetResponseSize <= byteLimit {
		for ; entry != nil && entry.Block.TotalBytes <= byteLimit && r.planBatches(entry); entry = r.chain.GetDecidedEntry(r.planned + 1) {
			r.planned++
		}
		r.fetchBatches(true)
	}

	// Blocks that arrive while the leader is being asked share the next request. One request for each
	// would exceed the leader's limit and go to peers that probably lack the batches too.
	r.liveJobs = slices.DeleteFunc(r.liveJobs, isIdle)
	if target, found := r.getOrdering().GetPrepareTarget(); found && len(r.liveJobs) < maxRequestsPerPeer {
		path, _, _ := r.chain.GetPath(target)
		for _, entry := range path {
			r.planBatches(entry)
		}
		r.fetchBatches(false)
	}
}

func (r *Repair) findMissingUncommitted() *protocol.HeaderRequest {
	if target, found := r.getOrdering().GetPrepareTarget(); found {
		if _, _, missing := r.chain.GetPath(target); missing != nil && missing.Sequence > r.chain.GetDecidedID().Sequence {
			return missing
		}
	}
	return r.getOrdering().FindMissingHighest()
}

func isIdle(j *job) bool { return j == nil || j.isFinished }

// fetchHeaders starts a job that lasts as long as findMissing returns the request that it returns now.
func (r *Repair) fetchHeaders(findMissing func() *protocol.HeaderRequest) *job {
	first := findMissing()
	j := &job{
		sequence: first.Sequence,
		newRequest: func() protocol.FetchMessage {
			if request := findMissing(); request != nil && request.Hash == first.Hash {
				return request
			}
			return nil
		},
		handle: func(from protocol.MemberID, message protocol.FetchMessage, done func(bool)) {
			response, isExpected := message.(*protocol.HeaderResponse)
			if !isExpected || len(response.Headers) == 0 {
				done(false)
				return
			}
			expected := first.Hash
			for _, header := range response.Headers {
				if header.Hash != expected {
					r.verifier.Quarantine(from, errors.New("headers do not form the requested chain"))
					done(false)
					return
				}
				expected = header.Parent
			}
			r.runtime.Mark("headers_fetched")
			r.chain.AddAncestors(response.Headers)
			done(true)
		},
	}
	r.fetcher.startJob(j)
	return j
}

// getTransitAllowance returns how long a batch may trail its proposal before it is fetched. Under
// heavy load it is probably queued on the link, and a second copy would lengthen the queue.
func (r *Repair) getTransitAllowance() time.Duration {
	if r.timing.IsLoaded() {
		return r.timing.NetworkTimeout()/5 + 3*r.timing.BaseRoundTrip()
	}
	return r.timing.TickInterval()/4 + r.timing.RoundTrip()/2
}

// mayArrive reports whether every missing batch of entry can still come from its origin.
func (r *Repair) mayArrive(entry *chain.Entry) bool {
	for index := range entry.Batches {
		if !r.chain.HasBatch(entry, index) && !r.getOrdering().MayArrive(&entry.Block.Batches[index]) {
			return false
		}
	}
	return true
}

// planBatches adds the missing batches of entry to the next request. It reports false if they may
// still be in transit.
func (r *Repair) planBatches(entry *chain.Entry) bool {
	if entry.IsRequested || r.chain.IsComplete(entry) {
		return true
	}
	if wait := entry.ProposedAt + r.getTransitAllowance() - r.runtime.Now(); entry.ProposedAt > 0 && wait > 0 && r.mayArrive(entry) {
		if r.pacer.IsReady() {
			r.pacer.StartInterval(wait)
			r.pacer.IsReady()
		}
		return false
	}
	entry.IsRequested = true
	isDecided := r.chain.GetDecidedEntry(entry.Block.Sequence) == entry
	for index := range entry.Batches {
		if r.chain.HasBatch(entry, index) {
			continue
		}
		if r.slotBytes >= targetResponseSize || len(r.slots) == protocol.MaxFetchItems {
			r.fetchBatches(isDecided)
		}
		r.slots = append(r.slots, slot{entry: entry, index: index})
		r.slotBytes += int(entry.Block.Batches[index].Size)
	}
	return true
}

// fetchBatches starts a job for the collected slots. Uncommitted ones are asked of the leader first.
func (r *Repair) fetchBatches(isDecided bool) {
	if len(r.slots) == 0 {
		return
	}
	slots, ordering, view := r.slots, r.getOrdering(), r.getOrdering().GetEnteredView()
	r.slots, r.slotBytes = nil, 0
	isSettled := func(s slot) bool {
		sequence := s.entry.Block.Sequence
		if sequence <= r.chain.Tip().Sequence || r.chain.HasBatch(s.entry, s.index) {
			return true
		}
		if sequence <= r.chain.Floor() || (ordering != r.getOrdering() || view != ordering.GetEnteredView()) && r.chain.GetDecidedEntry(sequence) != s.entry {
			s.entry.IsRequested = false
			r.planned = min(r.planned, max(sequence-1, r.base))
			return true
		}
		return false
	}
	j := &job{
		newRequest: func() protocol.FetchMessage {
			if slots = slices.DeleteFunc(slots, isSettled); len(slots) == 0 {
				return nil
			}
			request := &protocol.BatchRequest{Locations: make([]protocol.BatchLocation, len(slots))}
			for index, s := range slots {
				block := s.entry.Block
				request.Locations[index] = protocol.BatchLocation{Sequence: block.Sequence, Index: uint16(s.index), Digest: block.Batches[s.index].Digest}
			}
			return request
		},
		handle: func(_ protocol.MemberID, message protocol.FetchMessage, done func(bool)) {
			response, isExpected := message.(*protocol.BatchResponse)
			done(isExpected && r.fillSlots(slots, response.Batches))
		},
	}
	if isDecided {
		j.sequence = slots[0].entry.Block.Sequence
		r.fetcher.startJob(j)
		return
	}
	r.liveJobs = append(r.liveJobs, j)
	r.fetcher.startJobWithHolder(j, r.peers.Committee().Leader(view))
}

func (r *Repair) fillSlots(slots []slot, batches []*protocol.Batch) (isUseful bool) {
	received := make(map[protocol.Hash]*protocol.Batch, len(batches))
	for _, batch := range batches {
		received[batch.Digest] = batch
	}
	for _, s := range slots {
		ref := &s.entry.Block.Batches[s.index]
		if batch := received[ref.Digest]; batch != nil && batch.BatchRef == *ref {
			isUseful = true
			if s.entry.Batches[s.index] == nil {
				s.entry.Batches[s.index] = batch
			}
		}
	}
	if isUseful {
		r.runtime.Mark("batches_fetched")
	}
	return isUseful
}
