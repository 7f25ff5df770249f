package peers

import (
	"bytes"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// pingIntervals is the number of status intervals between two pings of a peer that has been measured.
	pingIntervals  = 30
	minPingSamples = 8
	// pingWindow is the number of samples kept for a peer.
	pingWindow = 16
	// A leader is misplaced if another's cost is lower by both of these, beyond the jitter.
	minGainMilliseconds = 4
	minGainPercent      = 20
	// placementIntervals is the number of status intervals between evaluations, and for which a preference lasts.
	placementIntervals = 10
	// confirmationCount is the number of further evaluations for which a gain must persist. Meanwhile every status
	// carries a ping, so the last evaluation shares no sample with the first.
	confirmationCount = 2
	unknownDistance   = protocol.DistanceUnknown
)

// preferenceLimit bounds how often a voter asks for another leader. Every move needs f+1 correct voters
// to ask at once, so false distances cannot cause more than about two moves per refill.
var preferenceLimit = tokenbucket.Limit{Rate: 1.0 / 120, Burst: 8}

type pingTarget struct {
	nonce  protocol.Nonce
	sentAt time.Duration
	// samples holds the newest round trips in milliseconds.
	samples []byte
}

// getJitter returns the milliseconds by which typical round trips to a quorum exceed the shortest.
func (p *Placement) getJitter() int {
	jitter, _ := p.table.findQuorumValue(func(peer *Peer) (time.Duration, bool) { return peer.jitter, true })
	return int(jitter.Milliseconds())
}

// Placement finds the voter that would lead with the lowest latency. See journal/leader-placement.md.
type Placement struct {
	runtime environment.Runtime
	table   *Table

	targets   []pingTarget
	distances []byte
	jitter    int

	evaluatedAt time.Duration
	budget      tokenbucket.Bucket
	// gainCount is the number of consecutive evaluations that found a gain over the leader of evaluatedView.
	gainCount int
	// misplacedView is evaluatedView while this replica prefers candidate, and otherwise 0.
	evaluatedView, misplacedView protocol.View
	candidate                    protocol.MemberID
}

// NewPlacement returns a placement that knows no distance.
func NewPlacement(runtime environment.Runtime, table *Table) *Placement {
	return &Placement{runtime: runtime, table: table}
}

func (p *Placement) getTarget(peer protocol.MemberID) *pingTarget {
	p.targets = ExtendList(p.targets, p.table.committee)
	return &p.targets[peer]
}

func (p *Placement) getEchoedDistance(peer protocol.MemberID) int {
	return int(p.table.peers[peer].distance.getLowest().Milliseconds())
}

// getDistance returns the shortest ping of peer. Echoes are far more numerous, and may lower it by what jitter
// can explain.
func (p *Placement) getDistance(peer protocol.MemberID) int {
	pinged := int(slices.Min(p.targets[peer].samples))
	return min(pinged, max(p.getEchoedDistance(peer), pinged-3*p.jitter))
}

// isDistanceOutdated reports whether the statuses of peer, which show a change of route sooner, contradict its pings.
func (p *Placement) isDistanceOutdated(peer protocol.MemberID) bool {
	pinged, echoed := p.getDistance(peer), min(p.getEchoedDistance(peer), unknownDistance)
	return max(pinged, echoed) > min(pinged, echoed)*5/4+minGainMilliseconds
}

func (p *Placement) isEvaluationDue() bool {
	return p.runtime.Now()-p.evaluatedAt >= placementIntervals*p.table.committee.StatusInterval
}

func (p *Placement) isConfirmingGain() bool {
	return p.gainCount > 0 && p.gainCount <= confirmationCount && !p.isEvaluationDue()
}

// SendPing measures the round trip to peer if that is due. Unlike the echo in a status, the reply to a nonce
// cannot make a peer seem closer than it is.
func (p *Placement) SendPing(peer protocol.MemberID) {
	target, now := p.getTarget(peer), p.runtime.Now()
	interval := pingIntervals * p.table.committee.StatusInterval
	if len(target.samples) < minPingSamples || p.isDistanceOutdated(peer) {
		interval = unknownDistance * time.Millisecond
	}
	if p.isConfirmingGain() && target.nonce == (protocol.Nonce{}) {
		interval = 0
	}
	if p.table.IsReachable(peer) && (target.sentAt == 0 || now-target.sentAt >= interval) {
		target.nonce, target.sentAt = p.runtime.NewNonce(), now
		p.runtime.Send(peer, &protocol.Ping{Nonce: target.nonce})
	}
}

// HandlePing answers a ping or records the answer to one.
func (p *Placement) HandlePing(from protocol.MemberID, ping *protocol.Ping) {
	if !ping.IsReply {
		p.runtime.Send(from, &protocol.Ping{Nonce: ping.Nonce, IsReply: true})
	} else if target := p.getTarget(from); ping.Nonce == target.nonce && target.nonce != (protocol.Nonce{}) {
		target.nonce, p.distances = protocol.Nonce{}, nil
		sample := byte(min((p.runtime.Now() - target.sentAt).Milliseconds(), unknownDistance))
		target.samples = append(target.samples[max(len(target.samples)-pingWindow+1, 0):], sample)
		sorted := slices.Sorted(slices.Values(target.samples))
		p.table.peers[from].jitter = time.Duration(sorted[len(sorted)/2]-sorted[0]) * time.Millisecond
	}
}

