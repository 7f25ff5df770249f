package backfill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// settleTimeouts is the number of base timeouts after which every current peer has stored and reported a block.
const settleTimeouts = 2

// unservedClaimTimeout is the time of requests without any stored response after which the claims of at most f voters
// no longer delay readiness. It exceeds the 90 s within which a correct voter withdraws its claim to a failing archive.
const unservedClaimTimeout = 3 * time.Minute

// Copies describes a range of history for which the same number of voters claim a copy. A copy is a block
// with its results, in the log or in a verified archive.
type Copies struct {
	protocol.SequenceRange
	// PeerCount is the number of other reachable voters that claim the range. Up to f claims may be false.
	PeerCount int
	// IsHeld is set if this replica has a copy too.
	IsHeld bool
}

// GetCount returns the number of claimed copies, including this replica's.
func (c Copies) GetCount() int {
	if c.IsHeld {
		return c.PeerCount + 1
	}
	return c.PeerCount
}

// copyCounter counts the claims in the peers' statuses, and makes this replica's own.
type copyCounter struct {
	Config
	claim []protocol.SequenceRange
	// settledSequence was stored at least settleTimeouts ago. nextSettled replaces it at settlesAt.
	settledSequence, nextSettled protocol.Sequence
	settlesAt                    time.Duration
	// scarceUntil is when isFetchingScarceHistory becomes false.
	scarceUntil time.Duration
	// unservedTime is how long backfill has made requests, up to measuredAt, without storing a response, while a gap had
	// only the claims of possibly faulty voters.
	unservedTime, measuredAt time.Duration
}

func newCopyCounter(config Config) *copyCounter {
	top := config.Store.ListStoredRanges().Max()
	return &copyCounter{Config: config, settledSequence: top, nextSettled: top}
}

func (c *copyCounter) listArchived() storage.Ranges {
	if c.Archive == nil {
		return nil
	}
	return c.Archive.ListRanges()
}

// listHeld returns the sequences of which this replica counts as a copy.
func (c *copyCounter) listHeld() storage.Ranges {
	held := c.Store.ListStoredRanges()
	if c.Archive != nil && c.Archive.IsClaimant() {
		held = held.Union(c.listArchived())
	}
	return held
}

// update claims the longest ranges that are held. Leaving out short ones only understates the copies.
func (c *copyCounter) update() {
	if now := c.Runtime.Now(); now >= c.settlesAt {
		c.settledSequence, c.nextSettled = max(c.settledSequence, c.nextSettled), c.GetPosition().Top.Sequence
		c.settlesAt = now + settleTimeouts*c.Peers.Committee().BaseTimeout
	}
	var claim []protocol.SequenceRange
	for first, last := range c.listHeld().All() {
		claim = append(claim, protocol.SequenceRange{First: first, Last: last})
	}
	slices.SortStableFunc(claim, func(a, b protocol.SequenceRange) int { return cmp.Compare(b.Last-b.First, a.Last-a.First) })
	c.claim = claim[:min(len(claim), protocol.MaxHistoryRanges)]
}

// measureUnservedTime updates unservedTime. isRequesting tells whether backfill has a task.
func (c *copyCounter) measureUnservedTime(isRequesting bool) {
	now := c.Runtime.Now()
	switch {
	case !isRequesting && c.unservedTime == 0:
	case !slices.ContainsFunc(c.countGapClaims(), c.mayBeFalseClaim):
		c.unservedTime = 0
	case isRequesting:
		c.unservedTime += now - c.measuredAt
	}
	c.measuredAt = now
}

func (c *copyCounter) mayBeFalseClaim(run Copies) bool {
	return run.PeerCount > 0 && run.PeerCount <= c.Peers.Committee().MaxFaulty()
}

// getClaimedRanges returns the sequences up to through that status claims, each once.
func getClaimedRanges(status *protocol.Status, through protocol.Sequence) (claimed storage.Ranges) {
	for _, claim := range status.History {
		claimed = claimed.Union(storage.NewRange(claim.First, min(claim.Last, through)))
	}
	return claimed
}

// countClaims divides sequences into ascending ranges of equal PeerCount.
func (c *copyCounter) countClaims(sequences storage.Ranges) (runs []Copies) {
	changes := map[protocol.Sequence]int{}
	for first, last := range sequences.All() {
		changes[first], changes[last+1] = 0, 0
	}
	for _, voter := range c.Peers.Committee().ListVoters() {
		if status := c.Peers.GetPeer(voter).Status; status != nil && c.Peers.IsReachable(voter) {
			for first, last := range getClaimedRanges(status, sequences.Max()).Intersect(sequences).All() {
				changes[first]++
				changes[last+1]--
			}
		}
	}
	bounds, count := slices.Sorted(maps.Keys(changes)), 0
	for index, first := range bounds {
		if count += changes[first]; sequences.Contains(first) {
			runs = append(runs, Copies{SequenceRange: protocol.SequenceRange{First: first, Last: bounds[index+1] - 1}, PeerCount: count})
		}
	}
	return runs
}

