package dispatch

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// repliedCall is a pendingCall that has its reply.
type repliedCall struct {
	pendingCall
	reply client.Result
}

func (c repliedCall) GetResult() (client.Result, error) { return c.reply, nil }

type ownerlessSealer struct{ version4Sealer }

func (ownerlessSealer) InvalidateOwners(protocol.Sequence) {}

// takeRepliedRequest returns the next request of term, as if the ledger had given its operations the results with reasons.
func takeRepliedRequest(term *Term, reasons ...payment.Reason) *sentRequest {
	operations, _ := term.queue.takeRequest(true)
	reply := client.Result{Sequence: 2, Time: time.Unix(1, 0)}
	for _, reason := range reasons {
		reply.Results = append(reply.Results, payment.AppendResult(nil, payment.Result{Reason: reason}))
	}
	return &sentRequest{repliedCall{reply: reply}, operations, (&dispatcher{Term: term}).listInstructions(operations), 0}
}

// The dispatcher may be in a slow read at that time, so the completer cannot leave the end of the term to Run.
func TestTermEndsBeforeAnOutcomeThatTheOutboxLacksIsPublished(t *testing.T) {
	for name, testCase := range map[string]struct {
		failsWrites bool
		lastReason  payment.Reason
		expected    error
	}{
		"failed write":         {failsWrites: true, expected: syscall.EIO},
		"misaddressed payment": {lastReason: payment.ReasonWrongEnvelopeKey, expected: ErrMisaddressed},
	} {
		t.Run(name, func(t *testing.T) {
			var failsWrites atomic.Bool
			term := startTerm(t, nil, outgoingindex.WithFileSystem(faultfs.Wrap(memoryfs.New(), func(operation faultfs.Operation, _ string) error {
				if operation == faultfs.Write && failsWrites.Load() {
					return syscall.EIO
				}
				return nil
			})))
			term.config.Sealer = ownerlessSealer{}
			operations := acceptRows(t, term.queue, newNamedRows(t, "ab"))
			request := takeRepliedRequest(term, payment.ReasonNone, testCase.lastReason)

			failsWrites.Store(testCase.failsWrites)
			require.ErrorIs(t, (&completer{Term: term}).completeRequests([]*sentRequest{request}), testCase.expected)
			failsWrites.Store(false)

			require.NoError(t, term.waitForOperations(t.Context(), operations[:1]))
			require.Equal(t, operations[0].takeOutcome(nil).State, StateExecuted)
			require.Equal(t, term.GetLifetime().Err() != nil, true)
			_, err := term.Submit(t.Context(), newNamedRows(t, "c"), &Attempt{})
			require.ErrorIs(t, err, ErrTermEnded)
			require.Equal(t, takePaymentIDs(term.queue), "")
		})
	}
}

func TestEndedTermSignsNothing(t *testing.T) {
	term := startTerm(t, nil)
	term.queue.prependGroup([]Row{newConfirmation()})
	term.End(syscall.EIO)
	_, err := (&dispatcher{Term: term}).sendRequests(true)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestEndedTermReportsNoPaymentAbsent(t *testing.T) {
	term := startTerm(t, nil)
	subjects := newNamedRows(t, "a")[0].subjects
	outcomes, err := term.Peek(t.Context(), subjects)
	require.NoError(t, err)
	require.Equal(t, outcomes[0].State, StateAbsent)
	term.End(nil)
	_, err = term.Peek(t.Context(), subjects)
	require.ErrorIs(t, err, ErrTermEnded)
}

type panickingSealer struct{ version4Sealer }

func (panickingSealer) SealTransfers(context.Context, []sealing.Transfer) error { panic("a bug") }

// H3202: the gateway may share its process with a replica.
func TestPanicInTheCheckOfARequestEndsOnlyTheTerm(t *testing.T) {
	term := startTerm(t, nil)
	term.config.Sealer = panickingSealer{}
	_, err := term.Submit(t.Context(), newNamedRows(t, "a"), &Attempt{})
	require.ErrorIs(t, err, ErrTermEnded)
	require.ErrorIs(t, context.Cause(term.GetLifetime()), recovery.ErrPanic)
}
