package backfill

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// A response holds what the backfill rate allows in this time plus responseRoundTrips. Its size bounds
	// the delay that it adds to a log write.
	minResponseTime    = 18 * time.Millisecond
	responseRoundTrips = 4
	minResponseSize    = 64 << 10
	// maxResponseGrowth bounds a response in units of the previous one, which a shaper's burst may have let through.
	maxResponseGrowth = 32
)

// task follows the links from its gap's end down to its target, then stores one response.
type task struct {
	goal
	progressAt time.Duration
}

// startTask reads the anchor of g, and uses this replica's own prepared blocks before it asks a peer for blocks.
func (b *Backfill) startTask(g goal, anchor Anchor) {
	c := &b.config
	t := &task{goal: g, progressAt: c.Runtime.Now()}
	b.tasks, b.isUsingDisk = append(b.tasks, t), true
	var bypassed []*protocol.Block
	var err error
	c.Runtime.Submit(environment.QueueBackground, func() {
		// Another process may have pruned the gap.
		if err = c.Store.LoadPruneMark(); err == nil && g.last < anchor.Sequence {
			anchor, err = b.readAnchor(g, anchor)
		}
		if err == nil && g.content == protocol.HistoryBlocks && anchor.Sequence == g.last {
			bypassed = c.Store.ReadBypassedChain(anchor.Sequence, anchor.BlockHash)
		}
	}, func() {
		b.isUsingDisk = false
		switch {
		case c.Store.ListPrunedRanges().Contains(g.last) || errors.Is(err, storage.ErrDamaged):
			b.endTask(t)
		case err != nil:
			c.Runtime.Logger.Warn("cannot read the block after a gap in the history", "sequence", g.last+1, "cause", err)
		case len(bypassed) > 0:
			c.Runtime.Mark("bypassed_blocks_committed")
			b.storeHistory(t, 0, func(store *storage.Store) {
				for _, header := range bypassed {
					store.CommitBypassed(header)
				}
			})
		default:
			b.fetchHistory(t, anchor)
		}
	})
}

func (b *Backfill) endTask(t *task) {
	b.tasks = slices.DeleteFunc(b.tasks, func(other *task) bool { return other == t })
}

// readAnchor returns the anchor at the end of g's gap. If neither the log nor the archive has the next block, it returns
// the nearest anchor above, from which the peers' links lead down.
func (b *Backfill) readAnchor(g goal, top Anchor) (Anchor, error) {
	c := &b.config
	anchor, err := readParentAnchor(c.Store, g.last+1, g.content)
	if !errors.Is(err, storage.ErrNotFound) {
		return anchor, err
	}
	if c.Archive != nil && c.Archive.ListRanges().Contains(g.last+1) {
		if next, err := c.Archive.ReadExecutedBlock(g.last + 1); err == nil {
			return Anchor{Sequence: g.last, BlockHash: next.Block.Parent, ResultChain: next.Results.PreviousChain}, nil
		}
	}
	if above := c.Store.ListStoredRanges().Intersect(storage.NewRange(g.last+1, top.Sequence)); len(above) > 0 {
		return readParentAnchor(c.Store, above.Min(), protocol.HistoryLinks)
	}
	return top, nil
}

// readParentAnchor returns the hashes that the stored block at sequence commits its parent to.
func readParentAnchor(store *storage.Store, sequence protocol.Sequence, content protocol.HistoryContent) (Anchor, error) {
	header, err := store.ReadHeader(sequence)
	if err != nil {
		return Anchor{}, err
	}
	var results protocol.BlockResults
	if content != protocol.HistoryBlocks {
		results, err = store.ReadResults(sequence)
	}
	return Anchor{Sequence: sequence - 1, BlockHash: header.Parent, ResultChain: results.PreviousChain}, err
}

// getRate returns the bytes per second at which t is fetched.
func (b *Backfill) getRate(t *task) float64 {
	rate := float64(b.config.Tuning.BackfillBytesPerSecond)
	if t.copyCount < b.config.Peers.Committee().Quorum() {
		return scarcityFactor * rate
	}
	return rate
}

// delivery describes a response. transferTime is its latency without the round trip.
type delivery struct {
	size                     int
	transferTime, receivedAt time.Duration
}

// getRoundTrip returns the distance to peer, which may be faulty, but at most that to a quorum.
func (b *Backfill) getRoundTrip(peer protocol.MemberID) time.Duration {
	timing := b.config.Peers.Timing()
	limit := cmp.Or(timing.Distance(), timing.RoundTrip())
	return min(cmp.Or(b.config.Peers.GetDistance(peer), limit), limit)
}

