package returns

import (
	"context"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// maxSegmentReturns bounds the search for originals that a timeout wastes, so that the retries of a slow batch make progress.
const maxSegmentReturns = 1000

// measureSegment returns how many of the first rows can have their originals resolved before any of them executes. It
// stops at a return whose original may be one of those rows.
func measureSegment(payments []api.Payment, submissions []submission) int {
	isUsed := map[string]bool{}
	returnCount := 0
	for index := range submissions {
		if current := submissions[index].Return; current != nil {
			identifiers := current.Original.ListIdentifiers()
			mayNameRow := len(identifiers) > 0 && !slices.ContainsFunc(identifiers, func(identifier string) bool { return !isUsed[identifier] })
			returnCount++
			if mayNameRow || returnCount > maxSegmentReturns {
				return index
			}
			continue
		}
		row := &payments[index]
		for _, identifier := range []string{strings.ToLower(row.UETR), row.ID, row.TransactionID, row.InstructionID, row.EndToEndID} {
			isUsed[identifier] = true
		}
	}
	return len(submissions)
}

// executeSegments sets the outcome of each of submissions. Each segment begins once the previous one is saved.
func (e *execution) executeSegments(ctx context.Context, batch *Batch, submissions []submission, attempt *dispatch.Attempt) error {
	end := measureSegment(batch.Payments, submissions)
	if end == len(submissions) {
		return e.executeSegment(ctx, submissions, attempt)
	}
	// A resend after the first segment would report its rows as repeated, so whatever causes a resend comes first.
	if err := e.requirePin(ctx, attempt); err != nil {
		return err
	}
	reservation, err := e.term.ReserveBatch(ctx, batch.Rows, attempt)
	if err != nil {
		return err
	}
	defer reservation.Release()
	err = e.executeSegment(ctx, submissions[:end], &reservation.Attempt)
	for start := end; err == nil && start < len(submissions); start = end {
		end = start + measureSegment(batch.Payments[start:], submissions[start:])
		err = dispatch.MarkUnknown(e.executeSegment(ctx, submissions[start:end], &reservation.Attempt))
	}
	return err
}

func (e *execution) executeSegment(ctx context.Context, segment []submission, attempt *dispatch.Attempt) error {
	if err := e.applyRecords(ctx, listUnrecordedReturns(segment)); err != nil {
		return err
	}
	if unresolved := listUnrecordedReturns(segment); len(unresolved) > 0 {
		if err := e.requirePin(ctx, attempt); err != nil {
			return err
		}
		if err := e.resolveReturns(ctx, unresolved); err != nil {
			return err
		}
	}
	if err := e.submitUnrecorded(ctx, segment, attempt); err != nil {
		return err
	}
	// A return is no duplicate of an earlier row or a concurrent request that only names the same original otherwise.
	duplicates := slices.DeleteFunc(listUnrecordedReturns(segment), func(current *submission) bool {
		return current.conflict != nil || current.outcome.Reason != payment.ReasonDuplicateID
	})
	return dispatch.MarkUnknown(e.applyRecords(ctx, duplicates))
}

// submitUnrecorded sets the outcome of each row of segment that has no record.
func (e *execution) submitUnrecorded(ctx context.Context, segment []submission, attempt *dispatch.Attempt) error {
	var rows []dispatch.Row
	var targets []*dispatch.Outcome
	for _, current := range segment {
		if current.outcome.Record == nil {
			rows = append(rows, *current.row)
			targets = append(targets, current.outcome)
		}
	}
	outcomes, err := e.term.SubmitSegment(ctx, rows, attempt)
	for index, outcome := range outcomes {
		*targets[index] = outcome
	}
	return err
}

func listUnrecordedReturns(submissions []submission) (returns []*submission) {
	for index := range submissions {
		current := &submissions[index]
		if current.Return != nil && current.outcome.Record == nil {
			returns = append(returns, current)
		}
	}
	return returns
}
