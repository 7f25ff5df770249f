package httpserver

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	// pageInterval is the least time between two small pages. Each page costs f+1 queries.
	pageInterval   = 50 * time.Millisecond
	smallPageCount = 1000
	// progressInterval is the longest wait of an idle stream. It leaves a margin to the documented 5 s of silence.
	progressInterval = 4 * time.Second
	// headInterval is the time without a block after which a stream asks whether the cluster is really idle.
	headInterval = 15 * time.Second
	// MaxStallTime ends a stream or statement that cannot read a block that is known to exist.
	MaxStallTime = 30 * time.Second

	streamBufferSize = 64 << 10

	defaultPageLimit = 1000
)

// selection is the payments that a call of GET /v1/stream or GET /v1/stream/page asks for.
type selection struct {
	*Server
	// checkCaller returns an error once the caller's token has ended.
	checkCaller func(context.Context) error
	start       api.Position
	// owner names the member in the cursors of the selection.
	owner cursorOwner
	// isReserved selects the payments that wait for the member's decision in place of final outcomes.
	isReserved bool
	// documents, unless it is nil, sets api.OrderedPayment.Document.
	documents     *documentFormatter
	returnChecker *statement.ReturnChecker
	// readEntries is query.Reader.ReadEntries, without the payments that the call does not select.
	readEntries func(ctx context.Context, first, last protocol.Sequence) ([]query.Entry, protocol.Sequence, error)
	// existingSequence is a block that follows every payment that was saved before the call.
	existingSequence protocol.Sequence
	// readHead returns a block that follows every payment that was saved before it was called.
	readHead func(ctx context.Context) (protocol.Sequence, error)
	// checkLiveness returns an error if the gateway could not learn of block next. isStrict is that of query.Reader.CheckBlockVisibility.
	checkLiveness func(ctx context.Context, next protocol.Sequence, isStrict bool) error
}

// stream is one call of GET /v1/stream.
type stream struct {
	*selection
	isFollowing bool
	writer      http.ResponseWriter
	buffer      *bufio.Writer
	encoder     *jsontext.Encoder
}

func parseBoolean(parameters url.Values, name string) (bool, error) {
	value := parameters.Get(name)
	if parameters.Has(name) && value != "true" && value != "false" {
		return false, newInvalidError(fmt.Errorf("%s is %.40q, expected true or false", name, value))
	}
	return value == "true", nil
}

// serveSelection validates the selection in parameters and holds a stream slot while serve runs.
func (s *Server) serveSelection(ctx context.Context, parameters url.Values, serve func(*selection) error) error {
	start, startError := s.parseStart(parameters)
	isIncoming, incomingError := parseBoolean(parameters, "incoming")
	isReserved, reservedError := parseBoolean(parameters, "reserved")
	if err := cmp.Or(startError, incomingError, reservedError); err != nil {
		return err
	}
	if isIncoming && isReserved {
		return newInvalidError(errors.New("incoming selects settled payments, and cannot be combined with reserved"))
	}
	addsDocuments := parameters.Has("format")
	if addsDocuments && (parameters.Get("format") != "pacs.008" || !isIncoming && !isReserved) {
		return newInvalidError(fmt.Errorf("format is %.40q, expected pacs.008 together with incoming=true or reserved=true", parameters.Get("format")))
	}
	start.Sequence = max(start.Sequence, 1)
	if !s.streamSlots.TryAcquire(1) {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("%d streams are open", maxStreams))
	}
	defer s.streamSlots.Release(1)
	head, err := s.orderBarrier(ctx)
	if err != nil {
		return err
	}
	if err := s.checkStart(ctx, start.Position, head); err != nil {
		return err
	}
	selected := &selection{Server: s, start: start.Position, isReserved: isReserved, readEntries: s.Reader.ReadEntries, existingSequence: head, readHead: s.readHead}
	selected.checkLiveness = s.checkReplicas
	selected.returnChecker = s.Statements.NewReturnChecker(s.Keyring)
	if addsDocuments {
		selected.documents = s.newDocumentFormatter()
	}
	caller := getCaller(ctx)
	selected.checkCaller = func(ctx context.Context) error {
		return cmp.Or(s.Elector.WaitForRevocations(ctx), caller.CheckToken(ctx))
	}
	if isReserved {
		waiting, head, err := s.Acceptance.OpenWaitingReader(ctx)
		if err != nil {
			return err
		}
		selected.readEntries = waiting.ReadEntries
		selected.existingSequence = head
	} else if isIncoming || !canReadAll(ctx) || s.Reader.IsParticipant() {
		if err := selected.selectMemberPayments(start, isIncoming); err != nil {
			return err
		}
	}
	return serve(selected)
}

