package bench

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// sessionPlan is one session's part of the load. Every shard computes the same list.
type sessionPlan struct {
	member int
	origin int
	share  float64
}

// getMemberShares returns each member's Zipf share of the traffic. Members for which canSend is
// false get none.
func getMemberShares(canSend []bool, skew float64) ([]float64, error) {
	shares := make([]float64, len(canSend))
	rank, total := 0, 0.0
	for member := range shares {
		if canSend[member] {
			rank++
			shares[member] = math.Pow(float64(rank), -skew)
			total += shares[member]
		}
	}
	if rank == 0 {
		return nil, errors.New("no member that can send has an account")
	}
	for member := range shares {
		shares[member] /= total
	}
	return shares, nil
}

// getDefaultSessionCount gives no session more than an even share of the replicas, because an
// origin's link carries n-1 copies of its traffic.
func getDefaultSessionCount(shares []float64) (sessionCount int) {
	for _, share := range shares {
		sessionCount += int(math.Ceil(share*float64(len(shares)) - 1e-9))
	}
	return sessionCount
}

// planSessions gives every sending member a session at its own replica, then adds sessions to
// whichever member has the most traffic per session, at the least loaded origin. With fewer sessions
// than members, only the busiest members send.
func planSessions(shares []float64, sessionCount int) []sessionPlan {
	var plans []sessionPlan
	counts := make([]int, len(shares))
	total := 0.0
	for member, share := range shares {
		if share > 0 && len(plans) < sessionCount {
			plans = append(plans, sessionPlan{member: member, origin: member})
			counts[member]++
			total += share
		}
	}
	firstCount := len(plans)
	getSessionShare := func(member int) float64 { return shares[member] / total / float64(counts[member]) }
	for len(plans) < sessionCount {
		busiest := slices.MaxFunc(plans[:firstCount], func(a, b sessionPlan) int {
			return cmp.Compare(getSessionShare(a.member), getSessionShare(b.member))
		})
		plans = append(plans, busiest)
		counts[busiest.member]++
	}
	originLoads := make([]float64, len(shares))
	for index := range plans {
		plan := &plans[index]
		if index >= firstCount {
			plan.origin = slices.Index(originLoads, slices.Min(originLoads))
		}
		plan.share = getSessionShare(plan.member)
		originLoads[plan.origin] += plan.share
	}
	return plans
}
