package dispatch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newToken(sequence protocol.Sequence) FencingToken {
	return FencingToken{IsPresent: true, Sequence: sequence}
}

func TestTokenMustFollowEveryRecordAndTheFloor(t *testing.T) {
	const cutoff, claimSequence = 7, 30
	inherited := Floor{Sequence: 10, Cutoff: cutoff}
	for name, test := range map[string]struct {
		floor           Floor
		token           FencingToken
		latestRefusal   protocol.Sequence
		expectedIsStale bool
	}{
		"no token and no record":              {inherited, FencingToken{}, 0, false},
		"no token after a record":             {inherited, FencingToken{}, 5, true},
		"token before a record":               {inherited, newToken(19), 20, true},
		"token of the block of a record":      {inherited, newToken(20), 20, false},
		"token of an earlier payer":           {inherited, newToken(10), 0, false},
		"token before the floor":              {inherited, newToken(9), 0, true},
		"token of a block that is unknown":    {inherited, newToken(claimSequence + 1), 0, true},
		"token of v0.4.0":                     {inherited, ForeignToken, 0, true},
		"token before the expiry of records":  {Floor{Sequence: 10, Cutoff: cutoff - 1}, newToken(claimSequence - 1), 0, true},
		"token before a takeover from v0.4.0": {UnknownFloor, newToken(claimSequence - 1), 0, true},
		"token after a takeover from v0.4.0":  {UnknownFloor, newToken(claimSequence), 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			term := NewTerm(t.Context(), Config{})
			term.Start(&reconcile.State{Sequence: claimSequence, Payer: payment.Result{Cutoff: cutoff}}, test.floor)
			row, history := newPaymentRow(t, "p", 1), &rowHistory{latestRefusal: test.latestRefusal}
			stale := term.checkToken(&Attempt{Token: test.token}, &row, history)
			require.Equal(t, stale != nil, test.expectedIsStale)
			require.Equal(t, term.checkToken(&Attempt{Token: test.token, IsCancellation: true}, &row, history), nil)
			if stale != nil {
				require.Equal(t, term.checkToken(&Attempt{Token: newToken(stale.Sequence)}, &row, history), nil)
			}
		})
	}
}

func TestLookupsWaitForASlowResendOfEveryRow(t *testing.T) {
	const uploadTime = 3 * resendPeriod
	var table resendTable
	rows, now := listPointers(newRows(t, "p", 3)), time.Now()
	last := rows[2].subjects[0]
	table.expectResend(rows, FencingToken{}, &StaleError{Sequence: 5}, now)
	require.Equal(t, table.isResendExpected(last, now), true)
	require.Equal(t, table.isResendExpected(last, now.Add(resendPeriod)), false)
	now = now.Add(uploadTime)
	table.expectResend(rows, newToken(5), &StaleError{Sequence: 6}, now)
	require.Equal(t, table.isResendExpected(last, now.Add(uploadTime)), true)
	table.endWaits(rows, now)
	require.Equal(t, table.isResendExpected(last, now), false)
}

func TestRepeatedLateCopiesDoNotStarveLookups(t *testing.T) {
	var table resendTable
	rows, start := listPointers(newRows(t, "p", 1)), time.Now()
	for _, elapsed := range []time.Duration{0, resendPeriod / 2, resendPeriod, resendPeriod * 3 / 2} {
		table.expectResend(rows, FencingToken{}, &StaleError{Sequence: 5}, start.Add(elapsed))
		require.Equal(t, table.isResendExpected(rows[0].subjects[0], start.Add(elapsed)), elapsed < resendPeriod)
	}
}
