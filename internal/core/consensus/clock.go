package consensus

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// A leader orders batches on readings whose basis it prepared at most recentTimeouts ago. A voter refuses
	// them once it prepared that basis expiryTimeouts ago. Both count the write delay with the timeout.
	recentTimeouts = 8
	expiryTimeouts = 20
	// slowRecentTimeouts replaces recentTimeouts beside a slow voter that the write delay does not show. It covers two
	// writes of peers.MaxWriteDelay, which may pass before a basis has its certificate.
	slowRecentTimeouts = 16
	// wallClockTimeouts is the age, in base timeouts, up to which wall clocks validate a time whose basis has expired.
	// It leaves room below expiryTimeouts for the age of a status, and above slowRecentTimeouts for that of a new time.
	wallClockTimeouts = expiryTimeouts - 2
	// readingIntervals is the number of status intervals between a voter's readings, unless isPrecise.
	readingIntervals = 2
)

type prepareTime struct {
	rank protocol.Rank
	at   time.Duration
}

// blockClock keeps the time of blocks recent, in a way that no wrong wall clock can block. A correct reading was
// taken after a quorum had prepared its basis, so enough voters know by their own monotonic clocks how old
// it can be. See journal/block-time.md.
type blockClock struct {
	runtime   environment.Runtime
	committee *protocol.Committee
	timing    *peers.Timing
	peers     *peers.Table

	// prepares lists this replica's PREPAREs above expired, the highest that is older than expiryTimeouts.
	prepares []prepareTime
	expired  protocol.Rank

	// sentBasis is that of this replica's last reading, from sentAt. Its first one was from basisSentAt.
	sentBasis           protocol.Rank
	sentAt, basisSentAt time.Duration

	// readings holds the leader's verified readings, which arrived at receivedAt. It last used them at takenAt.
	readings   *protocol.Collector[*protocol.ClockReading]
	receivedAt []time.Duration
	takenAt    time.Duration
	// takenReceivedAt is the arrival of the oldest reading that the leader used at takenAt.
	takenReceivedAt time.Duration

	allowsSlowPrepares bool
}

func newBlockClock(config Config) *blockClock {
	committee := config.Identity.Committee
	// No voter can date the readings of an earlier epoch.
	expired := protocol.Rank{View: committee.Base.View, Sequence: max(committee.Base.Sequence, 1) - 1}
	return &blockClock{
		runtime: config.Runtime, committee: committee, timing: config.Peers.Timing(), peers: config.Peers, expired: expired,
		readings: protocol.NewCollector[*protocol.ClockReading](committee), receivedAt: make([]time.Duration, committee.MemberCount()),
	}
}

func (c *blockClock) isOlder(at time.Duration, timeoutCount time.Duration) bool {
	return c.runtime.Now()-at > timeoutCount*(c.timing.NetworkTimeout()+c.timing.WriteDelay())
}

func (c *blockClock) expirePrepares() {
	for len(c.prepares) > 0 && c.isOlder(c.prepares[0].at, expiryTimeouts) {
		c.expired = c.prepares[0].rank
		c.prepares = c.prepares[1:]
	}
}

// RecordPrepare notes that this replica proposes or prepares the block of rank, or enters its view, now.
func (c *blockClock) RecordPrepare(rank protocol.Rank) {
	if count := len(c.prepares); rank.Compare(c.expired) <= 0 || count > 0 && rank.Compare(c.prepares[count-1].rank) <= 0 {
		return
	}
	c.expirePrepares()
	now := c.runtime.Now()
	c.prepares = append(c.prepares, prepareTime{rank: rank, at: now})
}

// IsExpired reports whether this replica knows that readings on basis may be too old to order batches.
func (c *blockClock) IsExpired(basis protocol.Rank) bool {
	c.expirePrepares()
	return basis.Compare(c.expired) <= 0
}

// IsTimeStale reports whether block has batches and a time that may be too old. Wall clocks can only validate a
// block, which spares a view change after a restart, when every earlier basis counts as expired.
func (c *blockClock) IsTimeStale(block *protocol.Block) bool {
	return len(block.Batches) > 0 && c.IsExpired(block.TimeBasis) && c.isOldByWallClocks(block)
}

// mayBeRefused is IsTimeStale for a voter that has restarted since this replica prepared the basis of block.
func (c *blockClock) mayBeRefused(block *protocol.Block) bool {
	return len(block.Batches) > 0 && !c.isPreparedWithin(block.TimeBasis, wallClockTimeouts) && c.isOldByWallClocks(block)
}

func (c *blockClock) isOldByWallClocks(block *protocol.Block) bool {
	limit, agreeingCount := block.Time+protocol.Timestamp(wallClockTimeouts*c.committee.BaseTimeout), 0
	for _, voter := range c.committee.ListVoters() {
		peer := c.peers.GetPeer(voter)
		if voter == c.peers.Self() && c.runtime.ReadWallClock() <= limit || c.peers.IsStatusCurrent(voter) && peer.Status.WallClock <= limit {
			agreeingCount++
		}
	}
	return block.Time == 0 || agreeingCount < c.committee.WeakQuorum()
}

// countPrepares returns the number of prepares up to basis.
func (c *blockClock) countPrepares(basis protocol.Rank) int {
	return sort.Search(len(c.prepares), func(index int) bool { return c.prepares[index].rank.Compare(basis) > 0 })
}

// IsRecent reports whether this replica knows that readings on basis are far from expiry at every voter.
func (c *blockClock) IsRecent(basis protocol.Rank) bool {
	if c.allowsSlowPrepares {
		return c.isPreparedWithin(basis, slowRecentTimeouts)
	}
	return c.isPreparedWithin(basis, recentTimeouts)
}

