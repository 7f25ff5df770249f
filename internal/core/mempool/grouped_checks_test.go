package mempool

import (
	"log/slog"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

// newSignedBatch returns a batch of origin with one request, which the key of client has signed in the name of origin.
func newSignedBatch(committee *protocol.Committee, origin, client protocol.MemberID) *protocol.Batch {
	request := &protocol.Request{Key: protocol.KeyID(origin)}
	request.Sign(committee, signing.NewPrivateKey([32]byte{byte(client)}))
	identity := protocol.Identity{Committee: committee, Self: origin, Signer: signing.NewPrivateKey([32]byte{byte(origin)})}
	return identity.NewBatch(protocol.Position{Incarnation: 1, Number: 2}, []*protocol.Request{request})
}

func TestSmallBatchesAreCheckedWhenTheFirstIsNeededOrNoProposalIsExpected(t *testing.T) {
	const batchCount = 5
	for name, startCheck := range map[string]func(*Lanes){
		"needed":      func(lanes *Lanes) { lanes.IsChecked(lanes.lanes[2].items[0]) },
		"no proposal": func(lanes *Lanes) { lanes.SetGrouping(false) },
	} {
		t.Run(name, func(t *testing.T) {
			lanes, verifier := newCountingLanes(&manualClock{now: time.Second})
			lanes.SetGrouping(true)
			for origin := protocol.MemberID(2); origin < 2+batchCount; origin++ {
				lanes.HandleBatch(origin, newSignedBatch(lanes.committee, origin, origin))
			}
			require.Equal(t, verifier.CheckCount, 0)
			startCheck(lanes)
			require.Equal(t, verifier.CheckCount, 2*batchCount)
		})
	}
}

func TestForgedRequestInAGroupCostsOnlyItsOrigin(t *testing.T) {
	const forger = 4
	clock := &manualClock{now: time.Second}
	lanes := newTestLanes(clock, 7)
	lanes.verifier = peers.NewVerifier(environment.Runtime{Environment: clock, Logger: slog.New(slog.DiscardHandler)})
	lanes.tuning.VerifyAllBatches = true
	lanes.SetGrouping(true)
	var items []*Item
	for origin := protocol.MemberID(2); origin < 7; origin++ {
		client := origin
		if origin == forger {
			client = 0
		}
		lanes.HandleBatch(origin, newSignedBatch(lanes.committee, origin, client))
		items = append(items, lanes.lanes[origin].items[0])
	}
	lanes.CheckGroup()
	for _, item := range items {
		require.Equal(t, lanes.IsChecked(item), item.Origin != forger)
		require.Equal(t, lanes.verifier.IsQuarantined(item.Origin), item.Origin == forger)
	}
}
