package submitter

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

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

// In a synctest bubble, as after 2157, time.Now has no monotonic reading. Time.Sub uses the wall clock if either operand lacks one.
func TestFenceInstantsAreMonotonicWhenTimeNowIsNot(t *testing.T) {
	hasMonotonicReading := func(instant time.Time) bool { return instant.String() != instant.Round(0).String() }
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, hasMonotonicReading(time.Now()), false)
		fences, fenced, payer := newFenceTable(1), newInstructions(t, "p", 1), &peer{}
		earlier := getOrigin(t.Context()).arrivalTime
		payer.recordAnswer(&forwardedAnswer{termAge: time.Second}, earlier)
		for name, instant := range map[string]time.Time{"startTime": fences.startTime, "arrivalTime": earlier, "termStart": payer.termStart} {
			if !hasMonotonicReading(instant) {
				t.Errorf("%s is %v, expected a monotonic reading", name, instant)
			}
		}
		fences.addFence(fenceKey{Identifier: fenced[0].identifiers[0]})
		time.Sleep(time.Second)
		require.ErrorContains(t, fences.checkToken(fences.getToken(earlier), fenced), "may be older")
		require.NoError(t, fences.checkToken(fences.getToken(getOrigin(t.Context()).arrivalTime), fenced))
	})
}
