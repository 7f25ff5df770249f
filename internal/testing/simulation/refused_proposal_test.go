package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// newInvalidSibling returns a block with the parent and view of block, and a wrong total size.
func newInvalidSibling(s *Simulation, block *protocol.Block) *protocol.Block {
	falseParent := *block
	falseParent.Hash = block.Parent
	falseParent.Sequence--
	falseParent.TotalBytes++
	return s.Committee.NewChild(&falseParent, protocol.BlockContent{View: block.View})
}

// The returning voter refuses the leader's invalid block, and then receives the valid one from the other followers. It
// holds two proposals for one sequence, which prove to them that the leader is faulty.
func TestLeaderGainsNoLongTimeoutByAnInvalidProposalToOneVoter(t *testing.T) {
	const leader, absent, origin = 1, 3, 0
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(leader), RetryTimeout: time.Hour}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(leader))
		withheldProposals := s.Drop(MatchKinds(protocol.KindProposal).SentBy(leader))
		s.Kill(absent)
		s.Submit(0, origin)
		waitForExtendedView(s, origin, leader, 128*baseTimeout)

		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(leader))
		s.Start(absent)
		s.WaitUntil("the returning voter installs the view", ConvergenceTimeout, func() bool {
			status := s.GetStatus(absent)
			return status.Voting && status.View == s.GetStatus(origin).EnteredView
		})
		withheldProposals.Remove()
		s.addFilter(MatchKinds(protocol.KindProposal).SentBy(leader).SentTo(absent), func(envelope Envelope, _ func()) bool {
			invalid := newInvalidSibling(s, envelope.Message.(*protocol.Proposal).Block)
			s.Inject(leader, absent, s.GetIdentity(leader).NewProposal(invalid))
			return true
		})
		request := s.SaveRequest(origin, time.Minute)
		requireEqual(s, "whether a voter refused a proposal", countMarks(s, "invalid_proposal") > 0, true)
		checkPaymentBound(t, request)
	})
}

// A restarted voter refuses a block whose time is old, which the other followers cannot verify. The leader does not hand over.
func TestLeaderGainsNoLongTimeoutByAStaleProposal(t *testing.T) {
	runWithProposalAges(t, checkStaleProposalOfAFaultyLeader)
}

// runWithProposalAges runs check with a proposal that a restarted voter accepts by wall clocks, and with one that reaches it too late.
func runWithProposalAges(t *testing.T, check func(t *testing.T, age, proposalDelay time.Duration)) {
	t.Run("accepted", func(t *testing.T) { check(t, 6*time.Second, 0) })
	t.Run("refused", func(t *testing.T) { check(t, 8*time.Second, 1500*time.Millisecond) })
}

func checkStaleProposalOfAFaultyLeader(t *testing.T, age, proposalDelay time.Duration) {
	const leader, absent, origin = 1, 3, 0
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(leader), RetryTimeout: time.Hour}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(leader))
		s.Drop(MatchKinds(protocol.KindVote).SentTo(leader))
		s.Kill(absent)
		s.Submit(0, origin)
		waitForExtendedView(s, origin, leader, 128*baseTimeout)

		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(leader))
		// The voter enters the view, so its next process cannot date the time of that view's blocks.
		lostProposals := s.Drop(MatchKinds(protocol.KindProposal).SentTo(absent))
		s.Start(absent)
		s.RunFor(age)
		s.Kill(absent)
		lostProposals.Remove()
		s.Delay(MatchKinds(protocol.KindProposal).SentTo(absent), proposalDelay)
		s.Start(absent)
		request := s.SaveRequest(origin, time.Minute)
		checkPaymentBound(t, request)
	})
}

// The leader keeps an old time for the payment's block, so the whole wait for a slow PREPARE follows the submission. In the
// second case, the restarted voter gets the block only once it has to refuse it.
func TestPaymentBoundHoldsForAProposalThatIsStaleFromTheStart(t *testing.T) {
	t.Run("prompt proposal", func(t *testing.T) { checkProposalWithOldTime(t, 5500*time.Millisecond, 0) })
	t.Run("delayed proposal", func(t *testing.T) { checkProposalWithOldTime(t, 7*time.Second, 2500*time.Millisecond) })
}

func checkProposalWithOldTime(t *testing.T, age, proposalDelay time.Duration) {
	const leader, absent, origin = 1, 3, 0
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(leader), RetryTimeout: time.Hour}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(leader))
		s.Drop(MatchKinds(protocol.KindVote).SentTo(leader))
		s.Kill(absent)
		first := s.Submit(0, origin)
		waitForExtendedView(s, origin, leader, 128*baseTimeout)

		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(leader))
		s.Start(absent)
		s.WaitUntil("the first request is saved", paymentBound, first.IsSaved)
		s.Drop(MatchKinds(protocol.KindClockReading).SentTo(leader))
		s.RunFor(age)
		s.Delay(MatchKinds(protocol.KindProposal).SentTo(absent), proposalDelay)
		s.Kill(absent)
		s.Start(absent)
		request := s.SaveRequest(origin, time.Minute)
		checkPaymentBound(t, request)
	})
}

// One slow clock and the Byzantine voter's readings make the time of every block old by the other clocks, although the leaders are correct.
func TestWrongClockDoesNotEndTheWaitForAHiddenSlowVoter(t *testing.T) {
	const byzantineVoter, slowVoter, slowClockVoter, origin, syncTime = 1, 0, 2, 3, peers.MaxWriteDelay
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(byzantineVoter)}, func(s *Simulation) {
		s.SetWallClockError(-time.Hour, slowClockVoter, byzantineVoter)
		s.ConfirmClocks(slowClockVoter, byzantineVoter)
		s.Drop(MatchKinds(protocol.KindProposal, protocol.KindVote, protocol.KindCertificate, protocol.KindViewChange).SentBy(byzantineVoter))
		// Without these readings, every quorum has both slow ones.
		s.Drop(MatchKinds(protocol.KindClockReading).SentBy(slowVoter))
		// As a leader, the slow voter would use its own reading.
		s.Drop(MatchKinds(protocol.KindProposal).SentBy(slowVoter))
		s.addFilter(MatchKinds(protocol.KindStatus).SentBy(byzantineVoter), func(envelope Envelope, _ func()) bool {
			status := *envelope.Message.(*protocol.Status)
			status.WallClock = s.GetTrueTime()
			s.Inject(envelope.From, envelope.To, &status)
			return true
		})
		s.SetQueueLatency(slowVoter, environment.QueueLog, Latency{syncTime, syncTime})
		s.RunFor(6 * syncTime)
		for range 10 {
			s.SaveRequest(origin, time.Minute)
		}
		if view := s.GetStatus(origin).View; view > 40 {
			s.Failf("the view is %d, expected at most 40", view)
		}
	})
}
