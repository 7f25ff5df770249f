package mempool

import (
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// An origin sends directly half an equal share of the cluster's payload, plus Tuning.DirectBytesPerSecond,
	// which it can save up for a time that grows with the load. In a loaded cluster it sends a whole share: relays cost CPU
	// time, and votes are then a negligible part of the uplink.
	minDirectBurstSeconds, maxDirectBurstSeconds = 4, 32
	// maxBurstCopyCount is the number of copies up to which relays save too little to shorten that time.
	maxBurstCopyCount = 9
	// A relay forwards at most relayShareFactor equal shares of an origin's committed payload, of which a
	// correct origin plans to use two thirds.
	relayShareFactor = 3
	// relayBackoffTimeouts is the first period, in base timeouts, for which a report against a relay counts.
	relayBackoffTimeouts = 60
	// maxRouteCount is the number of relayed batches for which the relay is remembered.
	maxRouteCount = 256
)

type route struct {
	position protocol.Position
	relay    protocol.MemberID
}

type relayState struct {
	// outstandingBytes is what the relay has been given beyond its share of the committed payload.
	outstandingBytes int
	// reports is indexed by the voter that distrusts the relay; nil if none has.
	reports  []peers.Backoff
	failedAt time.Duration
}

func (r *relayState) listReporters(now time.Duration) (voters []protocol.MemberID) {
	for voter := range r.reports {
		if r.reports[voter].IsActive(now) {
			voters = append(voters, protocol.MemberID(voter))
		}
	}
	return voters
}

// Disseminator sends this origin's batches. A busy origin sends each to the leader and to one relay, which
// forwards it to the rest, so that every uplink carries about one copy of the cluster's payload. The forwarded
// copy takes two hops, as the proposal does.
type Disseminator struct {
	*Lanes

	leader       protocol.MemberID
	directBudget tokenbucket.Bucket
	relays       []relayState
	nextRelay    int
	routes       []route
}

// NewDisseminator returns the disseminator of this replica's lane in lanes.
func NewDisseminator(lanes *Lanes) *Disseminator {
	return &Disseminator{Lanes: lanes, relays: make([]relayState, len(lanes.lanes)), nextRelay: int(lanes.peers.Self())}
}

// EnterView takes the leader of a new view.
func (d *Disseminator) EnterView(leader protocol.MemberID) { d.leader = leader }

// getDirectLimit allows a burst of all copies of two full batches, so that a backlog is spread over the relays.
func (d *Disseminator) getDirectLimit() tokenbucket.Limit {
	rate := float64(d.tuning.DirectBytesPerSecond)
	burst := maxDirectBurstSeconds * rate
	if copyCount := d.committee.VoterCount() - 1; copyCount > maxBurstCopyCount {
		burst = min(burst, float64(2*copyCount*getTargetBatchWeight(d.committee, d.timing.GetWeightPerBaseTimeout())))
	}
	return tokenbucket.Limit{Rate: rate, Burst: max(burst, minDirectBurstSeconds*rate)}
}

// getRelayShare returns one relay's equal share of size bytes.
func getRelayShare(committee *protocol.Committee, size uint32) int {
	return int(size) / (committee.Quorum() - 2)
}

// HandleCommit adds the shares of a committed batch of any origin to the budgets.
func (d *Disseminator) HandleCommit(ref *protocol.BatchRef) {
	now, limit := d.runtime.Now(), d.getDirectLimit()
	directShare := float64(ref.Size)
	if !d.timing.IsLoaded() {
		directShare /= 2
	}
	d.directBudget.SetTokens(now, limit, min(d.directBudget.GetTokens(now, limit)+directShare, limit.Burst))
	if ref.Origin != d.peers.Self() {
		return
	}
	for index := range d.relays {
		relay := &d.relays[index]
		relay.outstandingBytes = max(relay.outstandingBytes-(relayShareFactor-1)*getRelayShare(d.committee, ref.Size), 0)
	}
}

