package mempool

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A replica cannot catch up with a cluster that commits as fast as its link or CPU can follow. So while a
// peer is behind under heavy load, each origin gradually admits less, down to half of what it did. The
// peer may lie, so the limit never applies below heavyBytesPerSecond and is lifted periodically.
const (
	// heavyBytesPerSecond is about three times the payload of 40,000 payments a second.
	heavyBytesPerSecond = 12 << 20
	// lightBytesPerSecond is too little to be the result of the limit, so it lifts the limit.
	lightBytesPerSecond = heavyBytesPerSecond * 2 / 5
	// rampTimeouts is the time in which the limit falls to half, so a short lag costs almost nothing.
	rampTimeouts = 6
	// limitedTimeouts is the age at which an unlimited rate must be measured again.
	limitedTimeouts = 20
)

// headroom limits admission in favor of a peer that is catching up.
type headroom struct {
	// totalBytes and ownBytes count the payload committed since measuredAt. wasLimited is set if a limit
	// applied in that period.
	totalBytes, ownBytes float64
	measuredAt           time.Duration
	wasLimited           bool
	// unlimitedRate is this origin's bytes per second in the last period without a limit, which ended at
	// unlimitedAt. It is 0 if the load was light.
	unlimitedRate float64
	unlimitedAt   time.Duration
	// caughtUpAt is when no peer was last behind.
	caughtUpAt time.Duration
	// bytesPerSecond is the limit, or 0. paidUntil is when it covers what has been admitted.
	bytesPerSecond float64
	paidUntil      time.Duration
}

func (h *headroom) recordCommit(ref *protocol.BatchRef, isOwn bool) {
	h.totalBytes += float64(ref.Size)
	if isOwn {
		h.ownBytes += float64(ref.Size)
	}
}

// UpdateHeadroom is called at each tick with whether a reachable peer claims to be behind.
func (p *Pool) UpdateHeadroom(isPeerBehind bool) {
	h, now := &p.headroom, p.Now()
	if elapsed := now - h.measuredAt; elapsed >= p.NetworkTimeout {
		if totalRate := h.totalBytes / elapsed.Seconds(); !h.wasLimited || totalRate < lightBytesPerSecond {
			h.unlimitedRate, h.unlimitedAt = 0, now
			if totalRate > heavyBytesPerSecond {
				// An idle origin still admits a share, for the clients that turn to it.
				h.unlimitedRate = max(h.ownBytes/elapsed.Seconds(), totalRate/float64(2*p.Committee.MemberCount()))
			}
		}
		h.totalBytes, h.ownBytes, h.measuredAt, h.wasLimited = 0, 0, now, false
	}
	if !isPeerBehind {
		h.caughtUpAt = now
	}
	if !isPeerBehind || h.unlimitedRate == 0 || now-h.unlimitedAt > limitedTimeouts*p.NetworkTimeout {
		h.bytesPerSecond = 0
		return
	}
	if h.bytesPerSecond == 0 {
		p.Mark("admission_limited_for_rejoin")
	}
	ramp := min(float64(now-h.caughtUpAt)/float64(rampTimeouts*p.NetworkTimeout), 1)
	h.bytesPerSecond, h.wasLimited = h.unlimitedRate*(1-ramp/2), true
}

// IsPeerFarBehind reports whether admission has been limited for long enough that the peer needs a snapshot.
func (p *Pool) IsPeerFarBehind() bool {
	return p.headroom.bytesPerSecond > 0 && p.Now()-p.headroom.caughtUpAt > 2*p.NetworkTimeout
}

// spendHeadroom reports whether the limit allows request, and counts it if so.
func (p *Pool) spendHeadroom(request *protocol.Request) bool {
	h, now := &p.headroom, p.Now()
	if h.bytesPerSecond == 0 {
		return true
	}
	// A member with nothing pending is not made to wait behind those who use up the limit.
	if h.paidUntil > now+p.Committee.StatusInterval && (p.origin.weight == 0 || p.origin.memberWeights[p.getMember(request)] > 0) {
		return false
	}
	h.paidUntil = max(h.paidUntil, now) + time.Duration(float64(request.Size())/h.bytesPerSecond*float64(time.Second))
	return true
}
