package httpserver

import (
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
)

// lineResult is the response to a line of a payment stream. At most one field is set, and several lines may share a failure.
type lineResult struct {
	outcome *api.Outcome
	failure *api.LineError
}

// endsStrictStream reports whether the line has an error or a refusal.
func (r lineResult) endsStrictStream() bool { return r.failure != nil || !r.outcome.IsFinal() }

// executeLines is executeTransfers with a result for each row, as x.attempt.Isolation defines them. An error applies to all rows.
func (s *Server) executeLines(ctx context.Context, x *exchange, submitted *transfers) ([]lineResult, error) {
	// The lines of a stream are not resent as one batch.
	x.attempt.NeedsPin = false
	x.attempt.Pin = dispatch.Pin{}
	dispatched, err := s.checkAndDispatch(ctx, x, submitted)
	submitted.releaseBudgets()
	if err != nil {
		return nil, err
	}
	x.firstReports.RestoreStates(submitted.ids, dispatched)
	results := make([]lineResult, len(dispatched))
	outcomes := make([]api.Outcome, len(dispatched))
	hasTermEnded := false
	report := func(index int, final *dispatch.Outcome, failure error) {
		if failure != nil {
			hasTermEnded = hasTermEnded || errors.Is(failure, dispatch.ErrTermEnded)
			results[index].failure = s.convertRowError(*x, failure)
			return
		}
		outcomes[index] = newSubmissionOutcome(submitted.ids[index], final, &x.attempt)
		results[index].outcome = &outcomes[index]
		s.metrics.countOutcome(&outcomes[index])
	}
	for index := range dispatched {
		if !dispatched[index].Record.IsReserved() {
			report(index, &dispatched[index], dispatched[index].Failure)
		}
	}
	s.waitForPayees(ctx, x, submitted, dispatched, report)
	if hasTermEnded {
		return nil, dispatch.MarkUnknown(dispatch.ErrTermEnded)
	}
	return results, nil
}

// convertRowError returns what x would get for err if the row were its only one.
func (s *Server) convertRowError(x exchange, err error) *api.LineError {
	x.writer = newResponseBuffer()
	return s.convertLineError(x.convertError(err), x.writer.Header())
}

// convertLineError takes a result of exchange.convertError, and the header of that response.
func (s *Server) convertLineError(err error, header http.Header) *api.LineError {
	failure := newLineError(s.explainRemoval(err))
	failure.Fence = header.Get(api.FenceHeader)
	// A line cannot be redirected.
	if failure.Code == api.CodeStaleFence {
		failure.HTTPStatus = http.StatusPreconditionFailed
	}
	return failure
}

// newLineError is writeError for a line.
func newLineError(err error) *api.LineError {
	failure := newResponseError(err)
	return &api.LineError{HTTPStatus: failure.HTTPStatus, Code: failure.Code, Message: failure.Message}
}

// forwardedLines is the paying gateway's response to a batch that a standby has forwarded with an isolation. Without
// failures it is an api.BatchOutcome, which is also what a gateway of v0.5.0 returns.
type forwardedLines struct {
	// Outcomes has an element for each result that is no failure.
	Outcomes []api.Outcome `json:"outcomes"`
	// Failures is in the order of the rows, which Line counts from 1.
	Failures []api.LineError `json:"failures"`
}

// serveForwardedLines responds to a standby's batch with forwardedLines.
func (s *Server) serveForwardedLines(ctx context.Context, x *exchange, submitted *transfers) error {
	results, err := s.executeLines(ctx, x, submitted)
	if err != nil {
		return err
	}
	response := forwardedLines{Outcomes: make([]api.Outcome, 0, len(results))}
	for index, result := range results {
		if result.failure == nil {
			response.Outcomes = append(response.Outcomes, *result.outcome)
			continue
		}
		result.failure.Line = uint64(index + 1)
		response.Failures = append(response.Failures, *result.failure)
	}
	if response.Failures == nil {
		// This type has a faster encoder.
		writeBody(x.writer, http.StatusOK, &api.BatchOutcome{Outcomes: response.Outcomes})
	} else {
		writeBody(x.writer, http.StatusOK, &response)
	}
	return nil
}

// decodeResponseError returns the *api.Error in response, or nil if response is unwritten or has outcomes.
func decodeResponseError(response *election.Response) error {
	if response.Status == 0 || response.Status == http.StatusOK || response.Status == http.StatusConflict {
		return nil
	}
	failure := &api.Error{HTTPStatus: response.Status}
	if err := json.Unmarshal(response.Body, failure); err != nil {
		return newOutcomeUnknownError(err)
	}
	return failure
}

// decodeForwardedLines returns the results in body, the response to the batch of x with rowCount rows. It has at least one.
func decodeForwardedLines(x *exchange, body []byte, rowCount int) ([]lineResult, error) {
	response := forwardedLines{Outcomes: make([]api.Outcome, 0, rowCount)}
	if err := json.Unmarshal(body, &response); err != nil {
		return nil, newOutcomeUnknownError(err)
	}
	results := make([]lineResult, len(response.Outcomes)+len(response.Failures))
	isTruncated := x.attempt.Isolation == dispatch.IsolationStop && len(results) > 0 && len(results) < rowCount
	if len(results) != rowCount && !isTruncated {
		return nil, newOutcomeUnknownError(errOutcomeMissing)
	}
	for index := range results {
		switch {
		case len(response.Failures) > 0 && response.Failures[0].Line == uint64(index+1):
			results[index].failure = x.qualifyFailure(&response.Failures[0])
			response.Failures = response.Failures[1:]
		case len(response.Outcomes) > 0 && response.Outcomes[0].Status != "":
			results[index].outcome = &response.Outcomes[0]
			results[index].outcome.ApplyFinalityRule(false)
			response.Outcomes = response.Outcomes[1:]
		default:
			return nil, newOutcomeUnknownError(errOutcomeMissing)
		}
	}
	return results, nil
}

var errOutcomeMissing = errors.New("the response of the paying gateway lacks an outcome")

// qualifyFailure replaces a failure that denies an effect, if an earlier run of x may have had one.
func (x *exchange) qualifyFailure(failure *api.LineError) *api.LineError {
	if !x.mayHaveExecuted || failure.Code == api.CodeOutcomeUnknown {
		return failure
	}
	qualified := newLineError(newOutcomeUnknownError(errors.New("the line was interrupted, and its repeat has failed with " + failure.Code)))
	qualified.Fence = failure.Fence
	return qualified
}