// CopyReport describes the history with the fewest copies.
type CopyReport struct {
	// Unarchived is the rarest range that is neither in this replica's archive nor offline, and Archived the rarest
	// one in that archive. Without such a range, each is an empty one that every voter holds.
	Unarchived, Archived Copies
	// Missing holds the pruned sequences that are neither in this replica's archive nor offline.
	Missing storage.Ranges
	// IsArchiveRedundant is set if the archived history would survive the loss of this replica's disk.
	IsArchiveRedundant bool
	// ScarceBlockCount is the number of blocks that await backfill and that some voters claim, but fewer than a quorum.
	// A block that none claims is left out, because waiting does not restore it. So is one that at most f claim, once
	// nothing has been served for unservedClaimTimeout.
	ScarceBlockCount uint64
}

// listOffline returns what the operator keeps elsewhere. Without an Archive, that is everything pruned.
func (c *copyCounter) listOffline() storage.Ranges {
	if c.Archive == nil {
		return c.Store.ListPrunedRanges()
	}
	return storage.NewRange(1, c.Archive.GetOfflineThrough()).Subtract(c.Store.ListStoredRanges())
}

func (c *copyCounter) listMissing() storage.Ranges {
	return c.Store.ListPrunedRanges().Subtract(c.listArchived()).Subtract(c.listOffline())
}

func (c *copyCounter) countCopies() CopyReport {
	settled, archived := storage.NewRange(1, max(c.settledSequence, c.GetPosition().InstalledSequence)), c.listArchived()
	report := CopyReport{
		Unarchived: c.findRarestRange(settled.Subtract(archived).Subtract(c.listOffline())),
		Archived:   c.findRarestRange(settled.Intersect(archived)), Missing: c.listMissing(),
	}
	report.IsArchiveRedundant = isArchiveRedundant(c.Archive, report.Archived, c.Peers.Committee().Quorum())
	for _, run := range c.countGapClaims() {
		isUnserved := c.mayBeFalseClaim(run) && c.unservedTime >= unservedClaimTimeout
		if run.PeerCount > 0 && run.PeerCount < c.Peers.Committee().Quorum() && !isUnserved {
			report.ScarceBlockCount += uint64(run.Last-run.First) + 1
		}
	}
	return report
}

// countGapClaims is countClaims for the blocks that await backfill.
func (c *copyCounter) countGapClaims() []Copies {
	gaps := c.Store.ListGaps(max(c.settledSequence, c.GetPosition().InstalledSequence))
	return c.countClaims(gaps.Subtract(c.listArchived()).Subtract(c.listOffline()))
}

// isFetchingScarceHistory stays true for settleTimeouts longer, because the first claims of a restarted peer may be incomplete.
func (c *copyCounter) isFetchingScarceHistory() bool {
	committee, now, unknownCount := c.Peers.Committee(), c.Runtime.Now(), 0
	for _, voter := range committee.ListVoters() {
		if voter != c.Peers.Self() && (c.Peers.GetStatus(voter) == nil || !c.Peers.IsReachable(voter)) {
			unknownCount++
		}
	}
	if hasFetchableScarceRun(committee, c.countGapClaims(), unknownCount, c.settledSequence) {
		c.scarceUntil = now + settleTimeouts*committee.BaseTimeout
	}
	return now < c.scarceUntil
}

// hasFetchableScarceRun reports whether backfill will obtain one of the ascending runs that fewer than a quorum claim.
// The unknownCount voters without a status may hold any run: of f+1 that claim a run or are unknown, one is correct.
// Backfill reaches a run only through the later ones of its gap, whose claims are complete through settledSequence.
func hasFetchableScarceRun(committee *protocol.Committee, runs []Copies, unknownCount int, settledSequence protocol.Sequence) bool {
	isQuorumKnown, hasAnchor := committee.VoterCount()-unknownCount >= committee.Quorum(), true
	for index, run := range slices.Backward(runs) {
		hasAnchor = hasAnchor || runs[index+1].First > run.Last+1
		isServed := run.PeerCount+unknownCount > committee.MaxFaulty() && (run.PeerCount > 0 || !isQuorumKnown)
		if hasAnchor && isServed && run.PeerCount < committee.Quorum() {
			return true
		}
		hasAnchor = hasAnchor && (isServed || run.First > settledSequence)
	}
	return false
}

// isArchiveRedundant reports whether the archived range survives the loss of the data disk. IsHeld alone does not
// prove that, because the log on that disk sets it too.
func isArchiveRedundant(archive Archive, archived Copies, quorum int) bool {
	if archive != nil && (archive.IsOnDataDisk() || !archive.IsAvailable()) {
		return archived.PeerCount >= quorum
	}
	return archived.GetCount() > 0
}

// findRarestRange returns the range of sequences with the lowest PeerCount, which also has the lowest count.
func (c *copyCounter) findRarestRange(sequences storage.Ranges) Copies {
	if len(sequences) == 0 {
		return Copies{PeerCount: c.Peers.Committee().VoterCount() - 1, IsHeld: true}
	}
	held := c.listHeld()
	runs := c.countClaims(sequences.Subtract(held))
	for _, run := range c.countClaims(sequences.Intersect(held)) {
		run.IsHeld = true
		runs = append(runs, run)
	}
	return slices.MinFunc(runs, func(a, b Copies) int { return cmp.Or(a.PeerCount-b.PeerCount, a.GetCount()-b.GetCount()) })
}
