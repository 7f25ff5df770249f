package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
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
		s.RunFor(6 * time.Second)
		s.Kill(absent)
		lostProposals.Remove()
		s.Start(absent)
		request := s.SaveRequest(origin, time.Minute)
		checkPaymentBound(t, request)
	})
}

// The leader keeps an old time for the payment's block, so the whole wait for a slow PREPARE follows the submission.
func TestPaymentBoundHoldsForAProposalThatIsStaleFromTheStart(t *testing.T) {
	const leader, absent, origin, slowPrepareWait = 1, 3, 0, 16 * baseTimeout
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
		s.RunFor(5500 * time.Millisecond)
		s.Kill(absent)
		s.Start(absent)
		request := s.SaveRequest(origin, time.Minute)
		checkWait(t, request, paymentBound+slowPrepareWait)
		knownbug.ExpectFailure(t, "R1201", func(t testing.TB) { checkPaymentBound(t, request) })
	})
}
