package dispatch

import (
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
)

// clockStepPast2157 leads to a time without a monotonic reading.
const clockStepPast2157 = 200 * 365 * 24 * time.Hour

func TestPartialRequestWaitsAtMostTheRequestInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct{ lastSendOffset, expectedDelay time.Duration }{
			{0, minRequestInterval},
			{-minRequestInterval, 0},
			{clockStepPast2157, 0},
		} {
			d := &dispatcher{Term: NewTerm(t.Context(), Config{}), lastSendTime: time.Now().Add(test.lastSendOffset)}
			operations, added := addRows(t, d.queue, newRows(t, "p", 1))
			d.queue.acceptGroup(added)
			operations[0].holder = &outgoingindex.Record{} // The dispatcher resolves such an operation without a session.
			delay, err := d.sendRequests()
			require.NoError(t, err)
			require.Equal(t, delay, test.expectedDelay)
			require.Equal(t, operations[0].isResolved, test.expectedDelay == 0)
		}
	})
}
