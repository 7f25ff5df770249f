package chaos

import (
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/testing/checker"
)

// topology is what the runner has done to the cluster. It decides which promises apply.
type topology struct {
	isByzantine []bool
	isUp        []bool // a voter that is started and not paused
	voters      []int
	cuts        network.Cuts
	hungDisks   map[int]bool
}

func (t *topology) getQuorum() int { return checker.GetQuorum(len(t.voters)) }

// periods lists when a condition held. The last interval has no end while it still holds.
type periods []checker.Interval

// update records that the condition began at start, or ended at end.
func (p *periods) update(holds bool, start, end time.Time) {
	isOpen := len(*p) > 0 && (*p)[len(*p)-1].End == math.MaxInt64
	if holds && !isOpen {
		*p = append(*p, checker.Interval{Start: start.UnixNano(), End: math.MaxInt64})
	} else if !holds && isOpen {
		(*p)[len(*p)-1].End = end.UnixNano()
	}
}

// cutLinks cuts every link between a replica and a different peer, in one direction or in both.
func (t *topology) cutLinks(replicas, peers []int, direction scenario.Direction) {
	for _, replica := range replicas {
		for _, peer := range peers {
			if replica != peer && direction != scenario.Incoming {
				t.cuts[network.Link{From: replica, To: peer}] = true
			}
			if replica != peer && direction != scenario.Outgoing {
				t.cuts[network.Link{From: peer, To: replica}] = true
			}
		}
	}
}

// listOthers returns the replicas that are not in replicas.
func (t *topology) listOthers(replicas []int) []int {
	var others []int
	for replica := range t.isUp {
		if !slices.Contains(replicas, replica) {
			others = append(others, replica)
		}
	}
	return others
}

func (t *topology) countCutDirections(a, b int) int {
	count := 0
	for _, link := range []network.Link{{From: a, To: b}, {From: b, To: a}} {
		if t.cuts[link] {
			count++
		}
	}
	return count
}

// findConnectedQuorum returns correct replicas that can all reach each other, or nil if it finds fewer
// than a quorum. It repeatedly removes the replica with the most cut links, the highest-numbered first.
func (t *topology) findConnectedQuorum() []int {
	var members []int
	for replica, isUp := range t.isUp {
		if isUp && !t.isByzantine[replica] && !t.hungDisks[replica] {
			members = append(members, replica)
		}
	}
	for len(members) >= t.getQuorum() {
		worstIndex, worstCount := 0, 0
		for index, replica := range members {
			count := 0
			for _, peer := range members {
				count += t.countCutDirections(replica, peer)
			}
			if count >= worstCount {
				worstIndex, worstCount = index, count
			}
		}
		if worstCount == 0 {
			return members
		}
		members = slices.Delete(members, worstIndex, worstIndex+1)
	}
	return nil
}

// canCommit reports whether any quorum, Byzantine replicas included, could exchange messages over any path. If it
// is false, nothing may be saved.
func (t *topology) canCommit() bool {
	isVisited := make([]bool, len(t.isUp))
	var countReachable func(replica int) int
	countReachable = func(replica int) int {
		if isVisited[replica] || !t.isUp[replica] {
			return 0
		}
		isVisited[replica] = true
		count := 1
		for peer := range t.isUp {
			if t.countCutDirections(replica, peer) < 2 {
				count += countReachable(peer)
			}
		}
		return count
	}
	for replica := range t.isUp {
		if countReachable(replica) >= t.getQuorum() {
			return true
		}
	}
	return false
}

// hasVotingQuorum reports whether a quorum of replicas that can vote, Byzantine replicas included, all reach each other.
func (t *topology) hasVotingQuorum(hasLostVotes func(replica int) bool) bool {
	voters := topology{isByzantine: make([]bool, len(t.isUp)), isUp: make([]bool, len(t.isUp)), voters: t.voters, cuts: t.cuts, hungDisks: t.hungDisks}
	for replica, isUp := range t.isUp {
		voters.isUp[replica] = isUp && !hasLostVotes(replica)
	}
	return voters.findConnectedQuorum() != nil
}
