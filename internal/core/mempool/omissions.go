package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// A correct leader serves the lanes in turns, however slowly its blocks commit. Once it has served one lane for more than a
// round, it has therefore served every lane of which it had a batch when that round began. No log write explains an omission.
// See journal/bugs/r271-saturated-disks.md.

// roundMarginFactor allows for a leader whose getMaxDebt exceeds this replica's.
const roundMarginFactor = 2

// observedTurns describes the proposals of the entered view that this replica has prepared.
type observedTurns struct {
	enteredAt peers.NetworkTime
	// proposed is the position of each lane after the last of them. It and lanes are nil until the first.
	proposed protocol.Lanes
	lanes    []observedLane
	// completeRoundAt is the latest start of a round after which its lane was served again.
	completeRoundAt peers.NetworkTime
}

type observedLane struct {
	// servedAt is the arrival of the lane's last proposal. Those since roundAt have given it roundWeight.
	servedAt, roundAt peers.NetworkTime
	roundWeight       int
}

// RecordPreparedBlock takes a valid proposal that arrived at arrivedAt, and the lane positions after it, which it keeps.
func (l *Lanes) RecordPreparedBlock(block *protocol.Block, positions protocol.Lanes, arrivedAt peers.NetworkTime) {
	turns, maxRoundWeight := &l.turns, roundMarginFactor*(turnWeight+l.getMaxDebt())
	turns.proposed = positions
	turns.lanes = peers.ExtendList(turns.lanes, l.committee)
	for index := range block.Batches {
		ref := &block.Batches[index]
		lane := &turns.lanes[ref.Origin]
		if lane.roundWeight >= maxRoundWeight {
			turns.completeRoundAt = max(turns.completeRoundAt, lane.roundAt)
			lane.roundWeight = 0
		}
		if lane.roundWeight == 0 {
			lane.roundAt = arrivedAt
		}
		lane.servedAt = arrivedAt
		lane.roundWeight += int(ref.Weight)
	}
}

// GetLongestOmission returns the longest network time for which a lane had had a valid pending commit to propose, and no
// turn, when a complete round began without it.
func (l *Lanes) GetLongestOmission() (longest time.Duration) {
	turns := &l.turns
	if turns.completeRoundAt == 0 {
		return 0
	}
	for _, origin := range l.committee.ListVoters() {
		for item := range l.listRun(origin) {
			if item.pendingSince == 0 || item.isConflicting {
				break
			}
			if item.Position.Compare(turns.proposed[origin]) <= 0 {
				continue
			}
			omission := time.Duration(turns.completeRoundAt - max(item.proposableSince, turns.lanes[origin].servedAt, turns.enteredAt))
			if omission > l.timing.StatusInterval() && l.requireVerified(item) {
				longest = max(longest, omission)
			}
			break
		}
	}
	return longest
}
