package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// A replica cannot catch up with a cluster that commits as fast as its link or CPU can follow. So while a
// peer is behind under heavy load, each origin gradually admits less, down to half of what it did. The
// peer may lie, so the limit never applies below heavyBytesPerSecond and is lifted periodically. For a late rejoin,
// which each voter can claim only rarely, the cluster falls to rejoinBytesPerSecond.
const (
	// heavyBytesPerSecond is about three times the payload of 40,000 payments a second.
	heavyBytesPerSecond = 12 << 20
	// rejoinBytesPerSecond still carries that payload.
	rejoinBytesPerSecond = 5 << 20
	// lightBytesPerSecond is too little to be the result of the limit, so it lifts the limit.
	lightBytesPerSecond = heavyBytesPerSecond * 2 / 5
	// rampTimeouts is the time in which the limit falls to half, so a short lag costs almost nothing.
	rampTimeouts = 6
	// limitedTimeouts is the age at which an unlimited rate must be measured again.
	limitedTimeouts = 20
)

// headroom limits admission in favor of a peer that is catching up.
type headroom struct {
	runtime   environment.Runtime
	committee *protocol.Committee

	// totalBytes and ownBytes count the payload committed since measuredAt. wasLimited is set if a limit
	// applied in that period.
	totalBytes, ownBytes float64
	measuredAt           time.Duration
	wasLimited           bool
	// unlimitedRate is this origin's bytes per second in the last period without a limit, which ended at
	// unlimitedAt. It is 0 if the load was light.
	unlimitedRate float64
	unlimitedAt   time.Duration
	// unlimitedTotalRate is the rate of all origins in that period.
	unlimitedTotalRate float64
	// caughtUpAt is when no peer was last behind.
	caughtUpAt time.Duration
	// bytesPerSecond is the limit, or 0. paidUntil is when it covers what has been admitted.
	bytesPerSecond float64
	paidUntil      time.Duration
	// memberPaidUntil is the same for each member's share of the limit.
	memberPaidUntil []time.Duration
}

func newHeadroom(runtime environment.Runtime, committee *protocol.Committee) headroom {
	return headroom{runtime: runtime, committee: committee, measuredAt: runtime.Now(), memberPaidUntil: make([]time.Duration, committee.MemberCount())}
}

func (h *headroom) recordCommit(ref *protocol.BatchRef, isOwn bool) {
	h.totalBytes += float64(ref.Size)
	if isOwn {
		h.ownBytes += float64(ref.Size)
	}
}

// updateLimit is called at each tick with the results of peers.Table.UpdateRejoins.
func (h *headroom) updateLimit(isPeerBehind, isRejoinLate bool) {
	now, timeout := h.runtime.Now(), h.committee.BaseTimeout
	if elapsed := now - h.measuredAt; elapsed >= timeout {
		if totalRate := h.totalBytes / elapsed.Seconds(); !h.wasLimited || totalRate < lightBytesPerSecond && !isRejoinLate {
			h.unlimitedRate, h.unlimitedTotalRate, h.unlimitedAt = 0, totalRate, now
			if totalRate > heavyBytesPerSecond {
				// An idle origin still admits a share, for the clients that turn to it.
				h.unlimitedRate = max(h.ownBytes/elapsed.Seconds(), totalRate/float64(2*h.committee.VoterCount()))
			}
		}
		h.totalBytes, h.ownBytes, h.measuredAt, h.wasLimited = 0, 0, now, false
	}
	if !isPeerBehind {
		h.caughtUpAt = now
	}
	if !isPeerBehind || h.unlimitedRate == 0 || now-h.unlimitedAt > limitedTimeouts*timeout && !isRejoinLate {
		h.bytesPerSecond = 0
		return
	}
	if h.bytesPerSecond == 0 {
		h.runtime.Mark("admission_limited_for_rejoin")
	}
	ramp := min(float64(now-h.caughtUpAt)/float64(rampTimeouts*timeout), 1)
	fraction := 1 - ramp/2
	if isRejoinLate {
		fraction = min(fraction, rejoinBytesPerSecond/h.unlimitedTotalRate)
	}
	h.bytesPerSecond, h.wasLimited = h.unlimitedRate*fraction, true
}

// isExhausted reports whether more has been admitted than the limit allows, and of member more than an equal share. So a
// light member does not wait behind those that use up the limit.
func (h *headroom) isExhausted(member protocol.MemberID) bool {
	now := h.runtime.Now()
	return h.bytesPerSecond > 0 && h.paidUntil > now+h.committee.StatusInterval && h.memberPaidUntil[member] > now
}

func (h *headroom) recordAdmission(member protocol.MemberID, request *protocol.Request) {
	if h.bytesPerSecond > 0 {
		now, cost := h.runtime.Now(), time.Duration(float64(request.Size())/h.bytesPerSecond*float64(time.Second))
		h.paidUntil = max(h.paidUntil, now) + cost
		h.memberPaidUntil[member] = min(max(h.memberPaidUntil[member], now), now+h.committee.StatusInterval) + cost*time.Duration(h.committee.VoterCount())
	}
}
