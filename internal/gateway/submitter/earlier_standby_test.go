package submitter

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFenceRefusesACallFromAStandbyOfAnEarlierRelease(t *testing.T) {
	own, _ := newForwardingPair(t, nil, nil)
	// forwardPayments reports whether the call is accepted. No dispatcher runs, so the call does not wait for its outcomes.
	forwardPayments := func(instructions ...*instruction) (isAccepted bool) {
		call := &forwardedCall{kind: callSubmit, deadline: time.Hour}
		for _, current := range instructions {
			call.items = append(call.items, current.data)
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		request, answer := httptest.NewRequestWithContext(ctx, http.MethodPost, ForwardPath, bytes.NewReader(protocol.Encode(call))), httptest.NewRecorder()
		request.Header.Set(credentialHeader, own.credential)
		previousCount := own.queue.getUnresolvedCount()
		(&Submitter{term: own}).ServeForwarded(answer, request, func() error { return nil })
		isAccepted = own.queue.getUnresolvedCount() > previousCount
		require.Equal(t, answer.Code == http.StatusTooManyRequests, !isAccepted)
		return isAccepted
	}
	payments := newInstructions(t, "p", 5)
	for _, fenced := range payments[1:] {
		require.Equal(t, own.queue.tryFence(fenced.identifiers[0]), true)
	}
	require.Equal(t, forwardPayments(payments[0]), true)
	// One retry passes, whatever the number of fenced rows.
	require.Equal(t, forwardPayments(payments[1:3]...), false)
	require.Equal(t, forwardPayments(payments[1:3]...), true)
	// That standby looks a return up before each attempt, and a caller may do so for a payment.
	for _, expectedIsAccepted := range []bool{false, true} {
		own.queue.fences.addFence(fenceKey{Identifier: payments[4].identifiers[0]})
		require.Equal(t, forwardPayments(payments[4]), expectedIsAccepted)
	}
	// A second late copy has the bytes of that retry.
	require.Equal(t, forwardPayments(payments[3]), false)
	isSecondCopyAccepted := forwardPayments(payments[3])
	knownbug.ExpectFailure(t, "W420", func(t testing.TB) { require.Equal(t, isSecondCopyAccepted, false) })
}