func (c *blockClock) isPreparedWithin(basis protocol.Rank, timeoutCount time.Duration) bool {
	count := c.countPrepares(basis)
	return count > 0 && !c.isOlder(c.prepares[count-1].at, timeoutCount)
}

// HasRecentTime reports whether a leader may order batches on the time of parent. It may have prepared an earlier
// leader's basis long after the others, so that counts only if its own wall clock agrees.
func (c *blockClock) HasRecentTime(parent *protocol.Block) bool {
	isOwn := c.takenAt > 0 && !c.isOlder(c.takenAt, recentTimeouts)
	return c.IsRecent(parent.TimeBasis) && (isOwn || time.Duration(c.runtime.ReadWallClock()-parent.Time).Abs() < recentTimeouts*c.committee.BaseTimeout)
}

// TakeReadings returns a quorum of recent readings for the child of parent. It returns nil if there is none,
// or if the time of parent needs no replacement yet.
func (c *blockClock) TakeReadings(parent *protocol.Block) []protocol.ClockReading {
	now, quorum := c.runtime.Now(), c.committee.Quorum()
	isRequired := now-c.takenAt >= c.committee.BaseTimeout || !c.HasRecentTime(parent)
	isImprecise := c.isPrecise() && now-c.takenReceivedAt >= c.committee.StatusInterval
	if !isRequired && !isImprecise {
		return nil
	}
	selected := c.readings.Select(quorum, func(reading *protocol.ClockReading) bool {
		return reading.Basis.Compare(parent.ID().Rank()) <= 0 && c.IsRecent(reading.Basis)
	})
	if selected == nil {
		return nil
	}
	slices.SortStableFunc(selected, func(a, b *protocol.ClockReading) int {
		return cmp.Compare(c.receivedAt[b.Signer], c.receivedAt[a.Signer])
	})
	oldestReceivedAt := c.receivedAt[selected[quorum-1].Signer]
	if !isRequired && oldestReceivedAt <= c.takenReceivedAt {
		return nil
	}
	c.takenAt = now
	c.takenReceivedAt = oldestReceivedAt
	readings := make([]protocol.ClockReading, quorum)
	for index := range readings {
		readings[index] = *selected[index]
	}
	slices.SortFunc(readings, func(a, b protocol.ClockReading) int { return cmp.Compare(a.Signer, b.Signer) })
	return readings
}

// getViewRank returns the basis that stands for the NEW-VIEW of the entered view. It precedes every block
// of the view.
func (e *Engine) getViewRank() protocol.Rank {
	return protocol.Rank{View: e.votes.EnteredView(), Sequence: e.committee.Base.Sequence}
}

// isPrecise reports whether a leader replaces readings that it received a status interval ago. See journal/block-time.md.
func (c *blockClock) isPrecise() bool {
	return c.runtime.NeedsPreciseTime != nil && c.runtime.NeedsPreciseTime()
}

// getMinReadingGap returns the time for which a leader ignores further readings of a voter on the same basis.
func (c *blockClock) getMinReadingGap() time.Duration {
	_, busyInterval := c.getReadingIntervals()
	return min(busyInterval, c.committee.StatusInterval)
}

// getReadingIntervals returns the time between two readings of a voter on one basis, and between two on different ones.
func (c *blockClock) getReadingIntervals() (idleInterval, busyInterval time.Duration) {
	status := c.committee.StatusInterval
	if !c.isPrecise() {
		return readingIntervals * status, readingIntervals * status
	}
	// An idle voter sends at a tick.
	return status - c.committee.TickInterval(), status / 2
}

// sendClockReading sends the leader a reading once per interval, and at once on a NEW-VIEW or on the first
// certificate after a pause.
func (e *Engine) sendClockReading() {
	if isUnchecked := e.runtime.IsClockUnchecked; isUnchecked != nil && isUnchecked() {
		return
	}
	c, now := e.clock, e.runtime.Now()
	idleInterval, busyInterval := c.getReadingIntervals()
	basis := e.getViewRank().Max(e.getHighestCertifiedID().Rank())
	isNewBasis := basis.View > c.sentBasis.View || basis != c.sentBasis && now-c.basisSentAt >= busyInterval
	if basis.View != e.votes.EnteredView() || !isNewBasis && now-c.sentAt < idleInterval || c.IsExpired(basis) {
		return
	}
	c.sentAt = now
	if basis != c.sentBasis {
		c.sentBasis = basis
		c.basisSentAt = now
	}
	if reading := e.identity.NewClockReading(basis, e.runtime.ReadWallClock()); e.IsLeader() {
		c.readings.Put(reading)
		c.receivedAt[reading.Signer] = now
	} else {
		e.runtime.Send(e.GetLeader(), reading)
	}
}

// HandleClockReading keeps a voter's reading for the leader. It checks at most one per getMinReadingGap and
// one per proposal.
func (e *Engine) HandleClockReading(from protocol.MemberID, reading *protocol.ClockReading) {
	if !e.verifier.IsSignedBySender(from, reading) || e.view.lastProposed == nil || reading.Basis.Compare(e.view.lastProposed.ID().Rank()) > 0 {
		return
	}
	c, now := e.clock, e.runtime.Now()
	previous := c.readings.Get(from)
	if previous != nil && c.countPrepares(reading.Basis) <= c.countPrepares(previous.Basis) && now-c.receivedAt[from] < c.getMinReadingGap() {
		return
	}
	c.receivedAt[from] = now
	e.verifier.Verify(from, func() error { return e.committee.VerifySigned(reading) }, func() {
		if held := c.readings.Get(from); held == nil || reading.Basis.Compare(held.Basis) >= 0 {
			c.readings.Put(reading)
		}
	})
}
