package mempool

import (
	"cmp"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// inventoryBytesPerSecond is what the inventories of all voters may take of a link with a queue. They are spaced by at
	// most inventoryQueueFactor times that queue.
	inventoryBytesPerSecond = 64 << 10
	inventoryQueueFactor    = 8
	digestPrefixSize        = 4
)

// Availability knows which voters hold which unordered batches, and tells them what this replica holds.
type Availability struct {
	*Lanes

	// claims is indexed by origin, then by peer. The list of an origin is nil until its lane is acknowledged.
	claims [][]claim
	// serveBudgets and urgentServeBudgets are indexed by peer.
	serveBudgets, urgentServeBudgets []tokenbucket.Bucket

	pacer     *environment.Pacer
	createdAt time.Duration
}

// claim is the latest run that a peer has acknowledged in one lane.
type claim struct {
	protocol.HeldRun
	// awaited is the end of an earlier run, of which this replica has lacked a batch since awaitedAt.
	awaited   protocol.Position
	awaitedAt time.Duration
	// mayAsk is set from each acknowledgment of that batch until the peer is asked for it.
	mayAsk bool
	// served is the last batch that the peer has fetched here, at servedAt.
	served   protocol.Position
	servedAt time.Duration
}

// NewAvailability returns the availability of lanes, of which nothing is acknowledged.
func NewAvailability(lanes *Lanes) *Availability {
	count := len(lanes.lanes)
	return &Availability{
		Lanes: lanes, claims: make([][]claim, count), serveBudgets: make([]tokenbucket.Bucket, count),
		urgentServeBudgets: make([]tokenbucket.Bucket, count),
		pacer:              environment.NewPacer(lanes.runtime), createdAt: lanes.runtime.Now(),
	}
}

// HandleInventory records the acknowledgments of a member.
func (a *Availability) HandleInventory(from protocol.MemberID, inventory *protocol.Inventory) {
	a.receivers[from] = receiver{state: inventory.State, statedAt: a.runtime.Now()}
	for _, run := range inventory.Runs[:min(len(inventory.Runs), len(a.lanes))] {
		if c := a.findClaim(run.First.Origin, from); c != nil {
			if c.served != (protocol.Position{}) && hasLostBatch(&c.HeldRun, &run) {
				c.served = protocol.Position{}
			}
			c.HeldRun = run
			a.scheduleFetch(c)
		}
	}
}

// hasLostBatch reports whether current lacks an unordered batch of previous. An overfilled lane evicts acknowledged batches.
func hasLostBatch(previous, current *protocol.HeldRun) bool {
	if previous.First.Position.Incarnation != current.First.Position.Incarnation {
		return false
	}
	for index, prefix := range previous.DigestPrefixes {
		number, first := previous.First.Position.Number+uint64(index), current.First.Position.Number
		if prefix != 0 && number >= first && (number-first >= uint64(len(current.DigestPrefixes)) || current.DigestPrefixes[number-first] == 0) {
			return true
		}
	}
	return false
}

// findClaim returns nil unless origin and peer are voters.
func (a *Availability) findClaim(origin, peer protocol.MemberID) *claim {
	if !a.committee.IsVoter(origin) || !a.committee.IsVoter(peer) {
		return nil
	}
	a.claims[origin] = peers.ExtendList(a.claims[origin], a.committee)
	return &a.claims[origin][peer]
}

// isAvailable reports whether a quorum, with this replica, has acknowledged item. A voter that is catching up
// acknowledges everything: a leader could otherwise censor for as long as it keeps one correct voter behind.
func (a *Availability) isAvailable(item *Item) bool {
	if item.isAvailable {
		return true
	}
	claims, holderCount := a.claims[item.Origin], 0
	for _, voter := range a.committee.ListVoters() {
		if voter == a.peers.Self() || claims != nil && claims[voter].Covers(&item.BatchRef) ||
			a.getReceiverState(voter) != protocol.ReceiverCurrent {
			holderCount++
		}
	}
	item.isAvailable = holderCount >= a.committee.Quorum()
	return item.isAvailable
}

// describeRun returns what is held of the incarnation of origin that is next to be ordered, or else of the highest.
// It has no digests if the lane is empty.
func (a *Availability) describeRun(origin protocol.MemberID) (run protocol.HeldRun) {
	lane := &a.lanes[origin]
	if len(lane.items) == 0 {
		return run
	}
	first := cmp.Or(lane.findSuccessor(lane.committed, a.mayContinueRun), lane.items[len(lane.items)-1]).Position
	if first.Number = 1; first.Incarnation == lane.committed.Incarnation {
		first.Number += lane.committed.Number
	}
	run.First = protocol.LanePosition{Origin: origin, Position: first}
	start, _ := lane.search(first)
	for _, item := range lane.items[start:] {
		offset := item.Position.Number - first.Number
		if item.Position.Incarnation != first.Incarnation || offset >= protocol.MaxHeldRunLength {
			break
		}
		run.DigestPrefixes = append(append(run.DigestPrefixes, make([]uint32, int(offset)-len(run.DigestPrefixes))...), item.GetDigestPrefix())
	}
	return run
}

// NewInventory returns the acknowledgments that go with a status, or nil if a peer would learn nothing from them.
func (a *Availability) NewInventory() *protocol.Inventory {
	inventory := &protocol.Inventory{State: a.state}
	if a.state != protocol.ReceiverCurrent {
		return inventory
	}
	for _, origin := range a.committee.ListVoters() {
		if run := a.describeRun(origin); len(run.DigestPrefixes) > 0 {
			inventory.Runs = append(inventory.Runs, run)
		}
	}
	if len(inventory.Runs) == 0 || !a.committee.IsVoter(a.peers.Self()) {
		return nil
	}
	return inventory
}

// GetInventoryInterval returns the least time between inventory and the previous one to the same voter. Inventories
// grow with the backlog, and could otherwise fill a thin link by themselves.
func (a *Availability) GetInventoryInterval(inventory *protocol.Inventory) time.Duration {
	size := 0
	for _, run := range inventory.Runs {
		size += digestPrefixSize * len(run.DigestPrefixes) * (a.committee.VoterCount() - 1)
	}
	return min(time.Duration(size)*time.Second/inventoryBytesPerSecond, inventoryQueueFactor*a.timing.QueueingDelay())
}

// AcknowledgeAwaitedLanes tells leader of new batches in the lanes that its status lists, as the batch
// interval allows. Long runs lengthen that interval.
func (a *Availability) AcknowledgeAwaitedLanes(leader protocol.MemberID) {
	status := a.peers.GetStatus(leader)
	if status == nil || len(status.AwaitedLanes) == 0 || a.state != protocol.ReceiverCurrent || !a.pacer.IsReady() {
		return
	}
	digestCount := 0
	var runs []protocol.HeldRun
	for _, origin := range status.AwaitedLanes[:min(len(status.AwaitedLanes), len(a.lanes))] {
		if !a.committee.IsVoter(origin) || !a.lanes[origin].hasNewItems {
			continue
		}
		a.lanes[origin].hasNewItems = false
		if run := a.describeRun(origin); len(run.DigestPrefixes) > 0 && run.DigestPrefixes[0] != 0 {
			runs, digestCount = append(runs, run), digestCount+len(run.DigestPrefixes)
		}
	}
	if len(runs) == 0 {
		return
	}
	a.pacer.StartInterval(a.tuning.BatchInterval + a.timing.TickInterval()*time.Duration(digestCount)/(4*protocol.MaxHeldRunLength))
	a.runtime.Send(leader, &protocol.Inventory{Runs: runs})
}
