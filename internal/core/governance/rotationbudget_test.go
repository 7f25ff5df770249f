package governance

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLeakedClientKeyOfAParticipantDoesNotDelayItsRotation(t *testing.T) {
	rotateAfterAttempts := func(attemptCount int) Refusal {
		f, _ := newParticipantFixture(t)
		admission := f.newAdmission(1)
		f.proposeChange(admission, 0, 1, 2, 3)
		keys, rotation := admission.Applicants[0].Keys, f.newKeyChange(KindRotate, firstParticipant)
		for range attemptCount {
			require.Equal(t, f.executeAsParticipant(keys.Clients[0], rotation), RefusalUnauthorized)
		}
		return f.executeAsParticipant(keys.Authority, rotation)
	}
	require.Equal(t, rotateAfterAttempts(rotationAttemptBurst-1), RefusalNone)
	refusal := rotateAfterAttempts(rotationAttemptBurst)
	knownbug.ExpectFailure(t, "X3108", func(t testing.TB) { require.NoError(t, (&Result{Refusal: refusal}).Err()) })
}

func TestLeakedClientKeyOfAVoterDoesNotDelayItsRotation(t *testing.T) {
	f := newFixture(t)
	executeAction := func(action *Action) Result {
		slot := f.getNextSlot(0)
		request := &protocol.Request{Key: slot.Key, Session: slot.Session, Number: slot.Number, Payload: protocol.AppendItem(nil, protocol.Encode(action))}
		return f.state.ExecuteRequest(f.context, request)
	}
	rotation := f.signAction(0, Action{Change: f.newChange(KindRotate, 0)})
	for range actionBurst {
		require.Equal(t, executeAction(&Action{}).Refusal, RefusalUnauthorized)
	}
	obstructed := executeAction(rotation)
	f.context.Time += protocol.Timestamp(actionBurst * actionInterval)
	require.Equal(t, executeAction(rotation).Refusal, RefusalNone)
	knownbug.ExpectFailure(t, "X3108", func(t testing.TB) { require.NoError(t, obstructed.Err()) })
}
