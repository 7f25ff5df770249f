package mempool

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A replica cannot catch up with a cluster that commits as fast as its link or CPU can follow. So while a
// peer stays behind under heavy load, each origin admits only half of what it did. The peer may lie, so
// the limit never applies below heavyBytesPerSecond and is lifted periodically.
const (
	// heavyBytesPerSecond is about three times the payload of 40,000 payments a second.
	heavyBytesPerSecond = 12 << 20
	// A peer must have been behind for unlimitedTimeouts before a limit begins, which then lasts for at
	// most limitedTimeouts.
	unlimitedTimeouts = 3
	limitedTimeouts   = 20
)

// headroom limits admission in favor of a peer that is catching up.
type headroom struct {
	// totalBytes and ownBytes count the payload committed since measuredAt.
	totalBytes, ownBytes float64
	measuredAt           time.Duration
	// phaseSince is when the current period with or without a limit began, or 0 if no peer is behind.
	phaseSince time.Duration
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

// UpdateHeadroom is called at each tick with whether a reachable peer claims to be catching up.
func (p *Pool) UpdateHeadroom(isPeerBehind bool) {
	h, now := &p.headroom, p.Now()
	switch {
	case !isPeerBehind:
		h.phaseSince, h.bytesPerSecond = 0, 0
	case h.phaseSince == 0 || h.bytesPerSecond > 0 && now-h.phaseSince > limitedTimeouts*p.NetworkTimeout:
		h.phaseSince, h.bytesPerSecond = now, 0
	}
	elapsed := now - h.measuredAt
	if elapsed < p.NetworkTimeout {
		return
	}
	totalRate, ownRate := h.totalBytes/elapsed.Seconds(), h.ownBytes/elapsed.Seconds()
	h.totalBytes, h.ownBytes, h.measuredAt = 0, 0, now
	if isPeerBehind && h.bytesPerSecond == 0 && now-h.phaseSince > unlimitedTimeouts*p.NetworkTimeout && totalRate > heavyBytesPerSecond {
		p.Mark("admission_limited_for_rejoin")
		// An idle origin still admits a share, for the clients that turn to it.
		h.phaseSince, h.bytesPerSecond = now, max(ownRate, totalRate/float64(2*p.Cluster.Size()))/2
	}
}

// spendHeadroom reports whether the limit allows request, and counts it if so.
func (p *Pool) spendHeadroom(request *protocol.Request) bool {
	h, now := &p.headroom, p.Now()
	if h.bytesPerSecond == 0 {
		return true
	}
	// A member with nothing pending is not made to wait behind those who use up the limit.
	if h.paidUntil > now+p.Tuning.StatusInterval && (p.origin.weight == 0 || p.origin.memberWeights[p.getMember(request)] > 0) {
		return false
	}
	h.paidUntil = max(h.paidUntil, now) + time.Duration(float64(request.Size())/h.bytesPerSecond*float64(time.Second))
	return true
}
