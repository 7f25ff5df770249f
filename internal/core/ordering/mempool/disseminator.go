package mempool

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// An origin sends directly half an equal share of the cluster's payload, plus Tuning.DirectBytesPerSecond,
	// which it can save up for a time that grows with the load. In a saturated cluster it sends a whole share: relays cost CPU
	// time, and votes are then a negligible part of the uplink.
	minDirectBurstSeconds, maxDirectBurstSeconds = 4, 32
	// maxBurstCopyCount is the number of copies up to which relays save too little to shorten that time.
	maxBurstCopyCount = 9
	// A relay forwards at most relayShareFactor equal shares of an origin's committed payload, of which a
	// correct origin plans to use two thirds.
	relayShareFactor = 3
	// A relay is not trusted to reach a voter that missed a batch for firstPenaltyTimeouts base timeouts. That
	// grows eightfold with each of the next maxPenaltySteps misses.
	firstPenaltyTimeouts = 60
	maxPenaltySteps      = 2
	// maxRouteCount is the number of relayed batches for which the relay is remembered.
	maxRouteCount = 256
)

type route struct {
	position protocol.Position
	relay    protocol.MemberID
}

type penalty struct {
	until time.Duration
	count int
}

// start begins the next, longer period unless one is running, and reports whether it did.
func (p *penalty) start(now, baseTimeout time.Duration) bool {
	if now < p.until {
		return false
	}
	p.until, p.count = now+firstPenaltyTimeouts*baseTimeout<<(3*p.count), min(p.count+1, maxPenaltySteps)
	return true
}

type relayState struct {
	// demotion runs after any voter has missed a batch.
	demotion penalty
	// This origin lists the relay as failed until failedUntil, and another does until reportedUntil.
	failedUntil, reportedUntil time.Duration
	// resentUntil is set when a batch that the relay was given has to be resent.
	resentUntil time.Duration
	// outstandingBytes is what the relay has been given beyond its share of the committed payload.
	outstandingBytes int
	// penalties is indexed by the voter that missed a batch; nil if none has.
	penalties []penalty
}

// Disseminator sends this origin's batches. A busy origin sends each to the leader and to one relay, which
// forwards it to the rest, so that every uplink carries about one copy of the cluster's payload. The forwarded
// copy takes two hops, as the proposal does.
type Disseminator struct {
	runtime   environment.Runtime
	committee *protocol.Committee
	peers     *peers.Table
	verifier  *peers.Verifier
	tuning    *environment.Tuning

	leader       protocol.MemberID
	directBudget tokenbucket.Bucket
	relays       []relayState
	nextRelay    int
	routes       []route
}

// NewDisseminator returns the disseminator of the current epoch of table.
func NewDisseminator(runtime environment.Runtime, table *peers.Table, verifier *peers.Verifier, tuning *environment.Tuning) *Disseminator {
	return &Disseminator{
		runtime: runtime, committee: table.Committee(), peers: table, verifier: verifier, tuning: tuning,
		relays: make([]relayState, table.Committee().MemberCount()), nextRelay: int(table.Self()),
	}
}

// EnterView takes the leader of a new view.
func (d *Disseminator) EnterView(leader protocol.MemberID) { d.leader = leader }

