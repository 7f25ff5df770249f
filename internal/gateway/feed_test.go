package gateway

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// feedFixture has a payer and a payee that follow their feeds.
type feedFixture struct {
	*scriptedCluster
	payer, payee *caller
	stream       *jsontext.Decoder
}

// newFeedFixture gives replicas a feed, and pays until the gateways have had the time to subscribe.
func newFeedFixture(t *testing.T, replicas ...int) *feedFixture {
	const warmUpCount = 20
	f := &feedFixture{scriptedCluster: newScriptedCluster(t)}
	for _, id := range replicas {
		f.hasFeed[id].Store(true)
	}
	f.payee, f.payer = f.startManualPayee(), f.startPayer()
	response := f.payee.sendRequest(http.MethodGet, api.WaitingStreamPath, nil)
	t.Cleanup(func() { _ = response.Body.Close() })
	f.stream = jsontext.NewDecoder(response.Body)
	for index := range warmUpCount {
		f.payAndDecide(fmt.Sprint("warm-up-", index), true, "")
	}
	return f
}

// readReservation requires paymentID to be the next payment of the stream.
func (f *feedFixture) readReservation(paymentID string) api.Position {
	f.t.Helper()
	for {
		if event := readEvent(f.t, f.stream); event.OrderedPayment != nil {
			require.Equal(f.t, event.ID, paymentID)
			return event.Position
		}
	}
}

func (f *feedFixture) payAndDecide(paymentID string, isAccepted bool, reason string) api.Outcome {
	f.t.Helper()
	waitForOutcome := f.payer.startPayment(api.NewPaymentRequest, newInstantPayment(paymentID, longDeadline))
	outcome := f.payee.decidePayment(f.readReservation(paymentID), isAccepted, reason)
	requireSameOutcome(f.t, waitForOutcome(), outcome, false)
	return outcome
}

func TestFeedAloneTakesAPaymentToItsOutcomeInTwoCommits(t *testing.T) {
	for name, replicas := range map[string][]int{"every replica": {0, 1, 2, 3}, "neither member's own replica": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			f := newFeedFixture(t, replicas...)
			f.waitUntilNoReservationIsLeft(f.payer)
			f.checkBlockRead.Store(new(func(protocol.Sequence) bool { return false }))
			f.refusesReservationQueries.Store(true)
			f.setScript(func(request *protocol.Request) delivery {
				if hasInstruction(request, payment.KindRecordOutcome) {
					return withhold
				}
				return executeAndReply
			})
			rejection := f.payAndDecide("rejected", false, "AC04")
			require.Equal(t, rejection.PayeeReason, "AC04")
			requireSameOutcome(t, f.payee.decidePayment(*rejection.Reservation, true, ""), rejection, true)

			// The record that follows gives the same outcome.
			f.setScript(nil)
			f.waitUntilNoReservationIsLeft(f.payer)
			f.payer.requireFound("rejected", *rejection.Position)
			require.Equal(t, f.payAndDecide("accepted", true, "").Status, payment.StatusSettled)
			f.waitUntilNoReservationIsLeft(f.payer)
		})
	}
}

func TestHistoryAndPollsFillTheGapsOfAFeed(t *testing.T) {
	f := newFeedFixture(t, 0, 1, 2, 3)
	for round, hasFeed := range []bool{false, true, true, false, true} {
		for id := range f.hasFeed {
			f.hasFeed[id].Store(hasFeed)
		}
		f.payAndDecide(fmt.Sprint("p", round), true, "")
	}
	f.waitUntilNoReservationIsLeft(f.payer)
}

func TestPayerReleasesAnAbandonedReservationThatItsFeedHasOmitted(t *testing.T) {
	f := newFeedFixture(t, 0, 1, 2, 3)
	// The standby follows the member's feed, which has no outgoing reservation, and knows of no call.
	standby := startGateway(t, f.newGatewayDirectory(0, f.directories[2].Settings.Listen.Gateway))
	response := standby.sendRequest(http.MethodGet, api.WaitingStreamPath, nil)
	defer response.Body.Close()
	f.payAndDecide("decided", true, "")
	go func() {
		abandoned := newInstantPayment("abandoned", 2*time.Second)
		_ = f.payer.client.Call(t.Context(), http.MethodPost, api.PaymentsPath, &abandoned, nil) // Its gateway stops.
	}()
	f.readReservation("abandoned")
	for range 16 {
		standby.getPosition()
	}
	f.payer.stop()
	f.payee.stop()
	require.WaitUntil(t, time.Minute, "the amount is released", func() bool { return standby.getPosition().ReservedCount == 0 })
}

func TestStreamCrossesALongGapOfTheFeed(t *testing.T) {
	f := newFeedFixture(t, 0, 1, 2, 3)
	setFeeds := func(hasFeed bool) {
		for id := range f.hasFeed {
			f.hasFeed[id].Store(hasFeed)
		}
	}
	reader, head, err := f.payee.gateway.acceptance.OpenWaitingReader(t.Context())
	require.NoError(t, err)
	setFeeds(false)
	f.payAndDecide("ended", true, "")
	f.payer.startPayment(api.NewPaymentRequest, newInstantPayment("in-gap", longDeadline))
	expected := []api.Position{f.readReservation("in-gap")}
	for range 2 * query.ScanRangeBlocks {
		f.payee.getPosition()
	}
	setFeeds(true)
	f.payer.startPayment(api.NewPaymentRequest, newInstantPayment("after-gap", longDeadline))
	expected = append(expected, f.readReservation("after-gap"))
	var actual []api.Position
	for next := head + 1; next <= expected[1].Sequence; {
		var entries []query.Entry
		entries, next, err = reader.ReadEntries(t.Context(), next, math.MaxUint64)
		require.NoError(t, err)
		for _, entry := range entries {
			actual = append(actual, api.Position{Sequence: entry.Sequence, Index: entry.Index})
		}
	}
	require.DeepEqual(t, actual, expected)
}
