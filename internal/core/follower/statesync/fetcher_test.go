package statesync

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

// refusingPeers is an environment in which the test moves the clock and every peer lacks every header.
type refusingPeers struct {
	environment.Environment
	now      time.Duration
	refusals []func(*Fetcher)
}

func (r *refusingPeers) Now() time.Duration { return r.now }

func (r *refusingPeers) Send(to protocol.MemberID, message protocol.Message) {
	response := &protocol.HeaderResponse{FetchID: message.(*protocol.HeaderRequest).FetchID}
	r.refusals = append(r.refusals, func(fetcher *Fetcher) { fetcher.HandleResponse(to, response) })
}

func TestEachOfSeveralRefusedJobsAsksEveryPeer(t *testing.T) {
	// Two jobs that share one rotation over four peers would each ask only two of them.
	const size, jobCount = 5, 2
	network := &refusingPeers{now: time.Second}
	runtime := environment.Runtime{Environment: network}
	table := peers.NewTable(runtime, 0, fixture.NewCommittee(size))
	fetcher := NewFetcher(runtime, table, func() protocol.MemberID { return 1 })
	var asked [jobCount][size]bool
	for index := range asked {
		fetcher.startJob(&job{
			newRequest: func() protocol.FetchMessage { return &protocol.HeaderRequest{} },
			handle: func(from protocol.MemberID, _ protocol.FetchMessage, done func(bool)) {
				asked[index][from] = true
				done(false)
			},
		})
	}
	for range immediateRetryCount + size {
		network.now += table.Timing().ViewTimeout()
		for peer := range protocol.MemberID(size) {
			table.RecordMessage(peer)
		}
		fetcher.Tick()
		fetcher.Advance()
		for _, refuse := range network.refusals {
			refuse(fetcher)
		}
		network.refusals = nil
	}
	for index, actual := range asked {
		if expected := [size]bool{false, true, true, true, true}; actual != expected {
			t.Errorf("job %d asked the peers %v, expected %v", index, actual, expected)
		}
	}
}
