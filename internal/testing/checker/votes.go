package checker

import (
	"bytes"
	"slices"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
)

// The replay counts votes with the product's code, and applies motions with its own.

func (r *replay) getGovernanceContext() governance.Context {
	return governance.Context{Committee: r.committee, Time: r.blockTime, Motions: motions{r}}
}

// finishBlock requires that an epoch which block ends is followed by a later protocol version, or by a
// configuration that the members had decided on.
func (r *replay) finishBlock(block *protocol.Block) {
	if candidates := r.votes.GetCandidates(); candidates != nil && !slices.Contains(r.decided, candidates) {
		r.decided = append(r.decided, candidates)
	}
	if block.Change == nil {
		return
	}
	previous, encoded := r.committee, protocol.Encode(&block.Change.Next)
	isNext := func(candidate *protocol.Candidate) bool {
		return bytes.Equal(protocol.Encode(&candidate.Next), encoded)
	}
	upgrade := &protocol.Candidate{Next: previous.NewSuccessor()}
	upgrade.Next.Version = max(previous.Version+1, block.Change.Next.Version)
	if !isNext(upgrade) && !slices.ContainsFunc(r.decided, func(candidates *governance.Candidates) bool { return slices.ContainsFunc(*candidates, isNext) }) {
		r.violations.Add(Unrequested, "block %d begins an epoch that no vote or member decided on", block.Sequence)
	}
	r.committee, r.decided = previous.GetNext(block), nil
	r.ledger.dropSuspendedCheckpoints(r.committee)
	r.votes.BeginEpoch(r.getGovernanceContext(), previous)
	for key := range protocol.KeyID(len(previous.ClientKeys)) {
		if successor, exists := previous.FindSuccessorKey(&r.committee.Configuration, key); exists {
			r.sessions.keys[successor] = r.sessions.keys[key]
		}
	}
}
