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
	"mirova.example/viewsync/internal/support/wait"
)

// Limits of POST /v1/payment-stream. docs/reference/limits.md lists them.
const (
	maxPaymentStreams = 64
	// streamWindowSize bounds the bytes of one stream's lines whose responses have not been written. A line counts
	// as at least minLineCharge, which is about the size of its response.
	streamWindowSize = 6 << 20
	minLineCharge    = 256
	// streamUploadBudget bounds the bodies that all streams hold in full.
	streamUploadBudget = 4 * maxBatchBodySize

	maxGroupLines   = 2048
	maxQueuedGroups = 1024
	// groupInterval is the time for which a stream that has no backlog collects lines.
	groupInterval = 2 * time.Millisecond
	// tokenCheckInterval bounds the time for which an idle stream outlasts its token.
	tokenCheckInterval = 250 * time.Millisecond
)

var errEarlierLineFailed = newError(http.StatusServiceUnavailable, api.CodeUnavailable, "order is strict, and an earlier line has failed")

// paymentStream is one request to POST /v1/payment-stream. It has three stages: a lineReader decodes lines,
// startGroups submits those that have arrived as one batch, and writeGroups responds in order.
// See journal/payment-stream.md.
type paymentStream struct {
	server *Server
	writer http.ResponseWriter
	caller *access.Caller
	order  api.StreamOrder
	// timeout bounds the wait for the outcomes of each group.
	timeout time.Duration
	// window holds the charge of each line from its decoding until its response has been written.
	window *semaphore.Weighted
	// intake ends when no further group may start. Its cause is io.EOF after the last line of a complete body.
	intake    context.Context
	endIntake context.CancelCauseFunc
	// writerDone is closed when writeGroups has returned.
	writerDone chan struct{}
}

func (s *Server) servePaymentStream(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	// A stream may end before its body, whose rest must not be read as another request.
	writer.Header().Set("Connection", "close")
	stream := &paymentStream{server: s, writer: writer, caller: getCaller(ctx), window: semaphore.NewWeighted(streamWindowSize)}
	if err := stream.parseOptions(request); err != nil {
		return err
	}
	if !s.paymentStreamSlots.TryAcquire(1) {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("%d payment streams are open", maxPaymentStreams))
	}
	defer s.paymentStreamSlots.Release(1)
	reader := s.newLineReader(writer, request, stream.window)
	if request.ContentLength >= 0 && request.ContentLength <= maxBatchBodySize {
		// A body with Content-Length may come from a proxy that stops sending at the first response, or from a library
		// that reads none before it has sent everything.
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
	groups := make(chan *lineGroup, maxQueuedGroups)
	stages.Go(func() { reader.readLines(p.intake, lines) })
	stages.Go(func() {
		defer close(groups)
		p.endIntake(p.startGroups(ctx, reader, lines, groups))
	})
	return p.writeGroups(groups)
}

// startGroups starts a group of the lines that have arrived whenever the previous one has been accepted. It returns
// the cause of the stream's end.
func (p *paymentStream) startGroups(ctx context.Context, reader *lineReader, lines <-chan *streamLine, groups chan<- *lineGroup) error {
	tokenChecks := time.NewTicker(tokenCheckInterval)
	defer tokenChecks.Stop()
	previous := newFinishedSubmission()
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
			group := p.startGroup(ctx, collectLines(first, lines), previous)
			select {
			case groups <- group:
			case <-p.writerDone:
				return context.Canceled
			}
			previous = group.last
			if p.order != api.OrderNone {
				<-previous.accepted
			}
			if len(lines) < maxGroupLines/2 {
				_ = wait.Sleep(p.intake, time.Until(nextStart)) // The loop checks p.intake.
			}
		}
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

// writeGroups writes the responses of groups and then, unless the body was complete, the cause of the stream's end.
func (p *paymentStream) writeGroups(groups <-chan *lineGroup) error {
	defer close(p.writerDone)
	for group := range groups {
		if err := p.writeOutput(<-group.output); err != nil {
			return err
		}
		p.window.Release(group.charge)
	}
	cause := context.Cause(p.intake)
	if errors.Is(cause, io.EOF) {
		return nil
	}
	// The server also cancels the request when a read of its body fails.
	if errors.Is(cause, context.Canceled) {
		cause = errors.New("the gateway is stopping, or the body was truncated or paused for too long, as behind a proxy without full duplex")
	}
	failure := newLineError(cause)
	failure.Message += "; the stream has ended, and its lines without a response have had no effect"
	return p.writeOutput(api.AppendJSONLine(nil, failure))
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
