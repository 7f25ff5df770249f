package frontend_test

import (
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOverloadedNodeRefusesTheBacklogOfAnIdleStream(t *testing.T) {
	for name, laterCount := range map[string]uint64{"short queue": 4, "full queue": 40} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasCredit atomic.Bool
			cluster, f := startCluster(t, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
				switch {
				case hasCredit.Load():
					return len(requests), nil
				case requests[0].Number == 1:
					return 1, frontend.ErrOverloaded
				}
				return 0, frontend.ErrOverloaded
			}})
			c, startedAt := dialAsMember(t, cluster, 1), time.Now()
			submit := c.newSubmit(0, 1, 1)
			submit.Requests = append(submit.Requests, c.newSubmit(0, 2, 1).Requests...)
			c.sendMessage(submit)
			for index := range laterCount {
				c.sendMessage(c.newSubmit(0, 3+index, 64<<10))
			}
			// Like a session, the client starts the next attempt at each refusal.
			var attempt uint32
			for refusedNumber := uint64(0); refusedNumber != 3; attempt++ {
				refusal := c.readMessage().(*clientapi.Refusal)
				require.Equal(t, refusal.IsOverloaded, true)
				require.Equal(t, refusal.Attempt, attempt)
				refusedNumber = refusal.FirstNumber
			}
			if elapsed := time.Since(startedAt); elapsed < time.Second {
				t.Errorf("request 3 was refused after %v, expected at least 1s", elapsed)
			}
			hasCredit.Store(true)
			c.sendMessage(c.newSubmit(attempt, 3, 1))
			require.WaitUntil(t, testTimeout, "only requests 1 to 3 are accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 3 })
		})
	}
}
