package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
)

// Limits of POST /v1/payment-stream. docs/reference/limits.md lists them.
const (
	maxPaymentStreams = 64
	// streamWindowSize bounds the bytes of one stream's lines whose responses have not been written. A line counts
	// as at least minLineCharge, which is about the size of its response.
	streamWindowSize = 6 << 20
	minLineCharge    = 256
	// streamUploadBudget bounds the bodies that all streams hold in full, and streamUploadShare those of one token. A caller
	// decides how long its body is held, by the speed at which it reads the responses.
	streamUploadBudget = 6 * maxBatchBodySize
	streamUploadShare  = 4 * maxBatchBodySize
	// maxStreamedLines bounds the lines of all streams that wait for the cluster. The others wait in their sockets, and
	// leave a part of dispatch.MaxUnresolved to other requests.
	maxStreamedLines = 64 << 10

	maxGroupLines = 2048
	// Each stream has at most maxQueuedSubmissions with unwritten responses. Of those, maxRunningSubmissions have a
	// goroutine, and so have maxSingleRequests lines.
	maxQueuedSubmissions  = 1024
	maxRunningSubmissions = 256
	maxSingleRequests     = 64
	// groupInterval is the time for which a stream that has no backlog collects lines.
	groupInterval = 2 * time.Millisecond
	// tokenCheckInterval bounds the time for which an idle stream outlasts its token.
	tokenCheckInterval = 250 * time.Millisecond
)

var errEarlierLineFailed = newError(http.StatusServiceUnavailable, api.CodeUnavailable, "order is strict, and an earlier line has failed")

// paymentStream is one request to POST /v1/payment-stream. It has three stages: a lineReader decodes lines,
// startGroups submits those that have arrived, and writeResponses responds in order.
// See journal/payment-stream.md.
type paymentStream struct {
	server        *Server
	writer        http.ResponseWriter
	caller        *access.Caller
	remoteAddress string
	order         api.StreamOrder
	// timeout bounds the wait for the outcomes of each request that the stream makes.
	timeout time.Duration
	// window holds the charge of each line from its decoding until its response has been written.
	window *semaphore.Weighted
	// submissionSlots and requestSlots bound the goroutines of submissions and of single lines.
	submissionSlots *semaphore.Weighted
	requestSlots    chan struct{}
	running         runningSubmissions
	// latest is the last submission with ordered lines, or nil. Only the goroutine of startGroups uses it.
	latest *submission
	// intake ends when no further submission may start. Its cause is io.EOF after the last line of a complete body.
	intake    context.Context
	endIntake context.CancelCauseFunc
	// writerDone is closed when writeResponses has returned.
	writerDone chan struct{}
}

func (s *Server) servePaymentStream(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	// A stream may end before its body, whose rest must not be read as another request.
	writer.Header().Set("Connection", "close")
	stream := &paymentStream{
		server: s, writer: writer, caller: getCaller(ctx), remoteAddress: request.RemoteAddr, window: semaphore.NewWeighted(streamWindowSize),
		submissionSlots: semaphore.NewWeighted(maxRunningSubmissions), requestSlots: make(chan struct{}, maxSingleRequests),
	}
	if err := stream.parseOptions(request); err != nil {
		return err
	}
	if !s.paymentStreamSlots.TryAcquire(1) {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("%d payment streams are open", maxPaymentStreams))
	}
	defer s.paymentStreamSlots.Release(1)
	reader := stream.newLineReader(request)
	if request.ContentLength >= 0 && request.ContentLength <= maxBatchBodySize {
		// A body with Content-Length may come from a proxy that stops sending at the first response, or from a library
		// that reads none before it has sent everything.
		share := s.getStreamUploadShare(stream.caller.TokenName)
		if acquireInTime(ctx, share, request.ContentLength) != nil {
			return newUploadBudgetError()
		}
		defer share.Release(request.ContentLength)
		upload := &budgetedUpload{ctx: ctx, budget: s.streamUploadBytes}
		defer upload.releaseBudget()
		body, err := upload.receiveBody(writer, request, maxBatchBodySize)
		if err != nil {
			return err
		}
		reader.body = bytes.NewReader(body)
	} else if err := enableFullDuplex(writer, request); err != nil {
		return err
	}
	serveDownload(request, func() (isTruncated bool) { return stream.runStages(request.Context(), reader) != nil })
	return nil
}

func (s *Server) getStreamUploadShare(tokenName string) *semaphore.Weighted {
	share, _ := s.streamUploadShares.LoadOrStore(tokenName, semaphore.NewWeighted(streamUploadShare))
	return share.(*semaphore.Weighted)
}

func (p *paymentStream) parseOptions(request *http.Request) (err error) {
	p.order = cmp.Or(api.StreamOrder(request.URL.Query().Get(api.OrderParameter)), api.OrderSequential)
	if p.order != api.OrderNone && p.order != api.OrderSequential && p.order != api.OrderStrict {
		return newInvalidError(fmt.Errorf("order is %.40q, expected %s, %s or %s", p.order, api.OrderSequential, api.OrderStrict, api.OrderNone))
	}
	if _, err := parseAttempt(request); err != nil {
		return err
	}
	p.timeout, err = parseTimeout(request, []string{api.OrderParameter})
	return err
}