// FillStatus adds this replica's distances, lost links and preference to status.
func (p *Placement) FillStatus(status *protocol.Status) {
	status.Distances, status.MisplacedView = slices.Clone(p.getDistances()), p.misplacedView
	heardAfter := max(p.runtime.Now()-protocol.LinkTimeoutIntervals*p.table.committee.StatusInterval, 0)
	for member := range status.Distances {
		if peer := &p.table.peers[member]; member != int(p.table.self) && (peer.IsDown || peer.HeardAt <= heardAfter) {
			status.Distances[member] = protocol.DistanceUnreachable
		}
	}
}

func (p *Placement) getDistances() []byte {
	if count := p.table.committee.MemberCount(); len(p.distances) != count {
		p.distances = bytes.Repeat([]byte{unknownDistance}, count)
		for peer := range p.targets {
			if len(p.targets[peer].samples) >= minPingSamples {
				p.distances[peer] = byte(p.getDistance(protocol.MemberID(peer)))
			}
		}
		p.distances[p.table.self] = 0
	}
	return p.distances
}

// getCost estimates what leader adds to the latency of a request, in milliseconds of round trip: the distance
// from a median origin plus that to a quorum. Both are ranks, so Byzantine replicas keep them within the correct voters'.
func (p *Placement) getCost(leader protocol.MemberID) (cost int, isKnown bool) {
	var counts [unknownDistance + 1]int
	for _, voter := range p.table.committee.ListVoters() {
		distances := p.getDistances()
		if peer := &p.table.peers[voter]; p.table.isVoting(peer) {
			distances = peer.Status.Distances
		} else if voter != p.table.self {
			continue
		}
		if int(leader) < len(distances) {
			counts[min(distances[leader], unknownDistance)]++
		}
	}
	total, medianRank, quorum := 0, p.table.committee.VoterCount()/2+1, p.table.committee.Quorum()
	for distance, count := range counts[:unknownDistance] {
		if total < medianRank {
			cost = distance
		}
		if total += count; total >= quorum {
			return cost + distance, true
		}
	}
	return 0, false
}

// Tick reconsiders the leader of view, which is installed.
func (p *Placement) Tick(view protocol.View) {
	now, committee := p.runtime.Now(), p.table.committee
	if p.misplacedView != view {
		p.misplacedView = 0
	}
	if !p.isEvaluationDue() {
		return
	}
	previousCount := 0
	if p.evaluatedView == view {
		previousCount = p.gainCount
	}
	p.evaluatedAt, p.evaluatedView, p.misplacedView, p.gainCount, p.jitter = now, view, 0, 0, p.getJitter()
	current, isKnown := p.getCost(committee.Leader(view))
	if !isKnown || current < 2*minGainMilliseconds || p.table.timing.IsLoaded() {
		return
	}
	// Among equals the next in rotation wins, and a millisecond is measurement noise.
	lowest := current
	for offset := range protocol.View(committee.VoterCount()) {
		voter := committee.Leader(view + offset)
		if cost, isKnown := p.getCost(voter); isKnown && cost < lowest-2 && (voter == p.table.self || p.table.isVoting(&p.table.peers[voter])) {
			lowest, p.candidate = cost, voter
		}
	}
	if gain := current - lowest; gain >= 2*(minGainMilliseconds+p.jitter) && 100*gain >= minGainPercent*current {
		if p.gainCount = previousCount + 1; p.gainCount > confirmationCount && p.budget.TryTake(now, preferenceLimit, 1) {
			p.misplacedView = view
		}
	}
}

// FindBetterLeader returns the voter that should lead instead, if this replica and a quorum in all consider
// the leader of view misplaced.
func (p *Placement) FindBetterLeader(view protocol.View) (protocol.MemberID, bool) {
	if p.misplacedView != view || !p.table.committee.IsVoter(p.candidate) {
		return 0, false
	}
	_, found := p.table.findQuorumValue(func(peer *Peer) (time.Duration, bool) {
		return 0, p.table.isVoting(peer) && peer.Status.MisplacedView == view
	})
	return p.candidate, found
}

// GetProposalLag is Timing.GetBatchLag for the proposals of leader. The detour of a batch is at most a round trip between
// the leader and a relay, so a voter's own distance from a quorum counts only up to that which the leader reports.
func (t *Table) GetProposalLag(leader protocol.MemberID) time.Duration {
	lag, status := t.timing.GetBatchLag(), t.peers[leader].Status
	if status == nil || len(status.Distances) < t.committee.MemberCount() {
		return lag
	}
	var distances []byte
	for _, voter := range t.committee.ListVoters() {
		distances = append(distances, status.Distances[voter])
	}
	slices.Sort(distances)
	if distance := distances[t.committee.Quorum()-1]; distance < unknownDistance {
		lag -= max(t.timing.Distance()-time.Duration(distance)*time.Millisecond, 0)
	}
	return max(lag, t.timing.StatusInterval()/2)
}
