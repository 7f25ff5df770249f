package fetch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func newServedResponse() protocol.FetchMessage {
	return &protocol.HeaderResponse{Headers: make([]*protocol.Block, 1)}
}

func TestEachClassSavesUpOneBurst(t *testing.T) {
	const rate, burst, cost = servedBytesPerSecond, 5 * servedBytesPerSecond, servedBytesPerSecond
	link := newTestLink(t, 4, 1)
	server := NewServer(environment.Runtime{Environment: link}, link.table)
	Register(server, Service[*protocol.HeaderRequest]{
		GetBudget: func(request *protocol.HeaderRequest) Budget {
			return Budget{Class: Class(request.Count), ExtraBurstBytes: 3*burst - burstBytes}
		},
		Prepare: func(protocol.MemberID, *protocol.HeaderRequest) Reader {
			return func() (protocol.FetchMessage, int) { return newServedResponse(), cost - ReadCost }
		},
	})
	end, requestCount := link.now+9500*time.Millisecond, 0
	link.runUntil(func() bool {
		for ; requestCount <= link.servedCount; requestCount++ {
			server.HandleRequest(1, &protocol.HeaderRequest{Count: uint16(ClassHistory)})
		}
		return link.now >= end
	})
	require.Equal(t, link.servedCount, (burst+10*rate)/cost)

	link.servedCount = 0
	server.HandleRequest(1, &protocol.HeaderRequest{Count: uint16(ClassNewBlocks)})
	server.HandleRequest(2, &protocol.HeaderRequest{Count: uint16(ClassHistory)})
	link.runFor(2 * time.Millisecond)
	require.Equal(t, link.servedCount, 2)
}

func TestSuspensionGrowsWithRefusedRequestsUpToALimit(t *testing.T) {
	for _, refusedCount := range []int{1, 5, 10 * maxSuspendedIntervals} {
		link := newTestLink(t, 4, 1)
		server := NewServer(environment.Runtime{Environment: link}, link.table)
		Register(server, Service[*protocol.HeaderRequest]{
			GetBudget: func(*protocol.HeaderRequest) Budget { return Budget{} },
			Prepare: func(protocol.MemberID, *protocol.HeaderRequest) Reader {
				return func() (protocol.FetchMessage, int) { return newServedResponse(), 0 }
			},
		})
		for id := range uint64(1 + maxQueuedRequests + refusedCount) {
			server.HandleRequest(1, &protocol.HeaderRequest{FetchID: protocol.FetchID{ID: id}})
		}
		require.Equal(t, len(link.refusedIDs), refusedCount)
		require.Equal(t, link.refusedIDs[0], 1+maxQueuedRequests)
		interval := link.table.Timing().StatusInterval()
		link.runFor(time.Duration(min(refusedCount, maxSuspendedIntervals))*interval - interval/2)
		require.Equal(t, link.servedCount, 1)
		link.runFor(interval)
		require.Equal(t, link.servedCount, 1+maxQueuedRequests)
	}
}