func enableFullDuplex(writer http.ResponseWriter, request *http.Request) error {
	// The server sends 100 Continue at the first read of the body, but not once the response has begun.
	if request.Header.Get("Expect") != "" && request.ProtoAtLeast(1, 1) {
		writer.(*loggedWriter).Unwrap().WriteHeader(http.StatusContinue)
	}
	return http.NewResponseController(writer).EnableFullDuplex()
}

// runStages returns the error of a write, after which the response is truncated.
func (p *paymentStream) runStages(ctx context.Context, reader *lineReader) error {
	setContentType(p.writer, api.LinesContentType)
	p.writer.Header().Set("X-Accel-Buffering", "no")
	// The header tells the caller that no proxy waits for the end of the body.
	if err := p.writeOutput(nil); err != nil {
		return err
	}
	var stages sync.WaitGroup
	defer stages.Wait()
	defer reader.limitDiscarding()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.intake, p.endIntake = context.WithCancelCause(ctx)
	p.writerDone = make(chan struct{})
	lines := make(chan *streamLine, maxGroupLines)
	submissions := make(chan *submission, maxQueuedSubmissions)
	stages.Go(func() { reader.readLines(p.intake, lines) })
	stages.Go(func() {
		defer close(submissions)
		p.endIntake(recovery.Call(ctx, func() error { return p.startGroups(ctx, reader, lines, submissions) }))
	})
	return p.writeResponses(submissions)
}

// startGroups starts a group of the lines that have arrived whenever the previous one has been accepted. It returns
// the cause of the stream's end.
func (p *paymentStream) startGroups(ctx context.Context, reader *lineReader, lines <-chan *streamLine, submissions chan<- *submission) error {
	tokenChecks := time.NewTicker(tokenCheckInterval)
	defer tokenChecks.Stop()
	for p.intake.Err() == nil {
		select {
		case <-p.intake.Done():
		case <-tokenChecks.C:
			if err := p.caller.CheckToken(ctx); err != nil {
				return refuseCaller(newResponseBuffer(), err)
			}
		case first, isOpen := <-lines:
			if !isOpen {
				return reader.err
			}
			nextStart := time.Now().Add(groupInterval)
			if err := p.startGroup(ctx, collectLines(first, lines), submissions); err != nil {
				return err
			}
			if len(lines) < maxGroupLines/2 {
				_ = wait.Sleep(p.intake, time.Until(nextStart)) // The loop checks p.intake.
			}
		}
	}
	return context.Cause(p.intake)
}

// startGroup divides lines into submissions. Once p.intake has ended, the remaining lines get no response.
func (p *paymentStream) startGroup(ctx context.Context, lines []*streamLine, submissions chan<- *submission) error {
	for len(lines) > 0 && p.intake.Err() == nil {
		lineCount := p.measureSubmission(lines)
		started, err := p.startSubmission(ctx, lines[:lineCount])
		if err != nil {
			return err
		}
		select {
		case submissions <- started:
		case <-p.writerDone:
			return context.Canceled
		}
		if p.order != api.OrderNone {
			<-started.accepted
		}
		lines = lines[lineCount:]
	}
	return context.Cause(p.intake)
}

// collectLines returns first and the lines that are waiting.
func collectLines(first *streamLine, lines <-chan *streamLine) []*streamLine {
	collected := make([]*streamLine, min(1+len(lines), maxGroupLines))
	collected[0] = first
	for index := 1; index < len(collected); index++ {
		collected[index] = <-lines
	}
	return collected
}

// writeResponses writes the responses of submissions and then, unless the body was complete, the cause of the stream's end.
func (p *paymentStream) writeResponses(submissions <-chan *submission) error {
	defer close(p.writerDone)
	for current := range submissions {
		output := <-current.output
		if len(output) == 0 {
			return recovery.ErrPanic
		}
		if err := p.writeOutput(output); err != nil {
			return err
		}
		p.window.Release(current.charge)
	}
	cause := context.Cause(p.intake)
	if errors.Is(cause, io.EOF) {
		return nil
	}
	// Lines without a response may then have had an effect.
	if errors.Is(cause, recovery.ErrPanic) {
		return cause
	}
	// The server also cancels the request when a read of its body fails.
	if errors.Is(cause, context.Canceled) {
		cause = errors.New("the gateway is stopping, or the body was truncated or paused for too long, as behind a proxy without full duplex")
	}
	failure := newLineError(cause)
	p.auditFailure(failure)
	failure.Message += "; the stream has ended, and its lines without a response have had no effect"
	return p.writeOutput(api.AppendJSONLine(nil, failure))
}

// encodeResponses returns one line of JSON for each of lines, and logs the refusals among them.
func (p *paymentStream) encodeResponses(lines []*streamLine) []byte {
	for _, line := range lines {
		if line.failure != nil {
			p.auditFailure(line.failure)
		}
	}
	return encodeResults(lines)
}

func (p *paymentStream) auditFailure(failure *api.LineError) {
	p.server.auditRefusal(p.caller.TokenName, "POST "+api.PaymentStreamPath, p.remoteAddress, failure.HTTPStatus)
}

func (p *paymentStream) writeOutput(output []byte) error {
	controller := http.NewResponseController(p.writer)
	// Setting a deadline fails only if the connection is closed.
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout))
	if _, err := p.writer.Write(output); err != nil {
		return err
	}
	err := controller.Flush()
	_ = controller.SetWriteDeadline(time.Time{})
	return err
}
