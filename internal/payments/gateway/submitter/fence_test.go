package submitter

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDroppedFenceStillRefusesEarlierCalls(t *testing.T) {
	fences, fenced := newFenceTable(1), newInstructions(t, "p", 1)
	earlier := fences.getToken(time.Now())
	fences.addFence(fenceKey{Identifier: fenced[0].identifiers[0]})
	require.NoError(t, fences.checkToken(earlier, newInstructions(t, "unrelated", 1)))
	for number := range 2 * fenceGenerationSize {
		fences.addFence(fenceKey{Identifier: Identifier{Text: strconv.Itoa(number)}})
	}
	require.Equal(t, len(fences.current)+len(fences.previous), fenceGenerationSize+1)
	require.ErrorContains(t, fences.checkToken(earlier, fenced), "may be older")
	require.ErrorContains(t, fences.checkToken(fences.getToken(time.Now().Add(time.Hour)), fenced), "may be older")
	require.NoError(t, fences.checkToken(fences.getToken(time.Now()), fenced))
}

func TestPollingDoesNotFenceTheResendOfARefusedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, polled := newQueue(1), newInstructions(t, "p", 1)
		require.Equal(t, q.tryFence(polled[0].identifiers[0]), true)
		_, _, err := q.addGroup(polled, FencingToken{}, 0)
		require.ErrorContains(t, err, "may be older")
		require.Equal(t, q.tryFence(polled[0].identifiers[0]), false)
		time.Sleep(resendPeriod)
		require.Equal(t, q.tryFence(polled[0].identifiers[0]), true)
	})
}

func TestFencingTokenHasOneSpelling(t *testing.T) {
	for text, isValid := range map[string]bool{"0.0": true, "ffffffffffffffff.12": true, "0": false, "1.2x": false, "1.2.3": false, "01.2": false} {
		_, err := ParseFencingToken(text)
		require.Equal(t, err == nil, isValid)
	}
}

func TestLookupsWaitForASlowResendOfEveryRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadTime = 3 * resendPeriod
		q, rows := newQueue(1), newInstructions(t, "p", 3)
		token := q.fences.getToken(time.Now())
		for index, isFenced := range []bool{true, true, false} {
			time.Sleep(uploadTime)
			require.Equal(t, q.tryFence(rows[index].identifiers[0]), isFenced)
			time.Sleep(time.Millisecond)
			_, _, err := q.addGroup(rows, token, 0)
			require.Equal(t, err != nil, isFenced)
			token = q.fences.getToken(time.Now())
		}
	})
}

func TestResendPassesAFenceAfterAClockCorrectionFromPast2157(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fences, fenced := newFenceTable(1), newInstructions(t, "p", 1)
		fences.addFence(fenceKey{Identifier: fenced[0].identifiers[0]})
		time.Sleep(time.Second)
		require.NoError(t, fences.checkToken(fences.getToken(time.Now()), fenced))
		// Without a monotonic reading, moving startTime ahead is equivalent to setting the clock back.
		fences.startTime = fences.startTime.Add(clockStepPast2157)
		knownbug.ExpectFailure(t, "R950", func(t testing.TB) {
			require.NoError(t, fences.checkToken(fences.getToken(time.Now()), fenced))
		})
	})
}
