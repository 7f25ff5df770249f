package node

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
)

// clockSource says where the trusted time comes from, and so what evidence can move it.
type clockSource uint8

const (
	// sourceUnverified is the machine's clock, which no quorum has agreed with. The claims of a quorum can move it.
	sourceUnverified clockSource = iota
	// sourceCluster is a time of the peers or of the newest block, which replaces the machine's clock until that is proved.
	sourceCluster
	// sourceVerified is the machine's clock, after a quorum has agreed with it or the operator has confirmed it. No claim moves it ahead.
	sourceVerified
)

// trustedClock is the Environment of every part of the node. Its ReadWallClock returns the trusted time, which the
// replica signs. Block time never decreases, so the trusted time needs evidence to move ahead. See journal/clock-steps.md.
type trustedClock struct {
	environment.Environment
	filter wallclock.Filter
	source clockSource
	// These flags are set once checkLoadedClock, compareClockWithPeers and compareClockWithBlock have decided.
	isLoadChecked, isPeerChecked, isBlockChecked bool
	// hasLoadedBlockTime is set if the disk held a block with a time at the start, so this is no first start.
	hasLoadedBlockTime bool
	// claimedOrigin is the origin of the machine's clock when that was last within wallclock.MaxLead of the newest block.
	claimedOrigin time.Time
	// startOrigin is the origin of the machine's clock if compareClockWithPeers has ignored its lead.
	// refutedOrigin equals it once a quorum of peers has claimed the trusted time instead.
	startOrigin, refutedOrigin time.Time
	// savedOrigin is the last argument of saveOrigin, which is Config.SaveClockOrigin.
	savedOrigin time.Time
	saveOrigin  func(time.Time)
}

func newTrustedClock(config Config) trustedClock {
	return trustedClock{Environment: config.Environment, filter: wallclock.Filter{LimitsLead: true}, saveOrigin: config.SaveClockOrigin}
}

func (c *trustedClock) readTimes() (trusted, system time.Time) {
	system = time.Unix(0, int64(c.Environment.ReadWallClock()))
	return c.filter.AddReading(system, c.ReadBootClock()), system
}

func (c *trustedClock) ReadWallClock() protocol.Timestamp {
	trusted, _ := c.readTimes()
	return protocol.Timestamp(trusted.UnixNano())
}

// isUnchecked reports whether a check of the start is undecided. Until then the replica signs no reading.
func (c *trustedClock) isUnchecked() bool { return !c.isPeerChecked || !c.isBlockChecked }

// hasOrigin reports whether the last reading of the machine's clock agrees with origin, a time of day at boot time 0.
func (c *trustedClock) hasOrigin(origin time.Time) bool {
	return c.filter.GetOrigin().Sub(origin).Abs() <= wallclock.Tolerance
}

// ConfirmClock trusts the machine's clock, unless it has stepped since the operator confirmed that its origin is right.
func (n *Node) ConfirmClock(origin time.Time) {
	c := &n.clock
	_, system := c.readTimes()
	if !c.hasOrigin(origin) {
		return
	}
	n.runtime.Logger.Info("the operator has confirmed the clock", "clock", system.UTC(), "step", c.filter.GetStep())
	c.filter.AdoptStep()
	c.source = sourceVerified
	c.isPeerChecked = true
	c.isBlockChecked = true
}

// getClaimedTime returns the time of day for a status. A replica that signs the cluster's time still claims a plausible
// clock of its machine, so that peers whose slow clocks are corrected find a quorum at the right time.
// updateRefutedOrigin has the exception.
func (n *Node) getClaimedTime() protocol.Timestamp {
	c := &n.clock
	claimed, system := c.readTimes()
	if c.source == sourceCluster && c.hasOrigin(c.claimedOrigin) && !c.hasOrigin(c.refutedOrigin) {
		claimed = system
	}
	return protocol.Timestamp(claimed.UnixNano())
}

// updateClock applies the evidence of blocks and peers to the trusted time. It runs once per status interval.
func (n *Node) updateClock() {
	c := &n.clock
	if c.isUnchecked() || !n.peers.IsQuorumReachable() {
		return
	}
	n.followBlockTime()
	n.updateClaimedOrigin()
	n.updateRefutedOrigin()
	if n.isStepProved() {
		c.filter.AdoptStep()
	}
	trusted, system := c.readTimes()
	if c.source == sourceCluster && trusted.Equal(system) {
		c.source = sourceUnverified
	}
	if c.source == sourceUnverified && n.hasQuorumAtTime(trusted) && !n.isBehindLastBlock(trusted) {
		c.source = sourceVerified
	}
	if c.source == sourceVerified && trusted.Equal(system) {
		c.saveChangedOrigin()
	}
}

// followBlockTime shortens an ignored lead by as much as the newest block is ahead of the trusted time. That moves no block time.
func (n *Node) followBlockTime() {
	c := &n.clock
	trusted, system := c.readTimes()
	lag := n.chain.Tip().Time.ToTime().Sub(trusted)
	if lag <= 0 || !system.After(trusted) {
		return
	}
	c.filter.ShortenLead(lag)
	if c.source == sourceUnverified {
		c.source = sourceCluster
	}
}

func (n *Node) updateClaimedOrigin() {
	_, system := n.clock.readTimes()
	if !n.isFarAheadOfLastBlock(system) {
		n.clock.claimedOrigin = n.clock.filter.GetOrigin()
	}
}

// updateRefutedOrigin withdraws the claim of a start clock that a quorum of peers contradicts. Otherwise the claims of
// machines that reboot in turn during a wrong step would add up to a quorum. A first start keeps its claim, so that
// peers report the offset of a machine that was set up wrongly.
func (n *Node) updateRefutedOrigin() {
	c := &n.clock
	trusted, _ := c.readTimes()
	isIgnoringStartClock := c.source == sourceCluster && c.hasOrigin(c.startOrigin)
	if isIgnoringStartClock && c.hasLoadedBlockTime && n.countPeersAtTime(trusted) >= n.identity.Committee.Quorum() {
		c.refutedOrigin = c.startOrigin
	}
}

// isStepProved reports whether the claims of the peers prove the machine's clock against the trusted time.
func (n *Node) isStepProved() bool {
	c := &n.clock
	trusted, system := c.readTimes()
	switch {
	case trusted.Equal(system):
		return false
	case c.source == sourceVerified && system.After(trusted):
		return false // Peers that have rebooted during a wrong step claim that step.
	case c.source == sourceCluster && !c.hasOrigin(c.claimedOrigin):
		return n.isDistantTimeProved(system)
	}
	return n.hasQuorumAtTime(system)
}

// saveChangedOrigin lets the next process of this boot resume the trusted time, which is that of the machine's clock.
func (c *trustedClock) saveChangedOrigin() {
	origin := c.filter.GetOrigin()
	if c.saveOrigin != nil && origin.Sub(c.savedOrigin).Abs() > wallclock.Tolerance/2 {
		c.savedOrigin = origin
		c.saveOrigin(origin)
	}
}

func (n *Node) isBehindLastBlock(wallTime time.Time) bool {
	return !wallTime.Add(wallclock.Tolerance).After(n.chain.Tip().Time.ToTime())
}

// isFarAheadOfLastBlock is false for the genesis block and for blocks of protocol version 1, which have no time.
func (n *Node) isFarAheadOfLastBlock(wallTime time.Time) bool {
	blockTime := n.chain.Tip().Time
	return blockTime != 0 && wallTime.Sub(blockTime.ToTime()) > wallclock.MaxLead
}
