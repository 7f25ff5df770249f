package backfill

import (
	"cmp"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxSplitGapCount is the number of gaps from which none is split to reach a rarer range inside it.
// False claims could otherwise fragment the log without bound.
const maxSplitGapCount = 4

// goal is a way to continue with the gap from first through last.
type goal struct {
	content     protocol.HistoryContent
	first, last protocol.Sequence
	// target is the highest block to store. Below last, only the links down to it are fetched first.
	target protocol.Sequence
	// copyCount is the number of peers that claim target, up to a quorum.
	copyCount int
}

// getRank orders goals: the fewest copies first, then what nobody claims, then blocks without results.
func (g goal) getRank() int {
	switch {
	case g.content == protocol.HistoryBlocks:
		return protocol.MaxReplicas + 1
	case g.copyCount == 0:
		return protocol.MaxReplicas
	}
	return g.copyCount
}

// chooseGoal returns the best goal that no task has, and of equal ones the newest.
func (b *Backfill) chooseGoal(top protocol.Sequence) (goal, bool) {
	var goals []goal
	gaps := b.config.Store.ListGaps(top)
	for first, last := range gaps.All() {
		goals = append(goals, b.listGoals(first, last, len(gaps) < maxSplitGapCount)...)
	}
	goals = slices.DeleteFunc(goals, func(g goal) bool {
		return slices.ContainsFunc(b.tasks, func(t *task) bool { return t.content == g.content && t.last == g.last })
	})
	if len(goals) == 0 {
		return goal{}, false
	}
	return slices.MinFunc(goals, func(a, b goal) int { return cmp.Or(a.getRank()-b.getRank(), cmp.Compare(b.target, a.target)) }), true
}

func (b *Backfill) listGoals(first, last protocol.Sequence, maySplit bool) (goals []goal) {
	committee := b.config.Peers.Committee()
	for _, run := range b.copies.countClaims(storage.NewRange(first, last)) {
		g := goal{content: protocol.HistoryFull, first: first, last: last, target: run.Last, copyCount: min(run.PeerCount, committee.Quorum())}
		switch {
		case run.Last == last:
			goals = append(goals, g)
			if run.PeerCount > committee.MaxFaulty() {
				break
			}
			// No correct peer may have the results, while those that prepared the blocks still have the blocks.
			for blocksFirst, blocksLast := range storage.NewRange(first, last).Subtract(b.config.Store.ListBlockRanges()).All() {
				goals = append(goals, goal{content: protocol.HistoryBlocks, first: blocksFirst, last: blocksLast, target: blocksLast})
			}
		case maySplit && run.PeerCount > 0 && run.PeerCount < committee.Quorum():
			g.content = protocol.HistoryLinks
			goals = append(goals, g)
		}
	}
	return goals
}
