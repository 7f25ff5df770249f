package node

import (
	"time"

	"mirova.example/viewsync/internal/support/wallclock"
)

// This file decides which time a starting process trusts.

// clockCheckIntervals is the number of status intervals in contact with a quorum after which compareClockWithPeers ends
// without evidence, so that no clock error stops ordering.
const clockCheckIntervals = 10

// resumeClock continues the trusted time of the process that saved origin. A clock that has moved back closes no day,
// and may have been corrected, so it counts as at a first start.
func (n *Node) resumeClock(origin time.Time) {
	if origin.IsZero() {
		return
	}
	c := &n.clock
	c.readTimes()
	lead := c.filter.GetOrigin().Sub(origin)
	if lead >= -wallclock.Tolerance {
		c.ignoreLead(lead, sourceVerified)
	}
}

// ignoreLead trusts the time that is lead before the last reading of the machine's clock.
func (c *trustedClock) ignoreLead(lead time.Duration, source clockSource) {
	c.filter.IgnoreLead(lead, c.ReadBootClock())
	c.source = source
}

// checkStartClock runs the undecided checks. It must follow safety.Startup.Advance in the same event, so that
// compareClockWithBlock has decided before a status says that this replica votes.
func (n *Node) checkStartClock() {
	c := &n.clock
	if !c.isLoadChecked && !n.pipeline.IsLoading() {
		n.checkLoadedClock()
	}
	if !c.isPeerChecked {
		n.compareClockWithPeers()
	}
	if !c.isBlockChecked && c.isLoadChecked {
		n.compareClockWithBlock()
	}
}

// checkLoadedClock returns to the machine's clock if a lead was ignored for a time that is behind the last block,
// which is unknown until the state has loaded.
func (n *Node) checkLoadedClock() {
	c := &n.clock
	c.isLoadChecked = true
	c.hasLoadedBlockTime = n.chain.Tip().Time != 0
	trusted, system := c.readTimes()
	if system.After(trusted) && n.isBehindLastBlock(trusted) {
		c.filter.AdoptStep()
		c.source = sourceUnverified
		c.isPeerChecked = false
	}
}

// compareClockWithPeers ignores the lead of the machine's clock over f+1 voters. One of them is correct, so the time that
// is signed instead is no earlier than a correct clock. A resumed clock follows no peer, like that of a running replica.
func (n *Node) compareClockWithPeers() {
	c := &n.clock
	trusted, system := c.readTimes()
	if n.hasQuorumReachedTime(trusted) {
		c.isPeerChecked = true
		return
	}
	lead := n.getClockSkew()
	peerTime := system.Add(-lead)
	isAheadOfPeers := lead > wallclock.Tolerance && peerTime.Before(trusted) && !n.isBehindLastBlock(peerTime)
	if isAheadOfPeers && c.source != sourceVerified {
		c.ignoreLead(lead, sourceCluster)
		c.startOrigin = c.filter.GetOrigin()
		c.isPeerChecked = true
		return
	}
	c.isPeerChecked = n.peers.GetWait(0) >= clockCheckIntervals*n.identity.Committee.StatusInterval
}

// compareClockWithBlock replaces a time that is over wallclock.MaxLead ahead of the newest block, and that nothing proves,
// by the time of that block. A long halt and a wrong clock look alike, so only the operator can tell them apart.
func (n *Node) compareClockWithBlock() {
	c := &n.clock
	trusted, system := c.readTimes()
	blockTime := n.chain.Tip().Time
	isFarAhead := n.isFarAheadOfLastBlock(trusted)
	if (isFarAhead || blockTime == 0) && !n.startup.IsCaughtUp() {
		return // The peers may have a newer block.
	}
	c.isBlockChecked = true
	n.updateClaimedOrigin()
	if isFarAhead && c.source != sourceVerified && !n.isDistantTimeProved(trusted) {
		c.ignoreLead(system.Sub(blockTime.ToTime()), sourceCluster)
		c.isPeerChecked = true
	}
}