// getLinkLimit returns the size of a response that leaves room on the link for live batches. The scheduler's window follows
// whole latencies, of which the round trip is most while responses are small, so it would take several responses to grow.
// A link that has delivered more than the backfill rate needs no such limit.
func (b *Backfill) getLinkLimit() int {
	c, last := &b.config, b.lastDelivery
	limit := c.Scheduler.GetSerialRequestSize()
	isFast := float64(last.size) > float64(c.Tuning.BackfillBytesPerSecond)*last.transferTime.Seconds()
	if isFast && c.Runtime.Now()-last.receivedAt < c.Peers.Timing().NetworkTimeout() {
		limit = max(limit, min(maxResponseGrowth*last.size, fetch.MaxSerialRequestSize))
	}
	return limit
}

// fetchHistory requests one response that ends at anchor.
func (b *Backfill) fetchHistory(t *task, anchor Anchor) {
	c := &b.config
	// One request is outstanding, so a response must last for longer than a round trip.
	responseTime := minResponseTime + responseRoundTrips*c.Peers.Timing().RoundTrip()
	sizeLimit := min(b.getLinkLimit(), max(int(b.getRate(t)*responseTime.Seconds()), minResponseSize))
	request := protocol.HistoryRequest{First: t.first, Last: anchor.Sequence, Content: t.content, SizeLimit: uint32(sizeLimit)}
	if anchor.Sequence > t.target {
		request.First, request.Content = t.target+1, protocol.HistoryLinks
	} else if t.content == protocol.HistoryLinks {
		request.Content = protocol.HistoryFull
	}
	t.progressAt = c.Runtime.Now()
	isAnswered := false
	isNeeded := func() bool { return !isAnswered && slices.Contains(b.tasks, t) }
	c.Scheduler.StartJob(&fetch.Job{
		Priority: fetch.PriorityBackfill,
		IsLikelyHolder: func(status *protocol.Status) bool {
			return getClaimedRanges(status, request.Last).Contains(request.Last)
		},
		NewRequest: func() (protocol.FetchMessage, int) {
			if !isNeeded() {
				return nil, 0
			}
			return new(request), sizeLimit
		},
		HandleResponse: func(from protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
			response, isExpected := message.(*protocol.HistoryResponse)
			if !isExpected || len(response.Blocks)+len(response.Links) == 0 {
				done(fetch.Outcome{})
				return
			}
			now := c.Runtime.Now()
			var next Anchor
			var err error
			c.Runtime.Submit(environment.QueueVerify, func() { next, err = verifyResponse(&request, response, anchor) }, func() {
				if err != nil {
					c.Verifier.Quarantine(from, err)
					done(fetch.Outcome{})
					return
				}
				size := getResponseSize(response)
				if isNeeded() {
					isAnswered = true
					b.lastDelivery = delivery{size: size, transferTime: now - t.progressAt - b.getRoundTrip(from), receivedAt: now}
					b.continueTask(t, response.Blocks, next, size)
				}
				done(fetch.Outcome{Size: size, IsPartial: hasRoom(&request, next.Sequence, size)})
			})
		},
	})
}

func (b *Backfill) continueTask(t *task, blocks []protocol.ExecutedBlock, next Anchor, size int) {
	if len(blocks) == 0 {
		b.config.Runtime.Mark("history_links_fetched")
		b.fetchHistory(t, next)
		return
	}
	b.config.Runtime.Mark("history_backfilled")
	b.storeHistory(t, size, func(store *storage.Store) {
		for index := range blocks {
			if t.content == protocol.HistoryBlocks {
				store.AppendHistoryBlock(&blocks[index].FullBlock)
			} else {
				store.AppendHistory(&blocks[index].FullBlock, blocks[index].Results)
			}
		}
	})
}

// storeHistory ends t with a write of size bytes, and delays the next task to keep the rate.
func (b *Backfill) storeHistory(t *task, size int, write func(*storage.Store)) {
	c := &b.config
	b.endTask(t)
	b.isUsingDisk, b.copies.unservedTime = true, 0
	c.Log.Write(size, write)
	c.Log.AfterSync(func() {
		b.isUsingDisk = false
		b.pacer.StartInterval(time.Duration(float64(size)/b.getRate(t)*float64(time.Second)) - (c.Runtime.Now() - t.progressAt))
	})
}
