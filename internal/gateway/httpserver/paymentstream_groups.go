package httpserver

import (
	"container/list"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
)

// The delay between the attempts of lines that the paying gateway has no capacity for doubles within these bounds.
const (
	minOverloadDelay = 20 * time.Millisecond
	maxOverloadDelay = 320 * time.Millisecond
)

// submission is consecutive lines of a stream. One goroutine sends those that are ordered as one batch, and then each
// of the others as a single request.
type submission struct {
	// number is that of the first line.
	number uint64
	// charge is the sum of streamLine.charge.
	charge int64
	// output receives the responses to all lines.
	output chan []byte
	// releaseBudget ends the charge to Server.streamedLines. It may be repeated.
	releaseBudget func()

	// previousTerm is term of the previous submission with ordered lines.
	previousTerm *dispatch.Term
	// accepted is closed once no later submission to term can overtake this one or an earlier one. term may be nil.
	accepted chan struct{}
	term     *dispatch.Term
	// element and removed belong to runningSubmissions.
	element *list.Element
	removed chan struct{}
}

// markAccepted ignores every call after the first. Only the goroutine of the submission calls it.
func (s *submission) markAccepted(term *dispatch.Term) {
	if !wait.IsClosed(s.accepted) {
		s.term = term
		close(s.accepted)
	}
}

// isOrdered reports whether later lines depend on the execution of line, which has no response yet.
func (p *paymentStream) isOrdered(line *streamLine) bool {
	return p.order == api.OrderStrict || !line.isRepeatOnly
}

// needsOwnRequest reports whether line is a part of no batch. The refusal of a return is known only while its batch executes.
func (p *paymentStream) needsOwnRequest(line *streamLine) bool {
	return line.isRepeatOnly || p.order == api.OrderStrict && line.isReturn
}

// measureSubmission returns how many of the first lines form a submission. Its ordered lines have one fencing token.
func (p *paymentStream) measureSubmission(lines []*streamLine) int {
	var first *streamLine
	for index, line := range lines {
		isBatched := line.failure == nil && !p.needsOwnRequest(line)
		switch {
		case !isBatched && p.order == api.OrderStrict:
			return max(index, 1)
		case !isBatched:
		case first == nil:
			first = line
		case line.fence != first.fence:
			return index
		}
	}
	return len(lines)
}

// startSubmission sends lines, a result of measureSubmission, in the background. It waits for capacity, and fails only
// with p.intake. The next call must follow accepted of the result, unless the stream has api.OrderNone.
func (p *paymentStream) startSubmission(ctx context.Context, lines []*streamLine) (*submission, error) {
	current := &submission{number: lines[0].number, output: make(chan []byte, 1), accepted: make(chan struct{}), removed: make(chan struct{})}
	ordered := make([]*streamLine, 0, len(lines))
	var unordered []*streamLine
	for _, line := range lines {
		current.charge += line.charge
		switch {
		case line.failure != nil:
		case p.isOrdered(line):
			ordered = append(ordered, line)
		default:
			unordered = append(unordered, line)
		}
	}
	if len(ordered)+len(unordered) == 0 {
		if p.order == api.OrderStrict {
			p.endIntake(errEarlierLineFailed)
		}
		current.markAccepted(nil)
		current.output <- p.encodeResponses(lines)
		return current, nil
	}
	if err := p.acquireCapacity(current, int64(len(ordered))); err != nil {
		return nil, err
	}
	if len(ordered) == 0 {
		current.markAccepted(nil)
	} else {
		p.enqueueSubmission(current)
	}
	go func() {
		defer p.submissionSlots.Release(1)
		p.runSubmission(ctx, current, ordered, unordered)
		var output []byte
		// After a panic the output is empty, which makes writeResponses truncate the response.
		_ = recovery.Run(ctx, func() { output = p.encodeResponses(lines) })
		current.output <- output
	}()
	return current, nil
}

