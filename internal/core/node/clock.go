package node

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
)

// trustedClock is the Environment of every part of the node, so none of them sees a step of the wall clock.
type trustedClock struct {
	environment.Environment
	filter wallclock.Filter
}

func (c *trustedClock) readTimes() (trusted, system time.Time) {
	system = time.Unix(0, int64(c.Environment.ReadWallClock()))
	return c.filter.AddReading(system, c.ReadBootClock()), system
}

func (c *trustedClock) ReadWallClock() protocol.Timestamp {
	trusted, _ := c.readTimes()
	return protocol.Timestamp(trusted.UnixNano())
}

// getClockOffset returns how far the time that peer claims is ahead of own, a time of day at this moment,
// apart from what the delay of its status can explain.
func (n *Node) getClockOffset(peer protocol.MemberID, own time.Time) (offset time.Duration, isKnown bool) {
	if !n.peers.IsStatusCurrent(peer) {
		return 0, false
	}
	observed, now := n.peers.GetPeer(peer), n.runtime.Now()
	claimed := time.Unix(0, int64(observed.Status.WallClock))
	// The peer read its clock between Echo and StatusAt.
	lowest, highest := claimed.Sub(own.Add(observed.StatusAt-now)), claimed.Sub(own.Add(observed.Status.Echo-now))
	return max(lowest, min(highest, 0)), true
}

// getClockSkew returns how far the machine's clock is ahead of those of f+1 voters, or behind them if negative.
func (n *Node) getClockSkew() time.Duration {
	_, system := n.clock.readTimes()
	var offsets []time.Duration
	for _, voter := range n.identity.Committee.ListVoters() {
		if offset, isKnown := n.getClockOffset(voter, system); isKnown {
			offsets = append(offsets, offset)
		}
	}
	maxFaulty := n.identity.Committee.MaxFaulty()
	if len(offsets) <= maxFaulty {
		return 0
	}
	slices.Sort(offsets)
	lead, lag := min(offsets[maxFaulty], 0).Abs(), max(offsets[len(offsets)-1-maxFaulty], 0)
	if lead >= lag {
		return lead
	}
	return -lag
}

// adoptConfirmedStep trusts a step at once if it moved this replica's clock to the time of a quorum. Such a step
// corrects a clock that was wrong at the start, or that stood still while a virtual machine was paused.
func (n *Node) adoptConfirmedStep() {
	trusted, system := n.clock.readTimes()
	if trusted.Equal(system) {
		return
	}
	agreeingCount := 0
	for _, voter := range n.identity.Committee.ListVoters() {
		before, _ := n.getClockOffset(voter, trusted)
		if after, _ := n.getClockOffset(voter, system); voter == n.identity.Self || before.Abs() > wallclock.Tolerance && after.Abs() <= wallclock.Tolerance {
			agreeingCount++
		}
	}
	if agreeingCount >= n.identity.Committee.Quorum() {
		n.clock.filter.AdoptStep()
	}
}
