package dispatch

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestIndependentRowsDoNotWaitForEachOther(t *testing.T) {
	term := startTerm(t, newNamedRows(t, "kd"))
	acceptRows(t, term.queue, newNamedRows(t, "p"))
	rows := append(newNamedRows(t, "abpa"), newPaymentRow(t, "d", 2), newPaymentRow(t, "k", 1))
	var reports []string
	term.SubmitEach(t.Context(), rows, &Attempt{}, func(index int, outcome *Outcome, err error) {
		report := rows[index].subjects[0].Text
		switch {
		case errors.Is(err, ErrSubmitAlone):
			report += " alone"
		case err != nil:
			require.Equal(t, IsOutcomeUnknown(err) && errors.Is(err, ErrTermEnded), true)
			report += " unknown"
		case outcome.State == StateExecuted:
			report += " executed"
		case outcome.State == StateRepeated:
			report += " repeated"
			sent, _ := term.queue.takeRequest(true)
			require.Equal(t, len(sent), 3)
			sent[1].isSettled = true
			term.queue.resolveOperations(sent[:2])
			term.End(nil)
		}
		reports = append(reports, report)
	})
	require.Equal(t, strings.Join(reports, ", "), "p alone, a alone, d alone, k repeated, a executed, b unknown")
}

func TestStaleIndependentRowIsNotQueued(t *testing.T) {
	term := startTerm(t, nil)
	var reported error
	term.SubmitEach(t.Context(), newNamedRows(t, "a"), &Attempt{Token: ForeignToken}, func(_ int, _ *Outcome, err error) { reported = err })
	require.ErrorIs(t, reported, ErrSubmitAlone)
	require.Equal(t, term.GetUnresolvedCount(), 0)
}

// deferringSealer defers the second transfer, and seals it once answered is closed.
type deferringSealer struct {
	version4Sealer
	answered chan struct{}
}

func (deferringSealer) SealKnownTransfers(transfers []sealing.Transfer) error {
	transfers[1].IsDeferred = true
	return nil
}

func (s deferringSealer) SealTransfers(context.Context, []sealing.Transfer) error {
	<-s.answered
	return nil
}

func TestPaymentThatWaitsForAnOwnerDelaysNoOther(t *testing.T) {
	term := startTerm(t, nil)
	sealer := deferringSealer{answered: make(chan struct{})}
	term.config.Sealer = sealer
	rows := newNamedRows(t, "aub")
	reports := make(chan string, len(rows))
	go term.SubmitEach(t.Context(), rows, &Attempt{}, func(index int, outcome *Outcome, err error) {
		reports <- fmt.Sprint(rows[index].subjects[0].Text, " ", err == nil && outcome.State == StateExecuted)
	})
	settleRequest := func(expectedIDs ...string) {
		var sent []*operation
		require.WaitUntil(t, time.Minute, "a request can be sent", func() bool {
			sent, _ = term.queue.takeRequest(true)
			return len(sent) > 0
		})
		require.Equal(t, len(sent), len(expectedIDs))
		for _, current := range sent {
			current.isSettled = true
		}
		term.queue.resolveOperations(sent)
		for _, id := range expectedIDs {
			require.Equal(t, <-reports, id+" true")
		}
	}
	settleRequest("a", "b")
	require.Equal(t, term.GetUnresolvedCount(), 1)
	close(sealer.answered)
	settleRequest("u")
	require.Equal(t, term.GetUnresolvedCount(), 0)
}

// version4Sealer leaves each transfer as it is.
type version4Sealer struct{ Sealer }

func (version4Sealer) SealTransfers(context.Context, []sealing.Transfer) error { return nil }

func (version4Sealer) SealKnownTransfers([]sealing.Transfer) error { return nil }

func (version4Sealer) ObserveExecution(time.Duration, protocol.Sequence) {}
