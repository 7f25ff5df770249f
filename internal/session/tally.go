package session

import (
	"bytes"

	"mirova.example/viewsync/internal/protocol"
)

// tally counts the replies to one request digest. Each replica has one vote. A later reply replaces
// it, unless it said ReplyExecuted, which is final.
type tally struct {
	// votes holds 1 + the index of each replica's candidate, or 0.
	votes      []uint16
	candidates []candidate
}

type candidate struct {
	reply     protocol.Reply
	voteCount int
}

// addVote returns the reply once f+1 replicas match, and nil before.
func (t *tally) addVote(committee *protocol.Committee, replica protocol.MemberID, reply *protocol.Reply, instructionCount int) *protocol.Reply {
	if t.votes == nil {
		t.votes = make([]uint16, committee.MemberCount())
	}
	if vote := t.votes[replica]; vote != 0 {
		previous := &t.candidates[vote-1]
		if previous.reply.Status == protocol.ReplyExecuted {
			return nil
		}
		previous.voteCount--
		t.votes[replica] = 0
	}
	index, isValid := t.findCandidate(reply, instructionCount)
	if !isValid {
		return nil
	}
	t.votes[replica] = uint16(index + 1)
	chosen := &t.candidates[index]
	if chosen.voteCount++; chosen.voteCount < committee.WeakQuorum() {
		return nil
	}
	return &chosen.reply
}

// findCandidate returns the index of the candidate that equals reply, adding it if it is new and
// well formed. It reuses a candidate without votes, so there are never more than n.
func (t *tally) findCandidate(reply *protocol.Reply, instructionCount int) (index int, isValid bool) {
	freeIndex := len(t.candidates)
	for index := range t.candidates {
		if t.candidates[index].voteCount == 0 {
			freeIndex = index
		} else if areRepliesEqual(&t.candidates[index].reply, reply) {
			return index, true
		}
	}
	if reply.Status != protocol.ReplyExecuted {
		instructionCount = 0
	}
	if !hasResultCount(reply.Results, instructionCount) {
		return 0, false
	}
	if freeIndex == len(t.candidates) {
		t.candidates = append(t.candidates, candidate{})
	}
	t.candidates[freeIndex].reply = *reply
	t.candidates[freeIndex].reply.Results = bytes.Clone(reply.Results)
	return freeIndex, true
}

// areRepliesEqual compares every field but the number and the digest, which the caller has checked.
func areRepliesEqual(a, b *protocol.Reply) bool {
	return a.Status == b.Status && a.Sequence == b.Sequence && a.Index == b.Index && a.Expected == b.Expected &&
		a.Time == b.Time && a.Key == b.Key && a.Session == b.Session && bytes.Equal(a.Results, b.Results)
}

func hasResultCount(results []byte, expectedCount int) bool {
	for range expectedCount {
		result, rest, ok := protocol.CutItem(results)
		if !ok || len(result) > protocol.FailureResultSize {
			return false
		}
		results = rest
	}
	return len(results) == 0
}
