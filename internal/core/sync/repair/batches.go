package repair

import (
	"slices"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxReplayBytes bounds the batches that are fetched ahead of the tip.
	maxReplayBytes = 24 << 20
	// maxUncommittedJobs makes the blocks that arrive while the leader is being asked share the next request.
	maxUncommittedJobs = 2
)

// batchRepair fetches batches by digest.
type batchRepair struct {
	Config
	transit transit
	// planned is the last committed block whose batches are held, requested or in backlog, counted from base.
	planned, base protocol.Sequence
	// backlog holds the missing batches of committed blocks that belong to no job yet.
	backlog         slotList
	uncommittedJobs []*fetch.Job
}

// slot is one batch of one block.
type slot struct {
	entry *chain.Entry
	index int
}

func (s slot) getRef() *protocol.BatchRef { return &s.entry.Block.Batches[s.index] }

type slotList struct {
	slots []slot
	size  int
}

// takeRequest removes and returns the slots of one request of about sizeLimit bytes.
func (l *slotList) takeRequest(sizeLimit int) []slot {
	count, size := 0, 0
	for ; count < min(len(l.slots), protocol.MaxFetchItems) && size < sizeLimit; count++ {
		size += int(l.slots[count].getRef().Size)
	}
	taken := slices.Clone(l.slots[:count])
	l.slots, l.size = slices.Delete(l.slots, 0, count), l.size-size
	return taken
}

// requestDecided fetches the committed blocks whose TotalBytes is at most byteLimit.
func (r *batchRepair) requestDecided(byteLimit uint64) {
	base := max(r.Chain.Tip().Sequence, r.Chain.Floor())
	if base < r.base || base > r.planned {
		r.planned = base
	}
	r.base = base
	priority := fetch.PriorityLive
	if r.Chain.IsBehind() {
		priority = fetch.PriorityState
	}
	for {
		// A request that starts below byteLimit may pass it, so that requests do not shrink to single blocks.
		entry := r.Chain.GetDecidedEntry(r.planned + 1)
		if entry != nil && entry.Block.TotalBytes <= byteLimit {
			for ; entry != nil && r.backlog.size < r.Scheduler.GetRequestSize() && r.planBatches(entry, &r.backlog); entry = r.Chain.GetDecidedEntry(r.planned + 1) {
				r.planned++
			}
		}
		if len(r.backlog.slots) == 0 || !r.Scheduler.HasRoom(priority) {
			return
		}
		slots := r.backlog.takeRequest(r.Scheduler.GetRequestSize())
		job := r.newJob(slots)
		job.Priority, job.IsLikelyHolder = priority, fetch.HasCommitted(slots[0].entry.Block.Sequence)
		r.Scheduler.StartJob(job)
	}
}

// requestUncommitted asks the leader first, which may be the only correct replica with a proposed batch.
// The leader's link cannot serve every rejoiner, so a replica first gets the committed blocks from all peers.
func (r *batchRepair) requestUncommitted() {
	r.uncommittedJobs = slices.DeleteFunc(r.uncommittedJobs, func(job *fetch.Job) bool { return !job.IsRunning() })
	target, found := r.GetOrdering().GetPrepareTarget()
	isCatchingUp := r.planned < r.Chain.GetDecidedID().Sequence || len(r.backlog.slots) > 0 || r.Chain.Floor() > r.Chain.Tip().Sequence
	if !found || isCatchingUp || len(r.uncommittedJobs) >= maxUncommittedJobs {
		return
	}
	var missing slotList
	path, _, _ := r.Chain.GetPath(target)
	for _, entry := range path {
		r.planBatches(entry, &missing)
	}
	for len(missing.slots) > 0 {
		job := r.newJob(missing.takeRequest(fetch.MaxRequestSize))
		job.Priority, job.Holder = fetch.PriorityLive, new(r.Peers.Committee().Leader(r.GetOrdering().GetEnteredView()))
		r.uncommittedJobs = append(r.uncommittedJobs, job)
		r.Scheduler.StartJob(job)
	}
}

// planBatches adds the missing batches of entry to list. It reports false if they may still be in transit.
func (r *batchRepair) planBatches(entry *chain.Entry, list *slotList) bool {
	if entry.IsRequested || r.Chain.IsComplete(entry) {
		return true
	}
	if r.transit.shouldWait(entry) {
		return false
	}
	entry.IsRequested = true
	for index := range entry.Batches {
		if !r.Chain.HasBatch(entry, index) {
			list.slots, list.size = append(list.slots, slot{entry, index}), list.size+int(entry.Block.Batches[index].Size)
		}
	}
	return true
}

func (r *batchRepair) newJob(slots []slot) *fetch.Job {
	ordering, view := r.GetOrdering(), r.GetOrdering().GetEnteredView()
	requested := slices.Clone(slots)
	isSettled := func(s slot) bool {
		sequence := s.entry.Block.Sequence
		if sequence <= r.Chain.Tip().Sequence || r.Chain.HasBatch(s.entry, s.index) {
			return true
		}
		if sequence <= r.Chain.Floor() || (ordering != r.GetOrdering() || view != ordering.GetEnteredView()) && r.Chain.GetDecidedEntry(sequence) != s.entry {
			s.entry.IsRequested = false
			r.planned = min(r.planned, max(sequence-1, r.base))
			return true
		}
		return false
	}
	job := &fetch.Job{}
	*job = fetch.Job{
		NewRequest: func() (protocol.FetchMessage, int) {
			if slots = slices.DeleteFunc(slots, isSettled); len(slots) == 0 {
				return nil, 0
			}
			if slots[len(slots)-1].entry.Block.Sequence <= r.Chain.GetDecidedID().Sequence {
				job.Holder = nil
			}
			request, size := &protocol.BatchRequest{Locations: make([]protocol.BatchLocation, len(slots))}, 0
			for index, s := range slots {
				request.Locations[index] = protocol.BatchLocation{Sequence: s.entry.Block.Sequence, Index: uint16(s.index), Digest: s.getRef().Digest}
				size += int(s.getRef().Size)
			}
			return request, size
		},
		HandleResponse: func(_ protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
			size := 0
			if response, isExpected := message.(*protocol.BatchResponse); isExpected {
				size = r.fillSlots(requested, response.Batches)
			}
			slots = slices.DeleteFunc(slots, isSettled)
			done(fetch.Outcome{Size: size, IsPartial: len(slots) > 0})
		},
	}
	return job
}

// fillSlots returns the size of the batches that belong to slots.
func (r *batchRepair) fillSlots(slots []slot, batches []*protocol.Batch) (size int) {
	received := make(map[protocol.Hash]*protocol.Batch, len(batches))
	for _, batch := range batches {
		received[batch.Digest] = batch
	}
	for _, s := range slots {
		if batch := received[s.getRef().Digest]; batch != nil && batch.BatchRef == *s.getRef() {
			r.Chain.SetBatch(s.entry, s.index, batch)
			size += int(batch.Size)
		}
	}
	if size > 0 {
		r.Runtime.Mark("batches_fetched")
	}
	return size
}
