package httpserver

// The cursor of a former member's stream continues at the gateway of its successor: with the payments of both members up to
// the former member's last block, and then with the successor's. See journal/successor-ids.md.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// cursorOwner says which member the cursors of a selection state. With the zero value they state none.
type cursorOwner struct {
	// predecessor, unless it is nil, is stated up to its last block.
	predecessor *incomingindex.Index
	// lastRetirement is the last block of any predecessor. Other cursors up to there state the gateway's own member.
	lastRetirement protocol.Sequence
}

// formatPosition returns the cursor that continues the selection at position.
func (s *selection) formatPosition(position api.Position) string {
	cursor := streamCursor{Position: position, member: payment.NoMember}
	switch predecessor := s.owner.predecessor; {
	case predecessor != nil && position.Sequence <= predecessor.GetRetirement():
		cursor.member = int(predecessor.Identity.Member)
	case position.Sequence <= s.owner.lastRetirement:
		cursor.member = int(s.Member)
	}
	return s.formatCursor(cursor)
}

// selectMemberPayments sets readEntries and owner for the payments that the member of start sent or received or, with
// isIncoming, for those that settled into its accounts. It must follow readHead.
func (s *selection) selectMemberPayments(start streamCursor, isIncoming bool) (err error) {
	predecessors := s.Returns.Predecessors.ListIndexes()
	for _, index := range predecessors {
		s.owner.lastRetirement = max(s.owner.lastRetirement, index.GetRetirement())
	}
	s.owner.predecessor, err = s.findCursorOwner(start, predecessors)
	own := s.Statements.NewPaymentReader(isIncoming)
	s.readEntries = own.ReadEntries
	if predecessor := s.owner.predecessor; predecessor != nil {
		source := &statement.Source{Reader: s.Reader, Index: predecessor.StatementIndex, Timeout: MaxStallTime}
		merged := &mergedReader{own: own, former: source.NewPaymentReader(isIncoming), retirement: predecessor.GetRetirement()}
		s.readEntries = merged.readEntries
	}
	return err
}

// findCursorOwner returns the predecessor whose stream start continues, or nil if that is the member's own or has ended.
func (s *Server) findCursorOwner(start streamCursor, predecessors []*incomingindex.Index) (*incomingindex.Index, error) {
	if start.member == int(s.Member) {
		return nil, nil
	}
	var candidates []*incomingindex.Index
	for _, index := range predecessors {
		if start.member == int(index.Identity.Member) {
			return index, nil
		}
		if start.Sequence <= index.GetRetirement() {
			candidates = append(candidates, index)
		}
	}
	switch {
	case start.member != payment.NoMember:
		return nil, newCursorError("the cursor is from a stream of member %d, whose accounts member %d does not own", start.member, s.Member)
	case len(candidates) == 0:
		return nil, nil
	case len(candidates) == 1 && start.Sequence <= findAdmission(s.Reader.GetEpochs(), s.Member):
		return candidates[0], nil
	}
	return nil, s.newAmbiguousCursorError(start.Position, candidates)
}

// findAdmission returns the last block before member, which has a replica, joined. It is 0 for a founding member.
func findAdmission(epochs *protocol.Epochs, member protocol.MemberID) protocol.Sequence {
	for epoch := range epochs.Latest().Epoch + 1 {
		if committee := epochs.GetCommittee(epoch); int(member) < len(committee.Members) {
			return committee.Base.Sequence
		}
	}
	return 0
}

func (s *Server) newAmbiguousCursorError(position api.Position, candidates []*incomingindex.Index) error {
	choices := []string{fmt.Sprintf("%s for member %d", s.formatCursor(streamCursor{position, int(s.Member)}), s.Member)}
	for _, index := range candidates {
		member := int(index.Identity.Member)
		choices = append(choices, fmt.Sprintf("%s for former member %d", s.formatCursor(streamCursor{position, member}), member))
	}
	return newCursorError("the cursor precedes the last block of a former owner of the member's accounts, and does not say whose stream it "+
		"continues; replace it by %s", strings.Join(choices, ", or "))
}

// mergedReader reads the payments of a member and, up to block retirement, those of one predecessor.
type mergedReader struct {
	own, former *statement.PaymentReader
	retirement  protocol.Sequence
}

// readEntries is query.Reader.ReadEntries for those payments.
func (r *mergedReader) readEntries(ctx context.Context, first, last protocol.Sequence) ([]query.Entry, protocol.Sequence, error) {
	if first > r.retirement {
		return r.own.ReadEntries(ctx, first, last)
	}
	entries, next, err := r.former.ReadEntries(ctx, first, min(last, r.retirement))
	if err != nil {
		return nil, 0, err
	}
	for first < next {
		var ownEntries []query.Entry
		ownEntries, first, err = r.own.ReadEntries(ctx, first, next-1)
		if err != nil {
			return nil, 0, err
		}
		entries = statement.MergeEntries(entries, ownEntries)
	}
	// Both readers select a payment between the two members.
	return slices.CompactFunc(entries, func(a, b query.Entry) bool { return a.Sequence == b.Sequence && a.Index == b.Index }), next, nil
}
