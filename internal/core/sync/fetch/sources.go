package fetch

import (
	"mirova.example/viewsync/internal/protocol"
)

// maxRequestsPerPeer bounds the outstanding requests of one priority to one peer.
const maxRequestsPerPeer = 4

// A request that may occupy its connection beyond the target latency counts as slowRequestLoad requests, so that a
// peer gets at most maxSlowRequestsPerPeer and all connections are used.
const (
	maxSlowRequestsPerPeer = 2
	slowRequestLoad        = maxRequestsPerPeer - 1
)

// maxBackfillBackoffTimeouts bounds the time between two rounds of a backfill job, in base timeouts.
const maxBackfillBackoffTimeouts = 4

// backfillDemotionTimeouts extends a demotion for backfill, all of which waits for each slow peer.
const backfillDemotionTimeouts = 120

// A peer's cost is the number of its unanswered requests, plus these.
const (
	// Every commit waits for the leader.
	leaderCost         = 2
	unlikelyHolderCost = 4
	// A job that has lost a timeout prefers the peers that have just delivered.
	unprovenCost = 3
	demotedCost  = 8
)

// choosePeer returns the cheapest reachable peer that j has not asked in this round, in rotation. Every
// peer that j does not exclude gets a turn in each round, whatever it claims and however it has done.
func (s *Scheduler) choosePeer(j *Job) (chosen protocol.MemberID, found bool) {
	now := s.runtime.Now()
	if j.roundEndsAt > 0 && now >= j.roundEndsAt {
		j.askedPeers, j.roundEndsAt = j.askedPeers[:0], 0
	}
	loads := s.getPeerLoads(j)
	if j.Holder != nil && s.peers.IsReachable(*j.Holder) && loads[*j.Holder] < maxRequestsPerPeer {
		return *j.Holder, true
	}
	for _, peer := range j.askedPeers {
		loads[peer] = maxRequestsPerPeer
	}
	lowestCost, stride := 0, getStride(len(loads))
	for offset := range loads {
		peer := protocol.MemberID((int(s.lastPeer) + (1+offset)*stride) % len(loads))
		if loads[peer] >= maxRequestsPerPeer || !s.peers.IsReachable(peer) || j.IsExcluded != nil && j.IsExcluded(peer) {
			continue
		}
		if cost := loads[peer] + s.getPeerCost(peer, j); !found || cost < lowestCost {
			chosen, lowestCost, found = peer, cost, true
		}
	}
	if found {
		s.lastPeer = chosen
	} else if j.roundEndsAt == 0 && len(j.askedPeers) > 0 {
		// Data that nobody has is asked for ever more rarely.
		maxBackoff := s.peers.Committee().BaseTimeout / 2
		if j.Priority == PriorityBackfill {
			maxBackoff = maxBackfillBackoffTimeouts * s.peers.Committee().BaseTimeout
		}
		j.backoff = min(max(2*j.backoff, s.timing.TickInterval()), maxBackoff)
		j.roundEndsAt = now + j.backoff
	}
	return chosen, found
}

// getStride returns a step near a third of memberCount with which a rotation reaches every member.
// Members with adjacent numbers often share a site, and so a failure.
func getStride(memberCount int) int {
	for stride := memberCount/3 + 1; ; stride++ {
		divisor, remainder := memberCount, stride
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return stride
		}
	}
}

// getPeerLoads counts each member's outstanding requests of the priority of j. A member that has one for j is fully loaded.
// A probe disregards those that have timed out, or lost requests would in the end leave it no peer.
func (s *Scheduler) getPeerLoads(j *Job) []int {
	loads := make([]int, len(s.demotedUntil))
	for _, a := range s.attempts {
		if a.state == abandoned || a.state == timedOut && s.probe.isDue && s.peers.GetBacklog(a.peer, protocol.ClassBulk) == 0 {
			continue
		}
		if a.job == j {
			loads[a.peer] += maxRequestsPerPeer
		} else if a.job.Priority == j.Priority {
			loads[a.peer] += s.getRequestLoad(a)
		}
	}
	return loads
}

func (s *Scheduler) getRequestLoad(a *attempt) int {
	expectedLatency := s.window.samples[a.peer].latest
	if a.job.Priority == PriorityState {
		expectedLatency = s.window.getConnectionTime(a.size)
	}
	if expectedLatency > s.window.getTargetLatency() {
		return slowRequestLoad
	}
	return 1
}

func (s *Scheduler) getPeerCost(peer protocol.MemberID, j *Job) (cost int) {
	if status := s.peers.GetPeer(peer).Status; j.IsLikelyHolder != nil && (status == nil || !j.IsLikelyHolder(status)) {
		cost += unlikelyHolderCost
	}
	if peer == s.getLeader() {
		cost += leaderCost
	}
	if until := s.demotedUntil[peer]; s.runtime.Now() < until {
		cost += demotedCost
	} else if j.Priority == PriorityBackfill && until > 0 && s.runtime.Now() < until+backfillDemotionTimeouts*s.peers.Committee().BaseTimeout {
		cost += unprovenCost
	}
	if s.probe.isDue && s.peers.GetBacklog(peer, protocol.ClassBulk) > 0 {
		cost += demotedCost // A probe can overtake nothing on that connection.
	}
	if j.lostTimeouts >= 1 && s.window.samples[peer].lowest == 0 {
		cost += unprovenCost
	}
	return cost
}
