package gateway

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/incoming"
	"mirova.example/viewsync/internal/payments/gateway/submitter"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// maxDirectBlocks is the number of blocks that a call reads from history rather than wait for the index.
	maxDirectBlocks      = 256
	maxConcurrentBlocks  = 8
	maxConcurrentLookups = 1024
)

// resolveReturns finds the original of each return in history, and sets its instruction or refusal.
func (s *server) resolveReturns(ctx context.Context, submissions []submission) error {
	var returns []*submission
	for index := range submissions {
		if submissions[index].Return != nil {
			returns = append(returns, &submissions[index])
		}
	}
	if len(returns) == 0 {
		return nil
	}
	// The read follows every payment that was saved before the call. Its Partition is the first business day.
	barrier, calendar, err := s.orderDayRead(ctx, 0)
	if err != nil {
		return err
	}
	if err := s.findCandidates(ctx, returns, barrier.Sequence); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, current := range returns {
		if current.selectOriginal(&calendar); current.instruction == nil {
			group.Go(func() error { return s.findEarlierReturn(ctx, current) })
		}
	}
	return group.Wait()
}

// groupByBlock returns the returns that name a block up to last and have no candidate.
func groupByBlock(returns []*submission, last protocol.Sequence) map[protocol.Sequence][]*submission {
	blocks := map[protocol.Sequence][]*submission{}
	for _, current := range returns {
		if sequence := protocol.Sequence(current.Original.Sequence); sequence != 0 && sequence <= last && len(current.candidates) == 0 {
			blocks[sequence] = append(blocks[sequence], current)
		}
	}
	return blocks
}

func (s *server) findCandidates(ctx context.Context, returns []*submission, last protocol.Sequence) error {
	selectors, needsIndex := make([]*payment.Selector, len(returns)), len(groupByBlock(returns, last)) > maxDirectBlocks
	for index, current := range returns {
		selectors[index], needsIndex = &current.Original, needsIndex || current.Original.Sequence == 0
	}
	if needsIndex {
		found, err := s.incoming.FindPayments(ctx, selectors, last)
		if err != nil {
			return err
		}
		for index, current := range returns {
			current.candidates = found[index]
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBlocks)
	for sequence, selected := range groupByBlock(returns, last) {
		group.Go(func() error { return s.readCandidates(ctx, sequence, selected) })
	}
	return group.Wait()
}

func (s *server) readCandidates(ctx context.Context, sequence protocol.Sequence, returns []*submission) error {
	day, err := dayreport.FindDay(ctx, s.reader, sequence)
	if err != nil {
		return err
	}
	entries, _, err := s.reader.ReadEntries(ctx, sequence, sequence)
	for _, current := range returns {
		if index := uint64(current.Original.Index); index < uint64(len(entries)) && incoming.IsReturnable(&entries[index], s.member) {
			current.candidates = []incoming.Payment{{Entry: entries[index], Day: day.Partition}}
		}
	}
	return err
}

// listTransfers returns the return of each candidate that the selector matches.
func (r *submission) listTransfers(candidates []incoming.Payment) (transfers []payment.Transfer) {
	for _, c := range candidates {
		if original := c.DecodeTransfer(); r.Original.Matches(uint64(c.Sequence), c.Index, int(c.Member), original) {
			transfers = append(transfers, r.NewTransfer(uint64(c.Sequence), c.Index, int(c.Member), c.Day, original))
		}
	}
	return transfers
}

func (r *submission) selectOriginal(calendar *payment.Result) {
	transfers := r.listTransfers(r.candidates)
	if r.Original.Sequence == 0 {
		// The index may not yet have dropped an expired payment, whose ID can have been used again.
		transfers = slices.DeleteFunc(transfers, func(transfer payment.Transfer) bool { return transfer.Date < calendar.Cutoff })
	}
	reason := payment.ReasonUnknownOriginal
	switch {
	case r.Date > calendar.Today:
		reason = payment.ReasonFutureDate
	case r.Date != 0 && r.Date < calendar.Cutoff:
		reason = payment.ReasonExpiredDate
	case len(transfers) == 1:
		r.instruction, _ = payment.AppendTransfer(nil, transfers[0]) // Both the return and its original are valid.
		return
	case len(transfers) > 1:
		reason = payment.ReasonAmbiguousOriginal
	}
	r.refusal = api.Result{Status: reason.Status(), Reason: reason.String()}
	if r.Original.Sequence == 0 && r.Date == 0 && calendar.Partition < calendar.Cutoff {
		r.refusal.Status = api.StatusUnknown // The original may have been returned before both left the window.
	}
}

// findEarlierReturn keeps a retry from being refused because its original has since become ambiguous or
// left the index. It takes the original from the record of the ID, from which the submitter then answers.
func (s *server) findEarlierReturn(ctx context.Context, r *submission) error {
	found, err := s.submitter.Lookup(ctx, submitter.Identifier{Text: r.ID})
	if err != nil || found.State == submitter.StateAbsent {
		return err
	}
	if found.State == submitter.StatePending {
		return newError(http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "outcome unknown; retry with the same ID (an earlier call is pending)")
	}
	var earlier payment.Instruction
	if err := earlier.Decode(found.Record.Instruction); err != nil {
		return err
	}
	link := earlier.CopyOriginal()
	linked := &submission{Return: &payment.Return{Original: payment.Selector{Index: link.Index}}}
	if earlier.Purpose == payment.PurposeReturn {
		if err := s.readCandidates(ctx, protocol.Sequence(link.Sequence), []*submission{linked}); err != nil {
			return err
		}
	}
	if transfers := r.listTransfers(linked.candidates); len(transfers) > 0 {
		r.instruction, err = payment.AppendTransfer(nil, transfers[0])
	}
	return err
}