// orderBarrier is readHead within the rate limit of reads.
func (s *Server) orderBarrier(ctx context.Context) (protocol.Sequence, error) {
	if err := waitForRateLimit(ctx, s.ReadLimit); err != nil {
		return 0, err
	}
	return s.readHead(ctx)
}

// readHead orders a read without the paying session, which a stream must not take from another gateway. The gateway then
// knows each predecessor of the member.
func (s *Server) readHead(ctx context.Context) (protocol.Sequence, error) {
	_, head, err := s.Returns.Predecessors.OrderRead(ctx, s.Client, payment.AppendReadPayer(nil))
	if err != nil {
		return 0, err
	}
	// The keyring then finds every handover that precedes the call.
	s.Reader.RaiseMinimumSequence(head)
	return head, nil
}

// selectPayment returns the payment in entry, or nil if entry holds none or precedes the start.
func (s *selection) selectPayment(ctx context.Context, entry *query.Entry) (*api.OrderedPayment, error) {
	if entry.Sequence == s.start.Sequence && entry.Index < s.start.Index {
		return nil, nil
	}
	decodeEntry := api.DecodeEntry
	if s.isReserved {
		decodeEntry = api.DecodeReservedEntry
	}
	ordered, err := decodeEntry(entry, s.Currency, s.Keyring)
	if ordered != nil && ordered.Original != nil {
		ordered.ReturnWarning = s.returnChecker.CheckEntry(ctx, *entry)
		// The checker has only the member's own payments.
		if former := s.owner.predecessor; former != nil && ordered.CreditorMember != nil && *ordered.CreditorMember == former.Identity.Member {
			ordered.ReturnWarning = api.ReturnUnchecked
		}
	}
	if ordered == nil || s.documents == nil {
		return ordered, err
	}
	ordered.Document, err = s.documents.formatDocument(ctx, ordered)
	if err != nil {
		return nil, err
	}
	return ordered, nil
}

func (s *Server) getStreamPage(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	limit, err := parseInteger(parameters, "limit", defaultPageLimit, 1, api.MaxBatchPayments)
	if err != nil {
		return err
	}
	return s.serveSelection(ctx, parameters, func(selected *selection) error {
		payments, next, err := selected.readPayments(ctx, int(limit))
		// A call that made progress returns it, and the next call meets the error again.
		if err != nil && next == selected.start {
			return err
		}
		writeBody(writer, http.StatusOK, &api.StreamPage{Payments: payments, Cursor: selected.formatPosition(next), IsLast: next.Sequence > selected.existingSequence})
		return nil
	})
}

// readPayments returns up to limit payments and the first position that it has not read, also with an error.
func (s *selection) readPayments(ctx context.Context, limit int) (payments []*api.OrderedPayment, next api.Position, err error) {
	for next = s.start; next.Sequence <= s.existingSequence; {
		entries, following, err := s.readEntries(ctx, next.Sequence, s.existingSequence)
		if err != nil {
			return payments, next, err
		}
		s.returnChecker.SetPage(entries)
		for index := range entries {
			ordered, err := s.selectPayment(ctx, &entries[index])
			if ordered != nil {
				payments, next = append(payments, ordered), ordered.GetNext()
			}
			if err != nil || len(payments) == limit {
				return payments, next, err
			}
		}
		next = api.Position{Sequence: following}
	}
	return payments, next, nil
}

func (s *Server) streamPayments(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	isFollowing, err := parseBoolean(parameters, "follow")
	if err != nil {
		return err
	}
	return s.serveSelection(ctx, parameters, func(selected *selection) error {
		buffer := bufio.NewWriterSize(writer, streamBufferSize)
		current := &stream{selection: selected, isFollowing: isFollowing, writer: writer, buffer: buffer, encoder: jsontext.NewEncoder(buffer)}
		setContentType(writer, "application/x-ndjson")
		// Without these, a reverse proxy may hold events until its buffer is full.
		writer.Header().Set("X-Accel-Buffering", "no")
		writer.Header().Set("Cache-Control", "no-store, no-transform")
		// The server discards the body of an answer to HEAD, so no write would ever fail.
		if request.Method == http.MethodHead {
			writer.WriteHeader(http.StatusOK)
			return nil
		}
		serveDownload(request, func() (isTruncated bool) {
			err := current.run(request.Context())
			if errors.Is(err, context.Canceled) && request.Context().Err() != nil {
				err = errors.New("the gateway is stopping") // Otherwise the caller has gone.
			}
			if err != nil {
				// The caller may have gone. If not, it learns the cause, and then sees a truncated response.
				_ = current.writeEvents(request.Context(), nil, api.StreamEvent{Type: api.EventError, Message: err.Error()})
			}
			return err != nil
		})
		return nil
	})
}