// acquireCapacity takes a slot of the stream for current, and lineCount lines of the budget of all streams.
func (p *paymentStream) acquireCapacity(current *submission, lineCount int64) error {
	if p.submissionSlots.Acquire(p.intake, 1) != nil {
		return context.Cause(p.intake)
	}
	budget := p.server.streamedLines
	if budget.Acquire(p.intake, lineCount) != nil {
		return context.Cause(p.intake)
	}
	current.releaseBudget = sync.OnceFunc(func() { budget.Release(lineCount) })
	return nil
}

// enqueueSubmission makes current the latest submission with ordered lines.
func (p *paymentStream) enqueueSubmission(current *submission) {
	if p.order != api.OrderNone && p.latest != nil {
		current.previousTerm = p.latest.term
	}
	p.latest = current
	p.running.addSubmission(current)
}

// runSubmission sets the result of each line.
func (p *paymentStream) runSubmission(ctx context.Context, current *submission, ordered, unordered []*streamLine) {
	if len(ordered) > 0 {
		if err := recovery.Run(ctx, func() { p.submitOrderedLines(ctx, current, ordered) }); err != nil {
			failLines(ordered, newLineError(err))
		}
		current.releaseBudget()
		hasFailed := p.order == api.OrderStrict && slices.ContainsFunc(ordered, (*streamLine).endsStrictStream)
		if hasFailed {
			p.endIntake(errEarlierLineFailed)
		}
		p.running.removeSubmission(current, hasFailed)
		current.markAccepted(nil)
	}
	var requests sync.WaitGroup
	for _, line := range unordered {
		p.requestSlots <- struct{}{}
		requests.Go(func() {
			defer func() { <-p.requestSlots }()
			if err := recovery.Run(ctx, func() { line.lineResult = p.submitSingleLine(ctx, line, nil) }); err != nil {
				line.lineResult = lineResult{failure: newLineError(err)}
			}
		})
	}
	requests.Wait()
}

// failLines gives failure to each of lines that has no result.
func failLines(lines []*streamLine, failure *api.LineError) {
	for _, line := range lines {
		if line.lineResult == (lineResult{}) {
			line.failure = failure
		}
	}
}

// submitOrderedLines needs further requests only in a strict stream, after each line that might have been refused and was not.
func (p *paymentStream) submitOrderedLines(ctx context.Context, current *submission, lines []*streamLine) {
	if p.needsOwnRequest(lines[0]) {
		current.releaseBudget()
		lines[0].lineResult = p.submitSingleLine(ctx, lines[0], current)
		return
	}
	mayHaveExecuted := false
	for len(lines) > 0 {
		x := p.newExchange(api.BatchesPath, lines[0].fence)
		x.mayHaveExecuted = mayHaveExecuted
		results, err := p.submitBatch(ctx, x, current, lines)
		if err != nil {
			failLines(lines, p.server.convertLineError(err, x.writer.Header()))
			return
		}
		for index, result := range results {
			lines[index].lineResult = result
		}
		lines = lines[len(results):]
		if len(lines) > 0 && slices.ContainsFunc(results, lineResult.endsStrictStream) {
			failLines(lines, x.qualifyFailure(newLineError(errEarlierLineFailed)))
			return
		}
		mayHaveExecuted = x.mayHaveExecuted
	}
}

