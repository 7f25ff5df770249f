package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/submitter"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// lookaheadTimeout bounds the search for refused returns in the segments after the current one.
const lookaheadTimeout = time.Second

// returnCall is a call that has returns.
type returnCall struct {
	*server
	// weight is what the call holds of returnLimits.calls.
	weight int64
	// earlierRows are those of the segments that have executed.
	earlierRows []submission
	// resolvedView is the last one by which returns were resolved, or zero.
	resolvedView ledgerView
}

// ledgerView is what returns depend on, after every payment that was saved before the call.
type ledgerView struct {
	sequence                protocol.Sequence
	firstDay, cutoff, today payment.Date
	hasVersion3             bool
	predecessors            []*incomingindex.Index
}

func (v *ledgerView) hasExpired(date payment.Date) bool { return date != 0 && date < v.cutoff }

func (s *server) readLedgerView(ctx context.Context) (*ledgerView, error) {
	for {
		reads := s.predecessors.ListReads()
		reply, err := s.client.Submit(ctx, append(reads, payment.AppendReadDay(nil, 0))...)
		if err != nil {
			return nil, err
		}
		predecessor, predecessorError := payment.DecodeResult(reply.Results[0])
		calendar, err := payment.DecodeResult(reply.Results[len(reads)])
		for _, result := range reply.Results[:len(reads)] {
			err = errors.Join(err, s.predecessors.AddResult(result))
		}
		view := &ledgerView{
			sequence: protocol.Sequence(reply.Sequence), firstDay: calendar.Partition, cutoff: calendar.Cutoff, today: calendar.Today,
			hasVersion3: predecessor.Reason != payment.ReasonMalformed, predecessors: s.predecessors.ListIndexes(),
		}
		if err = errors.Join(err, predecessorError); err != nil || len(view.predecessors) < len(reads) {
			return view, err
		}
	}
}

func selectReturns(submissions []submission, isSelected func(*submission) bool) (returns []*submission) {
	for index := range submissions {
		if current := &submissions[index]; current.Return != nil && isSelected(current) {
			returns = append(returns, current)
		}
	}
	return returns
}

func (r *submission) lacksRecord() bool { return r.outcome.Record == nil }

func (r *submission) setRefusal(reason payment.Reason) {
	r.outcome = submitter.Outcome{State: submitter.StateRefused, Reason: reason}
}

// executeWithReturns is executeSubmissions for payments, which are the segment that begins at batch[start].
func (s *server) executeWithReturns(ctx context.Context, payments []api.Payment, batch []submission, start int, bodySize int64) error {
	end := start + len(payments)
	submissions := batch[start:end]
	c := &returnCall{server: s, weight: max(bodySize, s.returnLimits.minWeight), earlierRows: batch[:start]}
	if !s.returnLimits.calls.TryAcquire(c.weight) {
		return newOverloadedError(errors.New("too many calls with returns are in progress"))
	}
	defer s.returnLimits.calls.Release(c.weight)
	if start == 0 {
		if err := c.markDuplicates(ctx, batch); err != nil {
			return err
		}
	}
	if err := c.prepareReturns(ctx, submissions, end < len(batch)); err != nil {
		return err
	}
	if getRowMarks(ctx) != nil && markReturns(submissions) {
		// Marking the later segments now saves a resend for each. After a failure, the resend marks them.
		lookaheadContext, cancel := context.WithTimeout(ctx, lookaheadTimeout)
		defer cancel()
		_ = c.prepareReturns(lookaheadContext, batch[end:], false)
		markReturns(batch[end:])
		return errNewMarks
	}
	if err := c.executeSubmissions(ctx, submissions); err != nil {
		return err
	}
	isRecorded := map[string]bool{}
	for index := range submissions {
		if current := &submissions[index]; !current.lacksRecord() {
			// The outbox may still repeat the outcome of an ID that the ledger has released.
			if !c.resolvedView.hasExpired(submitter.GetPartition(current.outcome.Record)) {
				isRecorded[payments[index].ID] = true
			}
		} else if current.Return != nil && current.instruction == nil && isRecorded[current.ID] && current.outcome.Reason != payment.ReasonExpiredDate {
			// resolveReturns refused this return before an earlier row used its ID.
			current.setRefusal(payment.ReasonDuplicateID)
		}
	}
	// A refused return may have been paid meanwhile: by a call that saw other payments, or by a row that names the original otherwise.
	refused := selectReturns(submissions, func(r *submission) bool {
		return r.conflict == nil && (!isRecorded[r.ID] || r.outcome.Reason == payment.ReasonDuplicateID)
	})
	if err := c.answerFromRecords(ctx, refused); err != nil {
		return newOutcomeUnknownError(err)
	}
	return nil
}

