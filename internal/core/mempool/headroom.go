package mempool

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// A replica cannot catch up with a cluster that commits as fast as its link or CPU can follow. So under heavy load each
// origin admits only the load share of its unlimited rate; see peers.Table.UpdateLoadShare. A voter may misreport its lag,
// so the limit never applies below heavyBytesPerSecond and is lifted periodically. The heavy load may be that of faulty
// lanes, so no limit is below the origin's fair share of rejoinBytesPerSecond.
const (
	// heavyBytesPerSecond is about three times the payload of 40,000 payments a second.
	heavyBytesPerSecond = 12 << 20
	// rejoinBytesPerSecond still carries that payload, with envelopes, beside the equal shares of f faulty lanes.
	rejoinBytesPerSecond = 6656 << 10
	// Each instruction with a deadline protects bytesPerDeadline, which carries an instant payment even at
	// peers.MinSustainedShare. maxProtectedBytesPerSecond is that of 40,000 a second.
	bytesPerDeadline           = 890
	maxProtectedBytesPerSecond = 34 << 20
	// lightBytesPerSecond is too little to be the result of the limit, so it lifts the limit.
	lightBytesPerSecond = heavyBytesPerSecond * 2 / 5
	// rateRetention is the least part of the unlimited rate that outlasts a measurement. A load below the cluster's
	// capacity is thus not limited again as soon as its backlog has drained.
	rateRetention = 0.9
	// limitedTimeouts is the age at which an unlimited rate must be measured again.
	limitedTimeouts = 20
	// From minPinnedShare to peers.MinSustainedShare the lag costs its voter little and is probably false, so that age is only pinnedTimeouts, or 0 if the last measurement
	// exceeded the one before it by risingFactor. A Byzantine replica could otherwise hold a load at the rate of its first moments.
	pinnedTimeouts = 8
	risingFactor   = 1.1
	minPinnedShare = 0.9 * peers.MinSustainedShare
	// Below minMeasuredShare, a lag uses up the shared reserve within 16 s, and a measurement would delay a real rejoin.
	minMeasuredShare = 0.5 * peers.MinSustainedShare
	// meanTimeouts is the time constant of a lane's mean rate. It spans a stall by faulty leaders and the burst after it.
	meanTimeouts = 10
	// peakBytesPerSecond is a mean rate that the standard load does not reach even with such a burst.
	peakBytesPerSecond = heavyBytesPerSecond / 2
)

// headroom limits admission in favor of a peer that is catching up.
type headroom struct {
	runtime   environment.Runtime
	committee *protocol.Committee
	self      protocol.MemberID

	// lanes is indexed by origin. fairShare is the result of computeFairShare at measuredAt.
	lanes     []laneRate
	fairShare float64
	// isPeakProven is set if correct lanes alone exceeded peakBytesPerSecond at unlimitedAt.
	isPeakProven bool

	// totalBytes counts the payload committed since measuredAt. lowestShare is the lowest load share that applied in
	// that period.
	totalBytes  float64
	measuredAt  time.Duration
	lowestShare float64
	// unlimitedRate is this origin's bytes per second in the last period without a limit, which ended at
	// unlimitedAt. It is 0 if the load was light.
	unlimitedRate float64
	unlimitedAt   time.Duration
	// unlimitedTotalRate is the cluster's rate in that period. isRising compares it with the one before it.
	unlimitedTotalRate float64
	isRising           bool
	// isMeasuring lifts the limit until a whole period has had none, whatever share a voter causes meanwhile.
	isMeasuring bool
	// deadlineCount is the result of Runtime.CountDeadlines at measuredAt. deadlineRate is its recent increase per second.
	deadlineCount uint64
	deadlineRate  float64
	// bytesPerSecond is the limit, or 0. paidUntil is when it covers what has been admitted.
	bytesPerSecond float64
	paidUntil      time.Duration
	// memberPaidUntil is the same for each member's share of the limit.
	memberPaidUntil []time.Duration
}

// laneRate holds the bytes that a lane has committed since measuredAt, and its mean bytes per second until then.
type laneRate struct{ bytes, mean float64 }

func newHeadroom(runtime environment.Runtime, committee *protocol.Committee, self protocol.MemberID) headroom {
	h := headroom{
		runtime: runtime, committee: committee, self: self, measuredAt: runtime.Now(), lowestShare: 1,
		lanes: make([]laneRate, committee.MemberCount()), memberPaidUntil: make([]time.Duration, committee.QuotaCount()),
	}
	h.deadlineCount = h.countDeadlines()
	return h
}

func (h *headroom) recordCommit(ref *protocol.BatchRef) {
	h.totalBytes += float64(ref.Size)
	h.lanes[ref.Origin].bytes += float64(ref.Size)
}

// listOtherRates returns the mean rates of the other voters' lanes in ascending order, without the excludedCount highest.
func (h *headroom) listOtherRates(excludedCount int) (rates []float64) {
	for _, voter := range h.committee.ListVoters() {
		if voter != h.self {
			rates = append(rates, h.lanes[voter].mean)
		}
	}
	slices.Sort(rates)
	return rates[:len(rates)-excludedCount]
}

// getProvenRate returns a lower bound of the correct lanes' total mean rate.
func (h *headroom) getProvenRate() float64 {
	total := h.lanes[h.self].mean
	for _, rate := range h.listOtherRates(h.committee.MaxFaulty()) {
		total += rate
	}
	return total
}

