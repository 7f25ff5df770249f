package returns

import (
	"context"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

const (
	// initialSegmentReturns bounds the search for originals that a timeout wastes, so that the retries of a slow batch make progress.
	initialSegmentReturns = 1000
	// The bound grows by segmentGrowth after a segment that has taken less than 1/fastSegmentShare of the remaining time.
	segmentGrowth    = 4
	fastSegmentShare = 16
)

// measureSegment returns how many of the first rows can have their originals resolved before any of them executes. It
// stops at a return whose original may be one of those rows.
func measureSegment(payments []api.Payment, submissions []submission, maxReturnCount int) int {
	isUsed := map[string]bool{}
	returnCount := 0
	for index := range submissions {
		if current := submissions[index].Return; current != nil {
			identifiers := current.Original.ListIdentifiers()
			mayNameRow := len(identifiers) > 0 && !slices.ContainsFunc(identifiers, func(identifier string) bool { return !isUsed[identifier] })
			returnCount++
			if mayNameRow || returnCount > maxReturnCount {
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
	end := measureSegment(batch.Payments, submissions, initialSegmentReturns)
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
	maxReturnCount := initialSegmentReturns
	for start := 0; start < len(submissions); start = end {
		end = start + measureSegment(batch.Payments[start:], submissions[start:], maxReturnCount)
		startTime := time.Now()
		err = e.executeSegment(ctx, submissions[start:end], &reservation.Attempt)
		if start > 0 {
			err = dispatch.MarkUnknown(err)
		}
		if err != nil {
			return err
		}
		deadline, _ := ctx.Deadline() // Without one, the bound stays.
		isFast := time.Since(startTime) < time.Until(deadline)/fastSegmentShare
		// The repeats of a retry say nothing about the speed of a search.
		if isFast && countNewReturns(submissions[start:end]) == maxReturnCount {
			maxReturnCount *= segmentGrowth
		}
	}
	return nil
}

func countNewReturns(segment []submission) (count int) {
	for index := range segment {
		if segment[index].Return != nil && segment[index].outcome.State != dispatch.StateRepeated {
			count++
		}
	}
	return count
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
	duplicates := slices.DeleteFunc(listDuplicateReturns(segment), func(current *submission) bool { return current.conflict != nil })
	if err := e.applyRecords(ctx, duplicates); err != nil {
		return dispatch.MarkUnknown(err)
	}
	// The dispatcher recognizes a predecessor's return only by its digest, which one of protocol version 2 lacks.
	return dispatch.MarkUnknown(e.applyInheritedRecords(ctx, listDuplicateReturns(segment)))
}

func listDuplicateReturns(segment []submission) []*submission {
	return slices.DeleteFunc(listUnrecordedReturns(segment), func(current *submission) bool { return current.outcome.Reason != payment.ReasonDuplicateID })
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
