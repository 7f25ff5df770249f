package transport

import (
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// A peer may occupy one voter's equal part of the machine, and more while all peers together stay within peerUtilization.
	peerUtilization = 0.5
	// shareBurst is the machine time by which a peer's payloads may exceed its share. Its control frames may use three
	// times as much, and one frame counts at most twice as much. So neither its payloads nor a pause of this
	// process delay its votes.
	shareBurst = 20 * time.Millisecond
	// leaderShareCount is the number of shares of the leader, whose certificates stand for the votes of a quorum.
	leaderShareCount = 8
	// Reading and decrypting cannot be timed apart from the wait for data, so their time is estimated.
	frameReadTime = 10 * time.Microsecond
	byteReadTime  = time.Nanosecond
)

// Work is the time that a Handler has spent on a peer's frames, without waits.
type Work struct {
	// SerialTime is the part of TotalTime that excluded all other frames.
	TotalTime, SerialTime time.Duration
	IsForLeader           bool
}

// handlingShares divides the time for handling frames equally among the peers that need it.
type handlingShares struct {
	coreCount int

	mutex   sync.Mutex
	buckets tokenbucket.Shared[protocol.MemberID]
}

// charge counts work against the share of peer, and returns how long to wait before reading more of class.
func (h *handlingShares) charge(now time.Duration, voterCount int, peer protocol.MemberID, class protocol.Class, work Work) time.Duration {
	machineTime := max(work.SerialTime, work.TotalTime/time.Duration(h.coreCount))
	if work.IsForLeader {
		machineTime /= leaderShareCount
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	limit := tokenbucket.Limit{Rate: max(peerUtilization, float64(h.buckets.CountRefilling())/float64(voterCount)), Burst: shareBurst.Seconds()}
	h.buckets.Take(now, limit, peer, min(machineTime, 2*shareBurst).Seconds())
	controlWait := h.buckets.GetWait(now, tokenbucket.Limit{Rate: limit.Rate, Burst: 3 * limit.Burst}, peer)
	if class == protocol.ClassControl {
		return controlWait
	}
	// A payload waits longer than a control frame by at most its own cost, or control frames would starve it.
	return min(h.buckets.GetWait(now, limit, peer), controlWait+machineTime*time.Duration(voterCount))
}