// prepareReturns sets the outcome or the instruction of each return among submissions.
func (c *returnCall) prepareReturns(ctx context.Context, submissions []submission, hasLaterSegment bool) error {
	if err := c.answerFromRecords(ctx, selectReturns(submissions, (*submission).lacksRecord)); err != nil {
		return err
	}
	if err := c.pinBatch(ctx, submissions, hasLaterSegment); err != nil {
		return err
	}
	return c.resolveReturns(ctx, selectReturns(submissions, (*submission).lacksRecord))
}

// pinBatch applies submitter.PinBatch to a segment with a new return, because a later payment may reverse any refusal of
// that. It does not wait for a return in a later segment, because the resend would report the rows before that as repeated.
func (c *returnCall) pinBatch(ctx context.Context, submissions []submission, hasLaterSegment bool) error {
	if !submitter.LacksPin(ctx) || !slices.ContainsFunc(submissions, func(r submission) bool { return r.lacksRecord() && (r.Return != nil || hasLaterSegment) }) {
		return nil
	}
	view, err := c.readLedgerView(ctx)
	if err != nil {
		return err
	}
	var predecessors []protocol.MemberID
	for _, index := range view.predecessors {
		predecessors = append(predecessors, index.Identity.Member)
	}
	return submitter.PinBatch(ctx, view.today, view.sequence, predecessors...)
}

// isHiddenByPin reports whether original became returnable after the pin of the batch, other than by an earlier row.
func (c *returnCall) isHiddenByPin(ctx context.Context, original *payment.SettledPayment) bool {
	return original.CreditorMember != int(c.member) && submitter.IsInheritedAfterPin(ctx, original.CreditorMember) ||
		submitter.IsAfterPin(ctx, protocol.Sequence(original.Sequence)) && !containsPosition(c.earlierRows, original)
}

// answerFromRecords gives each return that has executed its first outcome, and sets conflict of one whose ID has other content.
func (c *returnCall) answerFromRecords(ctx context.Context, returns []*submission) error {
	paymentIDs := make([]string, len(returns))
	for index, current := range returns {
		paymentIDs[index] = current.ID
	}
	records, err := c.submitter.FindRecords(ctx, paymentIDs, func(index int, record *outgoingindex.Record) bool {
		return returns[index].isEvidentRepeat(record)
	})
	if errors.Is(err, submitter.ErrPending) {
		return newOutcomeUnknownError(err)
	}
	var undecided []int
	var positions []api.Position
	for index, record := range records {
		switch current := returns[index]; {
		case record == nil:
		case current.isEvidentRepeat(record):
			current.outcome = submitter.Outcome{State: submitter.StateRepeated, Record: record}
		case current.mayRepeat(record):
			link := decodeRecordedTransfer(record).Original
			undecided, positions = append(undecided, index), append(positions, api.Position{Sequence: protocol.Sequence(link.Sequence), Index: link.Index})
		default:
			current.conflict = record
		}
	}
	if err != nil || len(undecided) == 0 {
		return err
	}
	originals, err := c.readOriginals(ctx, positions, 0)
	for offset, original := range originals {
		current, record := returns[undecided[offset]], records[undecided[offset]]
		if original.Payment != nil && current.isRepeat(record, original.Payment) {
			current.outcome = submitter.Outcome{State: submitter.StateRepeated, Record: record}
		} else {
			current.conflict = record
		}
	}
	return err
}

func decodeRecordedTransfer(record *outgoingindex.Record) payment.Transfer {
	instruction := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(instruction)
	if instruction.Decode(record.Instruction) != nil {
		return payment.Transfer{}
	}
	return instruction.CopyTransfer()
}

// getLinkedOriginal returns as much of its original as a return holds.
func getLinkedOriginal(recorded *payment.Transfer) *payment.SettledPayment {
	link := &recorded.Original
	return &payment.SettledPayment{
		Sequence: link.Sequence, Index: link.Index, Member: link.Member, CreditorMember: payment.NoMember, Day: payment.CurrentDay,
		Transfer: payment.Transfer{ID: link.ID, Amount: link.Amount, Debtor: recorded.Creditor, EndToEndID: recorded.EndToEndID},
	}
}

// mayRepeat compares the fields of the return itself, and the position of its original.
func (r *submission) mayRepeat(record *outgoingindex.Record) bool {
	recorded := decodeRecordedTransfer(record)
	link := &recorded.Original
	return recorded.Purpose == payment.PurposeReturn && r.Amount == recorded.Amount && r.Reason == link.ReturnReason && r.Reference == recorded.Reference &&
		(r.Debtor == "" || payment.NormalizeAccountID(r.Debtor) == recorded.Debtor) &&
		(r.Original.Sequence == 0 || r.Original.Sequence == link.Sequence && r.Original.Index == link.Index)
}