// getDirectLimit allows a burst of all copies of two full batches, so that a backlog is spread over the relays.
func (d *Disseminator) getDirectLimit() tokenbucket.Limit {
	rate := float64(d.tuning.DirectBytesPerSecond)
	burst := maxDirectBurstSeconds * rate
	if copyCount := d.committee.VoterCount() - 1; copyCount > maxBurstCopyCount {
		burst = min(burst, float64(2*copyCount*getTargetBatchWeight(d.committee, d.peers.Timing().GetRecentWeight())))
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
	if !d.peers.Timing().IsSaturated() {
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
	d.runtime.Broadcast(batch)
	return false
}

// relayRank orders relays by the evidence against them.
type relayRank int

const (
	rankReliable relayRank = iota
	// rankMissed follows one voter's report, which may also come from a rejoiner or a liar.
	rankMissed
	// rankFailed follows invalid input or another origin's report, so that not every origin has to try the relay.
	rankFailed
	// rankResent follows this origin's own observation, so false reports cannot rank a correct relay as low.
	rankResent
)

func (d *Disseminator) getRank(voter protocol.MemberID) relayRank {
	switch relay, now := &d.relays[voter], d.runtime.Now(); {
	case now < relay.resentUntil:
		return rankResent
	case now < relay.reportedUntil || d.verifier.WasQuarantined(voter, firstPenaltyTimeouts*d.committee.BaseTimeout):
		return rankFailed
	case now < relay.demotion.until:
		return rankMissed
	}
	return rankReliable
}

// chooseRoute returns the request for a relay of the best rank that has one available, or nil.
func (d *Disseminator) chooseRoute(batch *protocol.Batch) (request *protocol.RelayRequest) {
	for rank := rankReliable; rank <= rankResent && request == nil; rank++ {
		request = d.findRoute(batch, rank)
	}
	return request
}

// findRoute returns the request for the next relay of rank that is near, healthy and within its share, or nil.
func (d *Disseminator) findRoute(batch *protocol.Batch, rank relayRank) *protocol.RelayRequest {
	voters, now := d.committee.ListVoters(), d.runtime.Now()
	for range voters {
		d.nextRelay = (d.nextRelay + 1) % len(voters)
		voter := voters[d.nextRelay]
		relay := &d.relays[voter]
		if voter == d.leader || !d.peers.IsNearAndHealthy(voter) || relay.outstandingBytes > protocol.MaxBatchWeight/2 || d.getRank(voter) != rank {
			continue
		}
		request := &protocol.RelayRequest{Batch: batch, Relay: voter}
		if d.leader != d.peers.Self() {
			request.Direct = append(request.Direct, d.leader)
		}
		for receiver, penalty := range relay.penalties {
			if now < penalty.until && protocol.MemberID(receiver) != d.leader {
				request.Direct = append(request.Direct, protocol.MemberID(receiver))
			}
		}
		if len(request.Direct) <= d.committee.WeakQuorum() {
			return request
		}
	}
	return nil
}

// findRelay returns the relay that was given the batch at position.
func (d *Disseminator) findRelay(position protocol.Position) (protocol.MemberID, bool) {
	index, found := slices.BinarySearchFunc(d.routes, position, func(r route, target protocol.Position) int { return r.position.Compare(target) })
	if !found {
		return 0, false
	}
	return d.routes[index].relay, true
}

// ResendBatch sends an overdue batch to everyone, and ranks its relay last. No voter reports a relay that
// drops a batch which the leader does not propose.
func (d *Disseminator) ResendBatch(batch *protocol.Batch) {
	if voter, found := d.findRelay(batch.Position); found {
		d.relays[voter].resentUntil = d.runtime.Now() + firstPenaltyTimeouts*d.committee.BaseTimeout
	}
	d.runtime.Broadcast(batch)
}

// HandleMissedBatch stops relying on a relay for the voter that had to fetch its batch. A false report costs
// a direct copy for its sender, and lets faulty relays take their turns before that relay.
func (d *Disseminator) HandleMissedBatch(from protocol.MemberID, missed *protocol.MissedBatch) {
	voter, found := d.findRelay(missed.Position)
	if !found || voter == from {
		return
	}
	relay, now := &d.relays[voter], d.runtime.Now()
	relay.penalties = peers.ExtendList(relay.penalties, d.committee)
	if relay.penalties[from].start(now, d.committee.BaseTimeout) {
		d.runtime.Mark("relay_missed_a_voter")
		relay.demotion.start(now, d.committee.BaseTimeout)
		missedCount := 0
		for _, penalty := range relay.penalties {
			if now < penalty.until {
				missedCount++
			}
		}
		if missedCount > d.committee.MaxFaulty() {
			relay.failedUntil = relay.demotion.until
		}
	}
}

// ListFailedRelays returns the relays through which batches of this origin have missed more than f voters.
func (d *Disseminator) ListFailedRelays() (relays []protocol.MemberID) {
	now := d.runtime.Now()
	for relay := range d.relays {
		if now < d.relays[relay].failedUntil {
			relays = append(relays, protocol.MemberID(relay))
		}
	}
	return relays
}

// HandleStatus demotes the relays that have failed another origin. A false list changes only the order in which
// relays are used, and one with more than f entries shows congestion rather than faults.
func (d *Disseminator) HandleStatus(status *protocol.Status) {
	for _, relay := range status.FailedRelays {
		if d.committee.IsVoter(relay) && len(status.FailedRelays) <= d.committee.MaxFaulty() {
			d.relays[relay].reportedUntil = d.runtime.Now() + d.committee.BaseTimeout
		}
	}
}