// computeFairShare returns this origin's max-min fair share of rejoinBytesPerSecond. Unless isPeakProven, the f heaviest
// other lanes count for an equal share each. The rest, over two thirds, carries the standard load in any distribution.
func (h *headroom) computeFairShare() float64 {
	excludedCount := h.committee.MaxFaulty()
	if h.isPeakProven {
		excludedCount = 0
	}
	rates := h.listOtherRates(excludedCount)
	remaining := rejoinBytesPerSecond * (1 - float64(excludedCount)/float64(h.committee.VoterCount()))
	for ; len(rates) > 0 && rates[0] < remaining/float64(len(rates)+1); rates = rates[1:] {
		remaining -= rates[0]
	}
	return remaining / float64(len(rates)+1)
}

// isLoadHeavy reports whether the cluster exceeded heavyBytesPerSecond in the last period without a limit.
func (h *headroom) isLoadHeavy() bool { return h.unlimitedRate > 0 }

// getProtectedShare returns the share of the cluster's unlimited rate that its instructions with deadlines protect. A limit
// makes those expire, and a voter that merely lags is not worth that. See journal/bugs/r2049-slow-voter.md.
func (h *headroom) getProtectedShare() float64 {
	if !h.isLoadHeavy() {
		return 0
	}
	return min(bytesPerDeadline*h.deadlineRate, maxProtectedBytesPerSecond) / h.unlimitedTotalRate
}

func (h *headroom) countDeadlines() uint64 {
	if h.runtime.CountDeadlines == nil {
		return 0
	}
	return h.runtime.CountDeadlines()
}

// updateLimit is called at each tick with the result of peers.Table.UpdateLoadShare.
func (h *headroom) updateLimit(share float64) {
	if h.runtime.Now()-h.measuredAt >= h.committee.BaseTimeout {
		h.endPeriod(share)
	}
	isLimited := share < 1 && h.isLoadHeavy()
	h.isMeasuring = isLimited && (h.isMeasuring || h.isRateOutdated(share))
	if !isLimited || h.isMeasuring {
		h.bytesPerSecond = 0
		return
	}
	if h.bytesPerSecond == 0 {
		h.runtime.Mark("admission_limited_for_rejoin")
	}
	h.lowestShare = min(h.lowestShare, share)
	h.bytesPerSecond = max(h.fairShare, share*h.unlimitedRate)
}

// isRateOutdated becomes true at every share that a voter can sustain, since a faulty lane may have set the rate.
func (h *headroom) isRateOutdated(share float64) bool {
	age := h.measuredAt - h.unlimitedAt
	if share >= minPinnedShare && share <= peers.MinSustainedShare {
		return h.isRising || age >= pinnedTimeouts*h.committee.BaseTimeout
	}
	return share >= minMeasuredShare && age >= limitedTimeouts*h.committee.BaseTimeout
}

// endPeriod updates the rates with the bytes committed since measuredAt.
func (h *headroom) endPeriod(share float64) {
	now := h.runtime.Now()
	seconds := (now - h.measuredAt).Seconds()
	ownRate := h.lanes[h.self].bytes / seconds
	totalRate := h.totalBytes / seconds
	// The count follows this replica's execution, so the rate must outlast a stall of that.
	deadlineCount := h.countDeadlines()
	h.deadlineRate = max(float64(deadlineCount-h.deadlineCount)/seconds, rateRetention*h.deadlineRate)
	h.deadlineCount = deadlineCount
	sampleWeight := min(seconds/(meanTimeouts*h.committee.BaseTimeout).Seconds(), 1)
	for origin, lane := range h.lanes {
		h.lanes[origin] = laneRate{mean: lane.mean + sampleWeight*(lane.bytes/seconds-lane.mean)}
	}
	isLight := totalRate < lightBytesPerSecond && min(h.lowestShare, share) >= peers.MinSustainedShare
	if h.lowestShare == 1 || isLight {
		retainedRate := rateRetention * h.unlimitedRate
		h.unlimitedRate = 0
		if totalRate > heavyBytesPerSecond {
			// An idle origin still admits a share, for the clients that turn to it.
			h.unlimitedRate = max(ownRate, retainedRate, totalRate/float64(2*h.committee.VoterCount()))
		}
		h.isPeakProven = h.getProvenRate() > peakBytesPerSecond
		h.isRising = totalRate > risingFactor*h.unlimitedTotalRate
		h.unlimitedTotalRate = totalRate
		h.unlimitedAt = now
		h.isMeasuring = false
	}
	h.fairShare = h.computeFairShare()
	h.totalBytes = 0
	h.measuredAt = now
	h.lowestShare = 1
}

// isExhausted reports whether more has been admitted than the limit allows, and of member more than an equal share. So a
// light member does not wait behind those that use up the limit.
func (h *headroom) isExhausted(member int) bool {
	now := h.runtime.Now()
	return h.bytesPerSecond > 0 && h.paidUntil > now+h.committee.StatusInterval && h.memberPaidUntil[member] > now
}

func (h *headroom) recordAdmission(member int, request *protocol.Request) {
	if h.bytesPerSecond > 0 {
		now, cost := h.runtime.Now(), time.Duration(float64(request.Size())/h.bytesPerSecond*float64(time.Second))
		h.paidUntil = max(h.paidUntil, now) + cost
		h.memberPaidUntil[member] = min(max(h.memberPaidUntil[member], now), now+h.committee.StatusInterval) + cost*time.Duration(h.committee.VoterCount())
	}
}
