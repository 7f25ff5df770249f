package mempool

import (
	"log/slog"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

// recordingVerifier records the number of signatures in each call.
type recordingVerifier struct {
	signing.Verifier
	callSizes []int
}

func (v *recordingVerifier) Verify(checks ...signing.Check) bool {
	v.callSizes = append(v.callSizes, len(checks))
	return v.Verifier.Verify(checks...)
}

func newRecordingLanes(size int) (*Lanes, *recordingVerifier) {
	lanes := newTestLanes(&manualClock{now: time.Second}, size)
	verifier := &recordingVerifier{Verifier: lanes.committee.Verifier}
	lanes.tuning.BroadcastRoundTrip = 0
	lanes.runtime.Logger = slog.New(slog.DiscardHandler)
	lanes.committee.Verifier, lanes.tuning.VerifyAllBatches, lanes.verifier = verifier, true, peers.NewVerifier(lanes.runtime)
	return lanes, verifier
}

// receiveBatch delivers a batch of origin with runCount requests of its member, which signer has signed.
func receiveBatch(lanes *Lanes, origin, signer protocol.MemberID, number uint64, runCount int) *Item {
	requests := make([]*protocol.Request, runCount)
	for index := range requests {
		requests[index] = &protocol.Request{Key: protocol.KeyID(origin), Session: number, Number: uint64(index)}
		requests[index].Sign(lanes.committee, signing.NewPrivateKey([32]byte{byte(signer)}))
	}
	identity := protocol.Identity{Committee: lanes.committee, Self: origin, Signer: signing.NewPrivateKey([32]byte{byte(origin)})}
	batch := identity.NewBatch(protocol.Position{Incarnation: 1, Number: number}, requests)
	lanes.HandleBatch(origin, batch)
	return lanes.findItem(&batch.BatchRef)
}

func TestFollowerChecksSmallBatchesInGroups(t *testing.T) {
	lanes, verifier := newRecordingLanes(31)
	var last *Item
	for origin := protocol.MemberID(2); origin < 13; origin++ {
		last = receiveBatch(lanes, origin, origin, 2, 1)
	}
	require.DeepEqual(t, verifier.callSizes, []int{groupSignatureCount})

	// A large batch delays no other, and a vote starts the check of all that wait.
	receiveBatch(lanes, 20, 20, 2, groupSignatureCount)
	require.Equal(t, lanes.IsChecked(last), false)
	require.DeepEqual(t, verifier.callSizes, []int{groupSignatureCount, groupSignatureCount + 1, 6})
	require.Equal(t, lanes.IsChecked(last), true)
}

func TestBatchIsCheckedAtOnceOnAFastNetworkOrInASmallCluster(t *testing.T) {
	for size, broadcastRoundTrip := range map[int]time.Duration{31: time.Hour, 7: 0} {
		lanes, verifier := newRecordingLanes(size)
		lanes.tuning.BroadcastRoundTrip = broadcastRoundTrip
		receiveBatch(lanes, 2, 2, 2, 1)
		require.DeepEqual(t, verifier.callSizes, []int{2})
	}
}

func TestOriginStartsTheCheckOfItsOwnFlood(t *testing.T) {
	lanes, verifier := newRecordingLanes(31)
	receiveBatch(lanes, 2, 2, 2, 1)
	receiveBatch(lanes, 2, 2, 3, 1)
	require.DeepEqual(t, verifier.callSizes, []int{4})
}

func TestCommittedBatchIsNotChecked(t *testing.T) {
	lanes, verifier := newRecordingLanes(31)
	lanes.HandleCommit(&receiveBatch(lanes, 2, 2, 2, 1).BatchRef)
	lanes.IsChecked(receiveBatch(lanes, 3, 3, 2, 1))
	require.DeepEqual(t, verifier.callSizes, []int{2})
}

func TestForgedRequestInAGroupCostsOnlyItsOrigin(t *testing.T) {
	const forger = 3
	lanes, _ := newRecordingLanes(31)
	items := []*Item{receiveBatch(lanes, 2, 2, 2, 1), receiveBatch(lanes, forger, 0, 2, 1), receiveBatch(lanes, 4, 4, 2, 1)}
	lanes.IsChecked(items[0])
	for _, item := range items {
		require.Equal(t, lanes.IsChecked(item), item.Origin != forger)
		require.Equal(t, lanes.verifier.IsQuarantined(item.Origin), item.Origin == forger)
	}
}
