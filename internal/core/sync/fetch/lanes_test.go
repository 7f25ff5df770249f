package fetch

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

const laneOrigin = 5

// requireLaneRound checks whom the next round asks, if the batch of laneOrigin has been due at all peers for delay.
func requireLaneRound(link *testLink, delay time.Duration, expected ...protocol.MemberID) {
	link.t.Helper()
	var actual []protocol.MemberID
	link.runFor(link.table.Timing().GetPushTimeout())
	link.scheduler.FetchLanes(false, func(origin protocol.MemberID) (sources []LaneSource) {
		if origin != laneOrigin {
			return nil
		}
		for _, peer := range link.table.Committee().ListVoters()[1:] {
			sources = append(sources, LaneSource{Peer: peer, Delay: delay, OnRequested: func() { actual = append(actual, peer) }})
		}
		return sources
	})
	require.Equal(link.t, fmt.Sprint(actual), fmt.Sprint(expected))
}

func TestLaneRoundsBeginWithTheOriginAndDouble(t *testing.T) {
	link := newTestLink(t, 10, 1)
	requireLaneRound(link, 0, laneOrigin)
	requireLaneRound(link, 50*time.Millisecond, 1, 2)
	requireLaneRound(link, 100*time.Millisecond, 3, 4, 6, 7)
}

func TestPeerIsAskedForALaneAgainOnlyOnceItsRequestHasEnded(t *testing.T) {
	link := newTestLink(t, 7, 1)
	requireLaneRound(link, time.Second, laneOrigin, 1, 2, 3, 4, 6)
	requireLaneRound(link, time.Second)

	link.scheduler.HandleLaneResponse(1)
	link.scheduler.HandleConnectionReset(2)
	requireLaneRound(link, time.Second, 1, 2)

	link.trickleBytes(3, never)
	link.runFor(time.Second)
	requireLaneRound(link, time.Second, laneOrigin, 4, 6, 1, 2)
}