func (s *stream) run(ctx context.Context) error {
	next, last := s.start, s.existingSequence
	if s.isFollowing {
		last = math.MaxUint64
	}
	var entries []query.Entry
	idleCount := 0
	for idleSince := time.Now(); next.Sequence <= last; {
		// A caller that resumes at next_sequence would receive the payments before from_index again.
		if next.Index == 0 {
			if err := s.writeEvents(ctx, entries, s.newPositionEvent(api.EventProgress, next)); err != nil {
				return err
			}
		}
		timeout, isAtHead := MaxStallTime, next.Sequence > s.existingSequence
		// A block that too few replicas hold times out like one that does not exist yet.
		if isAtHead && time.Since(idleSince) >= headInterval {
			s.refreshHead(ctx)
			entries, idleSince = nil, time.Now()
			continue
		}
		if isAtHead {
			timeout = progressInterval
			// Payers wait for the decisions on reserved payments, whose reader sets its own pace.
			if !s.isReserved && len(entries) < smallPageCount {
				time.Sleep(pageInterval)
			}
		}
		pageContext, cancel := context.WithTimeout(ctx, timeout)
		// A gateway that is cut off times out like one whose cluster is idle.
		if idleCount > 0 {
			// The strict check also fails in a halt, so a short one is spared it.
			if err := s.checkLiveness(pageContext, next.Sequence, idleCount > 1); err != nil {
				cancel()
				return err
			}
		}
		page, following, err := s.readEntries(pageContext, next.Sequence, last)
		if idleCount++; !isAtHead || pageContext.Err() == nil || ctx.Err() != nil {
			idleCount = 0
		}
		cancel()
		if err := s.checkCaller(ctx); err != nil {
			return err
		}
		if entries = page; err == nil {
			next, idleSince = api.Position{Sequence: following}, time.Now()
		} else if idleCount == 0 {
			return err
		}
	}
	return s.writeEvents(ctx, entries, s.newPositionEvent(api.EventEnd, next))
}

// refreshHead leaves existingSequence unchanged while nothing can be ordered.
func (s *stream) refreshHead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	if head, err := s.readHead(ctx); err == nil {
		s.existingSequence = head
	}
}

// checkReplicas returns an error unless the replicas show whether block next exists. They answer no query of a retired key.
func (s *Server) checkReplicas(ctx context.Context, next protocol.Sequence, isStrict bool) error {
	if err := s.Reader.CheckBlockVisibility(ctx, next, payment.AppendReadPosition(nil), isStrict); err != nil {
		return fmt.Errorf("this gateway cannot tell whether there are new payments; use another: %w", err)
	}
	return nil
}

func (s *stream) newPositionEvent(eventType string, next api.Position) api.StreamEvent {
	return api.StreamEvent{Type: eventType, NextSequence: next.Sequence, Cursor: s.formatPosition(next)}
}

// writeEvents sends the selected payments of entries, then last.
func (s *stream) writeEvents(ctx context.Context, entries []query.Entry, last api.StreamEvent) error {
	controller := http.NewResponseController(s.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return err
	}
	flushTime := time.Now()
	s.returnChecker.SetPage(entries)
	for index := range entries {
		ordered, err := s.selectPayment(ctx, &entries[index])
		// The check or the document of a return may have waited for history.
		if ordered != nil && ordered.Original != nil {
			err = controller.SetWriteDeadline(time.Now().Add(transferTimeout))
		}
		if ordered != nil && err == nil {
			err = json.MarshalEncode(s.encoder, &api.StreamEvent{Type: api.EventPayment, OrderedPayment: ordered, Cursor: s.formatPosition(ordered.GetNext())})
		}
		if err == nil && ordered != nil && ordered.Original != nil && time.Since(flushTime) > shortOriginalTimeout {
			err = s.flushEvents(controller)
			flushTime = time.Now()
		}
		if err != nil {
			return err
		}
	}
	if err := json.MarshalEncode(s.encoder, &last); err != nil {
		return err
	}
	return s.flushEvents(controller)
}

func (s *stream) flushEvents(controller *http.ResponseController) error {
	if err := s.buffer.Flush(); err != nil {
		return err
	}
	return controller.Flush()
}