// isEvidentRepeat reports whether record by itself shows that the return made it.
func (r *submission) isEvidentRepeat(record *outgoingindex.Record) bool {
	recorded := decodeRecordedTransfer(record)
	if recorded.InstructionID == r.GetDigest() {
		return r.mayRepeat(record)
	}
	// A return does not say whether the ID of its original is also the TxId.
	return r.Original.TransactionID == "" && r.isRepeat(record, getLinkedOriginal(&recorded))
}

// isRepeat reports whether the return, however it names its original, asks for the transfer of record, which paid back original.
func (r *submission) isRepeat(record *outgoingindex.Record, original *payment.SettledPayment) bool {
	recorded, expected := decodeRecordedTransfer(record), r.NewTransfer(original)
	switch {
	case !r.mayRepeat(record) || payment.NormalizeAccountID(expected.Debtor) != recorded.Debtor:
		return false
	case recorded.InstructionID == "":
		return r.Original.Matches(original) || r.Original.MatchedInVersion2(original)
	}
	return r.Original.Matches(original) && expected.Date == recorded.Date
}

// resolveReturns sets the instruction or the refusal of each return.
func (c *returnCall) resolveReturns(ctx context.Context, returns []*submission) error {
	if len(returns) == 0 {
		return nil
	}
	// The view is read after the records, so its cutoff covers every record that was dropped.
	view, err := c.readLedgerView(ctx)
	if err != nil {
		return err
	}
	c.resolvedView = *view
	hasForgottenReturns := c.committee.Version < protocol.Version3 && view.firstDay < view.cutoff
	var selectors []*payment.Selector
	returns = slices.DeleteFunc(returns, func(r *submission) bool {
		r.mayBeForgotten = hasForgottenReturns && r.Date == 0 && r.Original.Sequence == 0
		if r.conflict != nil && view.hasExpired(submitter.GetPartition(r.conflict)) {
			r.conflict = nil
		}
		switch markedReason, isMarked := markedReasons[r.mark]; {
		case view.hasExpired(r.Date):
			r.setRefusal(payment.ReasonExpiredDate)
		case r.conflict != nil && (!hasForgottenReturns || r.Original.Sequence == 0):
			r.setRefusal(payment.ReasonDuplicateID)
		case isMarked && r.conflict == nil:
			r.setRefusal(markedReason)
		case r.Date > view.today:
			r.setRefusal(payment.ReasonFutureDate)
		default:
			selectors = append(selectors, &r.Original)
			return false
		}
		return true
	})
	originals, err := c.findOriginals(ctx, selectors, view)
	for index, original := range originals {
		if original.Payment != nil && c.isHiddenByPin(ctx, original.Payment) {
			original.Payment = nil
		}
		returns[index].setInstruction(original, view)
	}
	if err != nil {
		return err
	}
	return c.refuseForgottenReturns(ctx, returns, view)
}

// refuseForgottenReturns keeps a return of protocol version 2 from paying back a later payment with the same identifiers.
func (c *returnCall) refuseForgottenReturns(ctx context.Context, returns []*submission, view *ledgerView) error {
	if returns = slices.DeleteFunc(returns, func(r *submission) bool { return !r.mayBeForgotten || r.instruction == nil }); len(returns) == 0 {
		return nil
	}
	if !c.version2Returns.IsCovered(view.sequence) {
		if !c.returnLimits.indexWaits.TryAcquire(c.weight) {
			return newOverloadedError(errors.New("too many calls are waiting for the returns of protocol version 2"))
		}
		defer c.returnLimits.indexWaits.Release(c.weight)
		if err := c.version2Returns.WaitUntilCovered(ctx, view.sequence); err != nil {
			return err
		}
	}
	for _, current := range returns {
		if c.version2Returns.HasID(current.ID) {
			current.instruction = nil
			current.setRefusal(payment.ReasonExpiredDate)
		}
	}
	return nil
}

func (r *submission) setInstruction(original foundOriginal, view *ledgerView) {
	newTransfer := r.NewTransfer
	if !view.hasVersion3 {
		newTransfer = r.NewVersion2Transfer
	}
	switch {
	case original.isExpired:
		r.setRefusal(payment.ReasonExpiredDate)
	case r.conflict != nil:
		r.setRefusal(payment.ReasonDuplicateID)
	case original.IsAmbiguous:
		r.setRefusal(payment.ReasonAmbiguousOriginal)
	case original.Payment == nil:
		r.setRefusal(payment.ReasonUnknownOriginal)
	case original.Payment.Transfer.Amount == 0:
		r.setRefusal(payment.ReasonReturnExceedsOriginal)
	default:
		r.instruction, _ = payment.AppendTransfer(nil, newTransfer(original.Payment)) // Both the return and its original are valid.
	}
}
