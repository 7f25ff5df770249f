package gateway

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	// pageInterval is the least time between two small pages. Each page costs f+1 queries.
	pageInterval   = 50 * time.Millisecond
	smallPageCount = 1000
	// progressInterval is the longest silence of a stream.
	progressInterval = 5 * time.Second
	// maxStallTime ends a stream that cannot read a block that is known to exist.
	maxStallTime = 30 * time.Second

	streamBufferSize = 64 << 10
	// barrierAccountID is any valid ID: only the position of the read matters.
	barrierAccountID = "-"
)

// stream is one call of GET /v1/stream.
type stream struct {
	*server
	from                    api.Position
	isIncoming, isFollowing bool
	// existingSequence is a block that existed when the stream began.
	existingSequence protocol.Sequence
	writer           http.ResponseWriter
	buffer           *bufio.Writer
	encoder          *jsontext.Encoder
}

func parseBoolean(parameters url.Values, name string) (bool, error) {
	value := cmp.Or(parameters.Get(name), "false")
	if value != "true" && value != "false" {
		return false, newInvalidError(fmt.Errorf("%s is %.40q, expected true or false", name, value))
	}
	return value == "true", nil
}

func (s *server) streamPayments(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	sequence, sequenceError := parseInteger(parameters, "from_sequence", 1, 0, math.MaxInt64)
	index, indexError := parseInteger(parameters, "from_index", 0, 0, math.MaxUint32)
	isIncoming, incomingError := parseBoolean(parameters, "incoming")
	isFollowing, followError := parseBoolean(parameters, "follow")
	if err := cmp.Or(sequenceError, indexError, incomingError, followError); err != nil {
		return err
	}
	if !s.streamSlots.TryAcquire(1) {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("%d streams are open", maxStreams))
	}
	defer s.streamSlots.Release(1)
	barrier, err := s.readBalance(ctx, barrierAccountID)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(writer, streamBufferSize)
	current := &stream{
		server: s, from: api.Position{Sequence: protocol.Sequence(sequence), Index: uint32(index)},
		isIncoming: isIncoming, isFollowing: isFollowing, existingSequence: barrier.Sequence,
		writer: writer, buffer: buffer, encoder: jsontext.NewEncoder(buffer),
	}
	setContentType(writer, "application/x-ndjson")
	if err := current.run(request.Context()); err != nil {
		// The caller may have gone. If not, it learns the cause, and then sees a truncated response.
		_ = current.writeEvents(nil, api.StreamEvent{Type: api.EventError, Message: err.Error()})
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (s *stream) run(ctx context.Context) error {
	next, last := max(s.from.Sequence, 1), s.existingSequence
	if s.isFollowing {
		last = math.MaxUint64
	}
	var entries []query.Entry
	for next <= last {
		// A caller that resumes at next_sequence would receive the payments before from_index again.
		if isInsideBlock := next == s.from.Sequence && s.from.Index > 0 && next <= s.existingSequence; !isInsideBlock {
			if err := s.writeEvents(entries, api.StreamEvent{Type: api.EventProgress, NextSequence: next}); err != nil {
				return err
			}
		}
		if next > s.existingSequence && len(entries) < smallPageCount {
			time.Sleep(pageInterval)
		}
		timeout := maxStallTime
		if next > s.existingSequence {
			timeout = progressInterval
		}
		pageContext, cancel := context.WithTimeout(ctx, timeout)
		page, following, err := s.reader.ReadEntries(pageContext, next, last)
		isIdle := next > s.existingSequence && pageContext.Err() != nil && ctx.Err() == nil
		cancel()
		if entries = page; err == nil {
			next = following
		} else if !isIdle {
			return err
		}
	}
	return s.writeEvents(entries, api.StreamEvent{Type: api.EventEnd, NextSequence: next})
}

// writeEvents sends the selected payments of entries, then last.
func (s *stream) writeEvents(entries []query.Entry, last api.StreamEvent) error {
	controller := http.NewResponseController(s.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return err
	}
	for index := range entries {
		entry := &entries[index]
		if entry.Sequence == s.from.Sequence && entry.Index < s.from.Index || s.isIncoming && !s.isCredit(entry) {
			continue
		}
		ordered, err := api.DecodeEntry(entry, s.currency)
		if err == nil && ordered != nil {
			err = json.MarshalEncode(s.encoder, &api.StreamEvent{Type: api.EventPayment, OrderedPayment: ordered})
		}
		if err != nil {
			return err
		}
	}
	if err := json.MarshalEncode(s.encoder, &last); err != nil {
		return err
	}
	if err := s.buffer.Flush(); err != nil {
		return err
	}
	return controller.Flush()
}

// isCredit reports whether entry, if it is a payment, settled into one of the member's accounts.
func (s *stream) isCredit(entry *query.Entry) bool {
	result, err := payment.DecodeResult(entry.Result)
	return err == nil && result.Reason == payment.ReasonNone && result.CreditorMember == int(s.member)
}
