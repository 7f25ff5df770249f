package httpserver

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
)

// overloadRetryDelay separates the attempts of lines that the paying gateway has no capacity for.
const overloadRetryDelay = 20 * time.Millisecond

// lineGroup is the lines of a payment stream that arrived in one interval.
type lineGroup struct {
	// charge is the sum of streamLine.charge.
	charge int64
	// last is the last submission of the lines.
	last *submission
	// output receives the responses to all lines.
	output chan []byte
}

// submission is the progress of consecutive lines with one fencing token. Each submission of a stream follows another.
type submission struct {
	// accepted is closed once no later submission to term can overtake this one or an earlier one. term may be nil.
	accepted chan struct{}
	term     *dispatch.Term
	// done is closed once the lines of this submission and all earlier ones have responses. hasFailed is set before
	// that if one of those lines ends a stream with api.OrderStrict.
	done      chan struct{}
	hasFailed bool
}

func newSubmission() *submission {
	return &submission{accepted: make(chan struct{}), done: make(chan struct{})}
}

func newFinishedSubmission() *submission {
	finished := newSubmission()
	close(finished.accepted)
	close(finished.done)
	return finished
}

// markAccepted ignores every call after the first. Only the goroutine of the submission calls it.
func (s *submission) markAccepted(term *dispatch.Term) {
	if !wait.IsClosed(s.accepted) {
		s.term = term
		close(s.accepted)
	}
}

// startGroup submits lines after previous.
func (p *paymentStream) startGroup(ctx context.Context, lines []*streamLine, previous *submission) *lineGroup {
	group := &lineGroup{last: previous, output: make(chan []byte, 1)}
	start := 0
	for index, line := range lines {
		group.charge += line.charge
		end := index + 1
		isLast := end == len(lines) || line.failure != nil || lines[end].failure != nil || lines[end].Fence != line.Fence
		if isLast {
			group.last = p.startSubmission(ctx, lines[start:end], group.last)
			start = end
		}
	}
	go func() {
		<-group.last.done
		group.output <- encodeResponses(lines)
	}()
	return group
}

// startSubmission sets the response of each of lines in the background.
func (p *paymentStream) startSubmission(ctx context.Context, lines []*streamLine, previous *submission) *submission {
	if p.order != api.OrderNone {
		<-previous.accepted
	}
	current := newSubmission()
	go func() {
		defer close(current.done)
		ctx, cancel := context.WithTimeout(ctx, p.timeout)
		defer cancel()
		last := p.submitOrDivide(ctx, lines, previous, current)
		// The submissions of divided lines are still in progress, and report a failure themselves.
		isDivided := last != previous
		hasFailed := p.order == api.OrderStrict && !isDivided && slices.ContainsFunc(lines, (*streamLine).mayExecuteLater)
		if hasFailed {
			p.endIntake(errEarlierLineFailed)
			current.markAccepted(nil)
		}
		<-last.accepted
		current.markAccepted(last.term)
		<-last.done
		current.hasFailed = hasFailed || last.hasFailed
	}()
	return current
}

// mayExecuteLater reports whether a resend of the line, which has a response, could still execute it.
func (l *streamLine) mayExecuteLater() bool { return l.failure != nil || l.outcome.Position == nil }

// submitOrDivide submits lines as one batch. If a single line may have caused the refusal of that batch, it starts a
// submission for each half. It returns the last submission that it has started, or previous.
func (p *paymentStream) submitOrDivide(ctx context.Context, lines []*streamLine, previous, current *submission) *submission {
	if lines[0].failure != nil {
		return previous
	}
	outcomes, failure := p.submitLines(ctx, lines, previous, current)
	if failure == nil {
		for index, line := range lines {
			line.outcome = &outcomes[index]
		}
		return previous
	}
	isDivisible := failure.Code == api.CodeInvalidRequest || failure.Code == api.CodeTokenLimitExceeded ||
		failure.Code == api.CodeStaleFence && p.order != api.OrderStrict
	if isDivisible && len(lines) > 1 {
		firstHalf := p.startSubmission(ctx, lines[:len(lines)/2], previous)
		return p.startSubmission(ctx, lines[len(lines)/2:], firstHalf)
	}
	for _, line := range lines {
		line.failure = failure
	}
	return previous
}

