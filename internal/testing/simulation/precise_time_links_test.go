package simulation

import (
	"strings"
	"testing"
)

// isPreciseTimeSubtest makes runSchedule set Config.NeedsPreciseTime.
func isPreciseTimeSubtest(t *testing.T) bool {
	return strings.HasPrefix(t.Name(), "TestLinkFaultsWithPreciseTime/")
}

// While payments have deadlines, blocks carry more clock readings. The bounds on thin and lossy links hold then too.
func TestLinkFaultsWithPreciseTime(t *testing.T) {
	t.Parallel()
	t.Run("replay", TestReplayFillsAThinLinkWithoutDuplicates)
	t.Run("faulty servers", TestFaultyServersBarelyDelayAReplayOnAThinLink)
	t.Run("lagging origin", TestLaggingOriginCannotHoldARejoinerBehind)
	t.Run("live batches", TestRejoinerKeepsTheLiveBatches)
	t.Run("late header", TestRejoinerWithoutTheNewestHeaderPrefersATransferToALongReplay)
	t.Run("lossy rejoin", TestLossyRejoinMeetsItsBoundWhileTwoPeersAreDown)
	t.Run("one retransmission timeout", TestOneRetransmissionTimeoutReplacesNoLeader)
	t.Run("two retransmission timeouts", TestTwoRetransmissionTimeoutsInARowCostOneViewChange)
}