// submitBatch returns the result of executeLines, at whichever gateway pays.
func (p *paymentStream) submitBatch(ctx context.Context, x *exchange, current *submission, lines []*streamLine) (results []lineResult, _ error) {
	hasReturn := slices.ContainsFunc(lines, func(line *streamLine) bool { return line.isReturn })
	x.attempt.Isolation = dispatch.IsolationStop
	if p.order != api.OrderStrict {
		x.attempt.Isolation = dispatch.IsolationSkip
		// A paying gateway of v0.5.0 takes the lines for a batch, and refuses none of them without a pin.
		x.attempt.NeedsPin = true
	}
	x.attempt.OnAccepted = func() { current.markAccepted(x.route.Term) }
	x.prepareRun = func(ctx context.Context) error {
		if x.body == nil && (x.route.Peer != nil || hasReturn) {
			x.body = joinLines(lines)
		}
		// A standby does not learn when the lines begin to wait for history or for a payee.
		if x.route.Peer != nil && (hasReturn || slices.ContainsFunc(lines, func(line *streamLine) bool { return line.requiresAcceptance })) {
			current.releaseBudget()
		}
		// Only the queue of one term keeps the order of submissions that are in progress together.
		isPipelined := x.route.Term != nil && x.route.Term == current.previousTerm && !hasReturn
		if p.order == api.OrderNone || isPipelined {
			_, err := p.running.findBlocker(current)
			return err
		}
		return p.running.waitForEarlier(ctx, current)
	}
	response, err := p.sendExchange(ctx, x, func(ctx context.Context, x *exchange) error {
		submitted, err := p.listTransfers(x, lines, hasReturn)
		if err != nil {
			return err
		}
		submitted.releaseBudgets = current.releaseBudget
		results, err = p.server.executeLines(ctx, x, submitted)
		return err
	})
	if err != nil || results != nil {
		return results, err
	}
	return decodeForwardedLines(x, response.Body, len(lines))
}

// listTransfers returns new rows for one run, which may modify and keep them.
func (p *paymentStream) listTransfers(x *exchange, lines []*streamLine, hasReturn bool) (*transfers, error) {
	// The search for originals needs the payments, which a line does not keep.
	if hasReturn {
		return p.server.parseBatch(x.body)
	}
	submitted := &transfers{ids: make([]string, len(lines)), rows: make([]dispatch.Row, len(lines))}
	for index, line := range lines {
		submitted.ids[index] = line.paymentID
		submitted.rows[index] = line.row
	}
	return submitted, nil
}

func joinLines(lines []*streamLine) []byte {
	texts := make([][]byte, len(lines))
	for index, line := range lines {
		texts[index] = line.text
	}
	return api.JoinBatch(texts)
}

// submitSingleLine returns what POST /v1/payments does for line. If current is not nil, it follows the earlier submissions.
func (p *paymentStream) submitSingleLine(ctx context.Context, line *streamLine, current *submission) lineResult {
	x := p.newExchange(api.PaymentsPath, line.fence)
	x.body = line.text
	if current != nil {
		x.prepareRun = func(ctx context.Context) error { return p.running.waitForEarlier(ctx, current) }
	}
	response, err := p.sendExchange(ctx, x, p.server.submitPayment)
	if err != nil {
		return lineResult{failure: p.server.convertLineError(err, x.writer.Header())}
	}
	outcome := &api.Outcome{}
	if err := json.Unmarshal(response.Body, outcome); err != nil || outcome.Status == "" {
		return lineResult{failure: newLineError(newOutcomeUnknownError(errors.Join(errOutcomeMissing, err)))}
	}
	outcome.ApplyFinalityRule(false)
	return lineResult{outcome: outcome}
}

// newExchange returns a request to path, which a standby can forward. fence is empty or valid.
func (p *paymentStream) newExchange(path, fence string) *exchange {
	request := &http.Request{Method: http.MethodPost, URL: &url.URL{Path: path}, Header: http.Header{}}
	x := &exchange{request: request, caller: p.caller}
	x.identifyCaller()
	if fence != "" {
		request.Header.Set(api.FenceHeader, fence)
		x.attempt.Token, _ = parseFencingToken(fence)
	}
	return x
}

// sendExchange is routeToPayer within the stream's timeout, except that it waits for capacity. It sets x.writer, and returns
// what serve or the paying gateway has written to that, unless it is an error.
func (p *paymentStream) sendExchange(ctx context.Context, x *exchange, serve payerEndpoint) (*election.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	for delay := minOverloadDelay; ; delay = min(2*delay, maxOverloadDelay) {
		buffer := newResponseBuffer()
		x.writer = buffer
		err := x.convertError(p.server.routeToPayer(ctx, &route{serveAtPayer: serve}, x))
		if err == nil {
			err = decodeResponseError(&buffer.response)
		}
		if !api.HasCode(err, api.CodeOverloaded) || wait.Sleep(ctx, delay) != nil {
			return &buffer.response, err
		}
	}
}