// submitLines returns what POST /v1/payment-batches would for lines, except that it waits for capacity.
func (p *paymentStream) submitLines(ctx context.Context, lines []*streamLine, previous, current *submission) ([]api.Outcome, *api.LineError) {
	payments := make([]api.Payment, len(lines))
	for index, line := range lines {
		payments[index] = line.Payment
	}
	for {
		response := newResponseBuffer()
		x := p.newExchange(response, lines[0].Fence, len(lines))
		outcomes, err := p.routePayments(ctx, x, payments, previous, current)
		if err == nil && outcomes == nil {
			outcomes, err = decodeForwardedOutcomes(&response.response, len(lines))
		}
		if err == nil {
			return outcomes, nil
		}
		if !api.HasCode(err, api.CodeOverloaded) || wait.Sleep(ctx, overloadRetryDelay) != nil {
			failure := newLineError(err)
			failure.Fence = response.Header().Get(api.FenceHeader)
			if failure.Code == api.CodeStaleFence {
				failure.HTTPStatus = http.StatusPreconditionFailed
			}
			return nil, failure
		}
	}
}

// newExchange returns the request for lineCount lines that a standby forwards. fence is empty or valid.
func (p *paymentStream) newExchange(writer http.ResponseWriter, fence string, lineCount int) *exchange {
	request := &http.Request{Method: http.MethodPost, URL: &url.URL{Path: api.BatchesPath}, Header: http.Header{}}
	// The errors of that endpoint name no batch.
	if lineCount == 1 {
		request.URL.Path = api.PaymentsPath
	}
	x := &exchange{writer: writer, request: request, caller: p.caller}
	x.identifyCaller()
	if fence != "" {
		request.Header.Set(api.FenceHeader, fence)
		x.attempt.Token, _ = parseFencingToken(fence)
	}
	// A line that might be refused then gets 412, so that no later line executes before it.
	if p.order == api.OrderStrict {
		request.Header.Set(api.BatchSequenceHeader, "0")
		x.attempt.NeedsPin = true
	}
	return x
}

// routePayments returns no outcomes and no error if x.writer has the response of another gateway.
func (p *paymentStream) routePayments(ctx context.Context, x *exchange, payments []api.Payment, previous, current *submission) (outcomes []api.Outcome, _ error) {
	hasReturn := false
	for index := range payments {
		hasReturn = hasReturn || payments[index].IsReturn()
	}
	x.attempt.OnAccepted = func() { current.markAccepted(x.route.Term) }
	x.prepareRun = func() error {
		// Only the queue of one term keeps the order of submissions that are in progress together.
		mustWait := p.order != api.OrderNone && (x.route.Term == nil || x.route.Term != previous.term || hasReturn)
		if mustWait {
			<-previous.done
			if previous.hasFailed {
				return errEarlierLineFailed
			}
		}
		// The budget of returns is in bytes of the body.
		if x.body == nil && (x.route.Peer != nil || hasReturn) {
			x.body = encodePayments(payments)
		}
		return nil
	}
	execute := func(ctx context.Context, x *exchange) (err error) {
		submitted := &transfers{payments: payments}
		if err := submitted.parseRows(p.server.Currency, false); err != nil {
			return err
		}
		outcomes, err = p.server.executeTransfers(ctx, x, submitted)
		return err
	}
	err := p.server.routeToPayer(ctx, &route{serveAtPayer: execute}, x)
	return outcomes, x.convertError(err)
}

func encodePayments(payments []api.Payment) []byte {
	if len(payments) == 1 {
		return api.AppendJSONLine(nil, &payments[0])
	}
	return api.AppendJSONLine(nil, &api.Batch{Payments: payments})
}

// decodeForwardedOutcomes decodes the paying gateway's response to the request of newExchange.
func decodeForwardedOutcomes(response *election.Response, lineCount int) ([]api.Outcome, error) {
	batch := api.BatchOutcome{Outcomes: make([]api.Outcome, 1, lineCount)}
	failure := &api.Error{HTTPStatus: response.Status}
	var target any = &batch
	switch {
	case response.Status != http.StatusOK && response.Status != http.StatusConflict:
		target = failure
	case lineCount == 1:
		target = &batch.Outcomes[0]
	}
	err := json.Unmarshal(response.Body, target)
	switch {
	case err != nil:
		return nil, newOutcomeUnknownError(err)
	case target == failure:
		return nil, failure
	case len(batch.Outcomes) != lineCount || batch.Outcomes[0].Status == "":
		return nil, newOutcomeUnknownError(errors.New("the response of the paying gateway lacks an outcome"))
	}
	return batch.Outcomes, nil
}
