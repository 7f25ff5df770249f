package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/gateway/submitter"
	"mirova.example/viewsync/internal/payments/api"
)

// maxSegmentReturns bounds the search for originals that a timeout wastes, so that the retries of a slow batch make progress.
const maxSegmentReturns = 1000

// measureSegment returns how many of the first rows can have their originals resolved before any of them executes. It
// stops at a return whose original may be one of those rows.
func measureSegment(payments []api.Payment, submissions []submission) int {
	isUsed, returnCount := map[string]bool{}, 0
	for index := range submissions {
		if current := submissions[index].Return; current != nil {
			identifiers := current.Original.ListIdentifiers()
			mayNameRow := len(identifiers) > 0 && !slices.ContainsFunc(identifiers, func(identifier string) bool { return !isUsed[identifier] })
			if returnCount++; mayNameRow || returnCount > maxSegmentReturns {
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

// executeSegments is executeSubmissions for a call that has returns. Each segment begins once the previous one is saved.
func (s *server) executeSegments(ctx context.Context, payments []api.Payment, submissions []submission, bodySize int64) (hasSavedSegment bool, _ error) {
	if err := s.submitter.ConfirmCaller(ctx); err != nil {
		return false, err
	}
	for start := 0; start < len(submissions); {
		end := start + measureSegment(payments[start:], submissions[start:])
		switch err := s.executeWithReturns(ctx, payments[start:end], submissions, start, bodySize); {
		case err == nil:
			start = end
		case start == 0 || errors.Is(err, errNewMarks):
			return start > 0, err
		default:
			if fenced, isFenced := errors.AsType[*submitter.FencedError](err); isFenced {
				fenced.MayHaveExecuted = true
				return true, err
			}
			return true, newOutcomeUnknownError(err)
		}
	}
	return true, nil
}