// SendBatch sends a new batch to every voter and observer, and reports whether it used a relay.
func (d *Disseminator) SendBatch(batch *protocol.Batch) bool {
	cost := float64(batch.Size) * float64(d.committee.VoterCount()-1)
	if !d.directBudget.TryTake(d.runtime.Now(), d.getDirectLimit(), cost) {
		if request := d.chooseRoute(batch); request != nil {
			d.relays[request.Relay].outstandingBytes += int(batch.Size)
			d.routes = append(d.routes[max(len(d.routes)-maxRouteCount, 0):], route{position: batch.Position, relay: request.Relay})
			d.runtime.Send(request.Relay, request)
			for _, voter := range request.Direct {
				d.runtime.Send(voter, request)
			}
			return true
		}
	}
	d.pushBatch(batch)
	return false
}

// chooseRoute returns the request for the next relay with the fewest reports among those that are near, healthy and
// within their share, or nil. Among equals it avoids a slow one, which would delay every vote for the batch. The leader gets
// its copy directly, and so do the reporters within the direct budget.
func (d *Disseminator) chooseRoute(batch *protocol.Batch) (request *protocol.RelayRequest) {
	voters, first, lowestCost := d.committee.ListVoters(), d.nextRelay+1, math.MaxInt
	for offset := 0; offset < len(voters) && lowestCost > 0; offset++ {
		voter := voters[(first+offset)%len(voters)]
		relay := &d.relays[voter]
		if voter == d.leader || !d.peers.IsNearAndHealthy(voter) || relay.outstandingBytes > protocol.MaxBatchWeight/2 ||
			d.verifier.WasQuarantined(voter, relayBackoffTimeouts*d.committee.BaseTimeout) {
			continue
		}
		reporters := relay.listReporters(d.runtime.Now())
		cost := 2 * len(reporters)
		if d.peers.IsSlowerThanMedian(voter) {
			cost++
		}
		if cost < lowestCost {
			request = &protocol.RelayRequest{Batch: batch, Relay: voter, Direct: reporters}
			lowestCost, d.nextRelay = cost, (first+offset)%len(voters)
		}
	}
	if request == nil {
		return nil
	}
	request.Direct = slices.DeleteFunc(request.Direct, func(voter protocol.MemberID) bool {
		return voter == d.leader || d.getReceiverState(voter) == protocol.ReceiverPaused ||
			!d.directBudget.TryTake(d.runtime.Now(), d.getDirectLimit(), float64(batch.Size))
	})
	if d.leader != d.peers.Self() {
		request.Direct = slices.Insert(request.Direct, 0, d.leader)
	}
	return request
}

// findRelay returns the relay that was given the batch at position.
func (d *Disseminator) findRelay(position protocol.Position) (protocol.MemberID, bool) {
	index, found := slices.BinarySearchFunc(d.routes, position, func(r route, target protocol.Position) int { return r.position.Compare(target) })
	if !found {
		return 0, false
	}
	return d.routes[index].relay, true
}

// HandleMissedBatch reports the relay of this origin's batch at position, which a voter had to fetch.
func (d *Disseminator) HandleMissedBatch(from protocol.MemberID, position protocol.Position) {
	if relay, found := d.findRelay(position); found && d.reportRelay(from, relay) {
		d.runtime.Mark("relay_missed_a_voter")
		if state, now := &d.relays[relay], d.runtime.Now(); len(state.listReporters(now)) > d.committee.MaxFaulty() {
			state.failedAt = now
		}
	}
}

// ListFailedRelays returns the relays that have just got their (f+1)-th report, so that not every origin has to try them.
func (d *Disseminator) ListFailedRelays() (relays []protocol.MemberID) {
	for relay := range d.relays {
		if failedAt := d.relays[relay].failedAt; failedAt > 0 && d.runtime.Now()-failedAt < d.committee.BaseTimeout {
			relays = append(relays, protocol.MemberID(relay))
		}
	}
	return relays
}

// HandleStatus counts each relay that has failed another origin as reported by that origin.
func (d *Disseminator) HandleStatus(from protocol.MemberID, status *protocol.Status) {
	for _, relay := range status.FailedRelays {
		if d.committee.IsVoter(relay) {
			d.reportRelay(from, relay)
		}
	}
}

// reportRelay returns whether the report is new. A false one costs a direct copy for its sender, and lets faulty
// relays take their turns first.
func (d *Disseminator) reportRelay(from, relay protocol.MemberID) bool {
	state := &d.relays[relay]
	state.reports = peers.ExtendList(state.reports, d.committee)
	return from != relay && state.reports[from].RecordFailure(d.runtime.Now(), relayBackoffTimeouts*d.committee.BaseTimeout)
}
