package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// The instruction weighs 36 bytes, and a participant's views are too many for a cache, so a read can afford little beyond its hashes.
func TestParticipantsReadOfADayAllocatesNothing(t *testing.T) {
	h, voter, first, _ := newParticipantHarness(t)
	voter.requireReason(encodeMemberPayment(0, firstParticipant, 100), payment.ReasonNone)
	first.requireReason(encodeMemberPayment(firstParticipant, firstParticipant+1, 30), payment.ReasonNone)
	h.block.Time = h.block.Time.AddDate(0, 0, 2)
	for _, date := range []payment.Date{firstDay, firstDay + 1, payment.CurrentDay} {
		expected := first.readOwnDay(date).GetDigest()
		require.Equal(t, testing.AllocsPerRun(100, func() {
			if h.ledger.state.readDay(firstParticipant, date).Digest != expected {
				t.Errorf("the digest of day %v differs from that of its query", date)
			}
		}), 0)
	}
}
