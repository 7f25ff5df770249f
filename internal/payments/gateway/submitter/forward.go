package submitter

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
)

// ForwardPath is where a gateway serves ServeForwarded. It holds the version of the encoding.
const ForwardPath = "/peer/v1"

const (
	credentialHeader = "Viewsync-Peer-Credential"
	// batchLookupHeader is in the answers of a gateway that finds several identifiers in one call. One of protocol
	// version 2 finds only one.
	batchLookupHeader = "Viewsync-Peer-Batch-Lookup"
	maxForwardedSize  = 32 << 20
)

type callKind uint8

const (
	callProbe callKind = iota
	callSubmit
	callFindID
	callFindUETR
)

// forwardedCall is what a standby sends to the payer. Its answer has one outcome for each item.
type forwardedCall struct {
	kind callKind
	// deadline is an age of the term.
	deadline time.Duration
	// items holds the instructions to submit, or the identifiers to find.
	items [][]byte
}

func (f *forwardedCall) Code(c *protocol.Codec) {
	protocol.Uint8(c, &f.kind)
	protocol.Uint64(c, &f.deadline)
	protocol.ListFunc(c, &f.items, MaxUnresolved, func(item *[]byte) { c.Bytes(item, protocol.MaxRequestSize/2) })
}

type forwardedAnswer struct {
	termAge  time.Duration
	outcomes []Outcome
}

func (f *forwardedAnswer) Code(c *protocol.Codec) {
	protocol.Uint64(c, &f.termAge)
	protocol.ListFunc(c, &f.outcomes, MaxUnresolved, func(outcome *Outcome) {
		switch protocol.Uint8(c, &outcome.State); outcome.State {
		case StateAbsent:
		case StatePending:
			pendingID := []byte(outcome.PendingID)
			c.Bytes(&pendingID, protocol.MaxRequestSize)
			outcome.PendingID = string(pendingID)
		case StateRefused:
			protocol.Uint8(c, &outcome.Reason)
		case StateExecuted, StateRepeated:
			if outcome.Record == nil {
				outcome.Record = &outbox.Record{}
			}
			protocol.Uint64(c, &outcome.Record.Sequence)
			protocol.Uint32(c, &outcome.Record.Index)
			protocol.Uint64(c, &outcome.Record.Time)
			c.Bytes(&outcome.Record.Instruction, protocol.MaxRequestSize)
			c.Bytes(&outcome.Record.Result, application.MaxResultSize)
		default:
			c.Fail("outcome state %d is unknown", outcome.State)
		}
	})
}

// ServeForwarded answers a call of a standby. It calls admit if the call has the credential of this gateway's
// current term, and after an error answers only a probe. It never forwards a call again.
func (s *Submitter) ServeForwarded(writer http.ResponseWriter, request *http.Request, admit func() error) {
	s.mutex.Lock()
	own := s.term
	s.mutex.Unlock()
	if own == nil || subtle.ConstantTimeCompare([]byte(request.Header.Get(credentialHeader)), []byte(own.credential)) != 1 {
		writer.Header().Set("Connection", "close")
		http.Error(writer, "this gateway does not hold that paying session", http.StatusMisdirectedRequest)
		return
	}
	if request.Header.Get(caughtUpHeader) != "" {
		s.updateState(func() { s.standbyProbeTime = time.Now() })
	}
	outcomes, err := own.answerCall(request.Context(), io.LimitReader(request.Body, maxForwardedSize), admit() == nil)
	switch {
	case errors.Is(err, ErrOverloaded):
		http.Error(writer, err.Error(), http.StatusTooManyRequests)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set(batchLookupHeader, "true")
		_, _ = writer.Write(protocol.Encode(&forwardedAnswer{time.Since(own.startTime), outcomes})) // It fails only if the standby has gone.
	}
}

func (t *term) answerCall(ctx context.Context, body io.Reader, isAdmitted bool) ([]Outcome, error) {
	encoded, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	var call forwardedCall
	switch err := protocol.Decode(encoded, &call); {
	case err != nil:
		return nil, err
	case call.kind == callProbe:
		return nil, t.checkOutboxWait()
	case !isAdmitted:
		return nil, ErrOverloaded
	case call.kind == callSubmit:
		instructions := decodeInstructions(call.items)
		for _, current := range instructions {
			current.deadline = t.startTime.Add(call.deadline)
		}
		return t.submitInstructions(ctx, instructions)
	case call.kind > callFindUETR || len(call.items) == 0:
		return nil, fmt.Errorf("a call of kind %d with %d items is invalid", call.kind, len(call.items))
	}
	identifiers := make([]Identifier, len(call.items))
	for index, item := range call.items {
		identifiers[index] = Identifier{Text: string(item), IsUETR: call.kind == callFindUETR}
	}
	return t.findPayments(ctx, identifiers)
}
