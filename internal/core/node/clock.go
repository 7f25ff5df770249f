package node

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
)

// clockCheckIntervals is the number of status intervals in contact with a quorum after which a start clock that is neither
// confirmed nor refuted is trusted, so that no clock error stops ordering.
const clockCheckIntervals = 10

// trustedClock is the Environment of every part of the node, so none of them sees a step of the wall clock.
type trustedClock struct {
	environment.Environment
	filter wallclock.Filter
	// isChecked is set once checkStartClock has decided.
	isChecked bool
	// awaitedConfirmationCount is the number of further status intervals for which a quorum must confirm the step.
	awaitedConfirmationCount int
	// isResumed is set if the trusted time continues that of an earlier process.
	isResumed bool
	// isLoadChecked is set once checkLoadedClock has decided.
	isLoadChecked bool
	// savedOrigin is the last argument of saveOrigin, which is Config.SaveClockOrigin.
	savedOrigin time.Time
	saveOrigin  func(time.Time)
}

func (c *trustedClock) readTimes() (trusted, system time.Time) {
	system = time.Unix(0, int64(c.Environment.ReadWallClock()))
	return c.filter.AddReading(system, c.ReadBootClock()), system
}

func (c *trustedClock) ReadWallClock() protocol.Timestamp {
	trusted, _ := c.readTimes()
	return protocol.Timestamp(trusted.UnixNano())
}

// saveTrustedOrigin saves only the machine's own clock, so a time that was taken from peers ends with the process.
// A clock that is behind the last block is wrong, and replaces no saved time.
func (n *Node) saveTrustedOrigin() {
	c := &n.clock
	trusted, system := c.readTimes()
	if c.saveOrigin == nil || !c.isChecked || !c.isLoadChecked || !trusted.Equal(system) || n.isBehindLastBlock(trusted) {
		return
	}
	if origin := c.filter.GetOrigin(); origin.Sub(c.savedOrigin).Abs() > wallclock.Tolerance/2 {
		c.savedOrigin = origin
		c.saveOrigin(origin)
	}
}

// resumeClock continues the trusted time of the process that saved origin. A clock that has moved back closes no day,
// and may have been corrected, so it counts as at a first start.
func (n *Node) resumeClock(origin time.Time) {
	if origin.IsZero() {
		return
	}
	_, system := n.clock.readTimes()
	lead := n.clock.filter.GetOrigin().Sub(origin)
	n.clock.isResumed = lead.Abs() <= wallclock.Tolerance || n.ignoreClockLead(system, lead)
}

// checkLoadedClock restarts checkStartClock if a lead was ignored for a time that is behind the last block,
// which is unknown until the state has loaded.
func (n *Node) checkLoadedClock() {
	if n.clock.isLoadChecked || n.pipeline.IsLoading() {
		return
	}
	n.clock.isLoadChecked = true
	if trusted, system := n.clock.readTimes(); system.After(trusted) && n.isBehindLastBlock(trusted) {
		n.clock.filter.AdoptStep()
		n.clock.isResumed, n.clock.isChecked = false, false
	}
}

func (n *Node) isBehindLastBlock(wallTime time.Time) bool {
	return !wallTime.Add(wallclock.Tolerance).After(n.chain.Tip().Time.ToTime())
}

// ignoreClockLead treats lead of the reading system as a step, and reports whether it did. A time that is behind the last block is the wrong one.
func (n *Node) ignoreClockLead(system time.Time, lead time.Duration) bool {
	if lead <= wallclock.Tolerance || n.isBehindLastBlock(system.Add(-lead)) {
		return false
	}
	n.clock.filter.IgnoreLead(lead, n.clock.ReadBootClock())
	return true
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

// hasQuorumReachedTime reports whether a quorum claims at least the time of day own. The delay of a status only lowers its claim.
func (n *Node) hasQuorumReachedTime(own time.Time) bool {
	count, earliest := 0, own.Add(-wallclock.Tolerance)
	for _, voter := range n.identity.Committee.ListVoters() {
		status := n.peers.GetStatus(voter)
		if voter == n.identity.Self || status != nil && status.WallClock.ToTime().Add(n.runtime.Now()-n.peers.GetPeer(voter).StatusAt).After(earliest) {
			count++
		}
	}
	return count >= n.identity.Committee.Quorum()
}

// checkStartClock decides once whether to trust the clock with which the process started. If it is ahead of f+1 voters,
// the lead counts as a step. One of them is correct, so the time that is signed instead is no earlier than a correct clock.
// A resumed clock follows no peer, like that of a running replica.
func (n *Node) checkStartClock() {
	if n.clock.isChecked {
		return
	}
	trusted, system := n.clock.readTimes()
	if n.clock.isChecked = n.hasQuorumReachedTime(trusted); n.clock.isChecked {
		return
	}
	if !n.clock.isResumed && n.ignoreClockLead(system, n.getClockSkew()) {
		n.clock.isChecked = true
		return
	}
	n.clock.isChecked = n.peers.GetWait(0) >= clockCheckIntervals*n.identity.Committee.StatusInterval
}

// adoptConfirmedStep trusts a step at once if it moved this replica's clock to the time of a quorum. Such a step
// corrects a clock that was wrong at the start, or that stood still while a virtual machine was paused. A confirmation that
// begins later must outlast checkStartClock, since starting peers claim their unchecked clocks. It runs once per status interval.
func (n *Node) adoptConfirmedStep() {
	trusted, system := n.clock.readTimes()
	if trusted.Equal(system) {
		n.clock.awaitedConfirmationCount = 0
		return
	}
	agreeingCount := 0
	for _, voter := range n.identity.Committee.ListVoters() {
		before, _ := n.getClockOffset(voter, trusted)
		if after, _ := n.getClockOffset(voter, system); voter == n.identity.Self || before.Abs() > wallclock.Tolerance && after.Abs() <= wallclock.Tolerance {
			agreeingCount++
		}
	}
	switch {
	case agreeingCount < n.identity.Committee.Quorum():
		n.clock.awaitedConfirmationCount = 2 * clockCheckIntervals
	case n.clock.awaitedConfirmationCount > 0:
		n.clock.awaitedConfirmationCount--
	default:
		n.clock.filter.AdoptStep()
	}
}
