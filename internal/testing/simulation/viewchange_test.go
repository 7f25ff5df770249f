package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestNewViewCommitsAnEmptyBlockWhenIdle(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		last := s.GetLastExecuted()
		s.Kill(1)
		s.RunFor(4 * baseTimeout)
		requireEqual(s, "the last sequence", s.GetLastExecuted(), last+1)
		requireEqual(s, "the view of the last block", s.GetExecutedBlock(last+1).View, 2)
		requireView(s, 2, 0, 2, 3)
	})
}

func TestTimeoutCertificateEndsVotingAcrossACrash(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindNewView, protocol.KindStatus).SentTo(3).SentBy(2))
		s.Drop(MatchKinds(protocol.KindNewView).SentTo(3))
		claims := s.Record(MatchKinds(protocol.KindViewChange).SentBy(3))
		s.FreezeViewTimers(true)
		next := s.Committee.NewChild(s.GetExecutedBlock(s.GetLastExecuted()), protocol.BlockContent{View: 1})
		s.Drop(MatchKinds(protocol.KindProposal).SentBy(2))
		broadcastSuspect(s, 1, 1)
		waitForMessage[*protocol.ViewChange](s, baseTimeout, claims)
		votes := s.Record(MatchKinds(protocol.KindVote).SentBy(3))
		for range 2 {
			s.Inject(1, 3, s.GetIdentity(1).NewProposal(next))
			s.RunFor(baseTimeout)
			s.Crash(3)
			s.Start(3)
			s.WaitForVoting(baseTimeout, 3)
		}
		requireEqual(s, "the installed view of replica 3", s.GetStatus(3).View, 1)
		requireEqual(s, "the number of its votes", len(votes.Matched), 0)
	})
}

func TestReplicaPreparesOneBlockPerSequenceAcrossACrash(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		second := s.Committee.NewChild(s.GetExecutedBlock(s.GetLastExecuted()), protocol.BlockContent{View: 1})
		s.Drop(MatchKinds(protocol.KindProposal).SentTo(0, 2))
		votes := s.Drop(MatchKinds(protocol.KindVote).SentBy(3))
		s.Submit(0, 0)
		first := waitForMessage[*protocol.Vote](s, baseTimeout, votes)
		s.Drop(MatchKinds(protocol.KindProposal))
		s.Crash(3)
		s.Start(3)
		s.WaitForVoting(baseTimeout, 3)
		s.Inject(1, 3, s.GetIdentity(1).NewProposal(second))
		s.RunFor(baseTimeout)
		for _, envelope := range votes.Matched {
			requireEqual(s, "the block of a vote", envelope.Message.(*protocol.Vote).Block, first.Block)
		}
	})
}

// commitAtLeaderAlone has leader 1 execute a block for which only voters receive the proposal and the
// prepare certificate, and nobody the commit certificate. It then crashes the leader.
func commitAtLeaderAlone(s *Simulation, voters ...protocol.MemberID) *protocol.Block {
	last := s.GetLastExecuted()
	s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate))
	s.Drop(MatchKinds(protocol.KindProposal, protocol.KindCertificate, protocol.KindBatch).SentTo(s.ListReplicas(append(voters, 1)...)...))
	s.Submit(0, 1)
	s.WaitUntil("the leader executes the block", baseTimeout, func() bool { return s.GetLastExecuted() > last })
	s.Crash(1)
	return s.GetExecutedBlock(last + 1)
}

func TestNewLeaderAnchorsABlockThatItNeverSaw(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		block := commitAtLeaderAlone(s, 0, 3)
		newView := waitForMessage[*protocol.NewView](s, 2*baseTimeout, s.Record(MatchKinds(protocol.KindNewView)))
		requireEqual(s, "the anchor", newView.Anchor.ID(), block.ID())
		s.RemoveFilters()
		s.Start(1)
		s.RequireRecovery(1, 2)
	})
}

func TestPrepareCertificateSurvivesAPowerLossOfEveryReplica(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		commitAtLeaderAlone(s, 0, 3)
		s.Crash(0, 2, 3)
		s.RemoveFilters()
		s.Start(0, 2, 3)
		// The history checker compares what they execute with the old leader's block.
		s.RequireRecovery()
	})
}

func TestAnchorIsHighestByViewBeforeSequence(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		// Leader 1 alone gets prepare certificates for three blocks.
		last := s.GetLastExecuted()
		certificates := s.Drop(MatchKinds(protocol.KindCertificate))
		for range 3 {
			s.Submit(0, 1)
			s.RunFor(20 * time.Millisecond)
		}
		newest := certificates.Matched[len(certificates.Matched)-1].Message.(*protocol.Certificate)
		requireEqual(s, "the highest prepared sequence", newest.Block.Sequence, last+3)
		s.Isolate(1)
		certificates.Remove()

		// View 2 commits one different block at its leader alone, and that leader crashes.
		s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate))
		s.WaitUntil("view 2 commits", 3*baseTimeout, func() bool { return s.GetLastExecuted() > last })
		committed := s.GetExecutedBlock(last + 1)
		s.Crash(2)
		s.RemoveFilters()
		s.Drop(MatchKinds(protocol.KindCertificate, protocol.KindNewView).SentTo(1))
		claims := s.Record(MatchKinds(protocol.KindViewChange).SentBy(1).SentTo(3))
		newViews := s.Record(Match{Predicate: func(envelope Envelope) bool {
			newView, ok := envelope.Message.(*protocol.NewView)
			return ok && newView.View == 3
		}})
		s.Heal()
		anchor := waitForMessage[*protocol.NewView](s, 4*baseTimeout, newViews).Anchor
		requireEqual(s, "the claim of replica 1", waitForMessage[*protocol.ViewChange](s, 0, claims).Claim.Highest, newest.Block)
		requireEqual(s, "the view of the anchor", anchor.ID().View, committed.View)
		s.RemoveFilters()
		s.Start(2)
		s.RequireRecovery(1, 2)
	})
}

func TestClaimWithoutItsCertificateDoesNotCount(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(0)}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Drop(MatchKinds(protocol.KindViewChange).SentBy(0))
		block := (&protocol.Block{View: 1, Sequence: 1_000_000_000}).Seal()
		unproven := protocol.CertifiedBlock{Block: block, Certificate: &protocol.Certificate{Phase: protocol.PhasePrepare, Block: block.ID()}}
		s.Inject(0, 2, s.GetIdentity(0).NewViewChange(2, unproven))
		s.RunFor(10 * time.Millisecond)
		s.Kill(1)
		s.SaveRequest(3, baseTimeout)
		requireView(s, 2, s.ListCorrectReplicas()...)
		requireEqual(s, "the number of rejected claims", s.GetResult().Marks["claim_without_certificate"], 1)
	})
}

func TestInvalidNewViewIsNotInstalled(t *testing.T) {
	type edit func(s *Simulation, valid *protocol.NewView) *protocol.NewView
	replaceClaims := func(change func(*Simulation, []protocol.Claim) []protocol.Claim) edit {
		return func(s *Simulation, valid *protocol.NewView) *protocol.NewView {
			return s.GetIdentity(2).NewNewView(valid.View, change(s, slices.Clone(valid.Claims)), valid.Anchor)
		}
	}
	cases := []struct {
		name         string
		edit         edit
		expectedView uint64
	}{
		{"unchanged", replaceClaims(func(_ *Simulation, claims []protocol.Claim) []protocol.Claim { return claims }), 2},
		{"short_of_a_quorum", replaceClaims(func(_ *Simulation, claims []protocol.Claim) []protocol.Claim { return claims[1:] }), 1},
		{"repeated_signer", replaceClaims(func(_ *Simulation, claims []protocol.Claim) []protocol.Claim {
			claims[0] = claims[1]
			return claims
		}), 1},
		{"forged_claim", replaceClaims(func(_ *Simulation, claims []protocol.Claim) []protocol.Claim {
			claims[0].Highest = protocol.BlockID{}
			return claims
		}), 1},
		{"claims_of_another_view", func(s *Simulation, valid *protocol.NewView) *protocol.NewView {
			return s.GetIdentity(2).NewNewView(valid.View+4, valid.Claims, valid.Anchor)
		}, 1},
		{"anchor_below_a_claim", func(s *Simulation, valid *protocol.NewView) *protocol.NewView {
			return s.GetIdentity(2).NewNewView(valid.View, valid.Claims, protocol.CertifiedBlock{})
		}, 1},
		{"uncertified_anchor", func(s *Simulation, valid *protocol.NewView) *protocol.NewView {
			block := s.Committee.NewChild(valid.Anchor.Block, protocol.BlockContent{View: 1})
			certificate := &protocol.Certificate{Phase: protocol.PhasePrepare, Block: block.ID(), Signatures: valid.Anchor.Certificate.Signatures}
			return s.GetIdentity(2).NewNewView(valid.View, valid.Claims, protocol.CertifiedBlock{Block: block, Certificate: certificate})
		}, 1},
		{"not_signed_by_the_leader", func(s *Simulation, valid *protocol.NewView) *protocol.NewView {
			return s.GetIdentity(1).NewNewView(valid.View, valid.Claims, valid.Anchor)
		}, 1},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(2)}, func(s *Simulation) {
				s.FreezeViewTimers(true)
				newViews := s.Drop(MatchKinds(protocol.KindNewView))
				s.Kill(1)
				s.Inject(2, 0, c.edit(s, waitForMessage[*protocol.NewView](s, baseTimeout, newViews)))
				s.RunFor(baseTimeout)
				requireEqual(s, "the installed view of replica 0", s.GetStatus(0).View, c.expectedView)
			})
		})
	}
}

func TestCommitCertificateOfALaterViewInstallsNothing(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		withheld := s.Drop(MatchKinds(protocol.KindNewView).SentTo(6))
		s.FreezeViewTimers(true)
		s.Kill(1)
		saved := s.SaveRequest(0, baseTimeout)
		s.RunFor(baseTimeout)
		requireEqual(s, "the last sequence of replica 6", s.GetStatus(6).LastExecuted, uint64(saved.Reply.Sequence))
		requireEqual(s, "the installed view of replica 6", s.GetStatus(6).View, 1)
		withheld.Remove()
		s.RequireRecovery(6)
	})
}

func TestViewChangeAndNewViewAreRepeatedAfterLoss(t *testing.T) {
	for _, kind := range []protocol.Kind{protocol.KindViewChange, protocol.KindNewView, protocol.KindProposal, protocol.KindVote, protocol.KindCertificate} {
		t.Run(kind.String(), func(t *testing.T) {
			runScript(t, Config{Size: 4}, func(s *Simulation) {
				s.FreezeViewTimers(true)
				lost := s.Drop(MatchKinds(kind))
				s.Kill(1)
				s.RunFor(baseTimeout)
				requireEqual(s, "the view of the last block", s.GetExecutedBlock(s.GetLastExecuted()).View, 1)
				lost.Remove()
				s.SaveRequest(0, ConvergenceTimeout)
				requireView(s, 2, 0, 2, 3)
			})
		})
	}
}

func TestOneNewViewCoversEveryMissedView(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Isolate(0)
		for s.GetView() < 13 {
			changeLeader(s, 1, 2, 3)
		}
		s.WaitForConvergence(time.Second, 1, 2, 3)
		s.FreezeViewTimers(true)
		view, newViews := s.GetView(), s.Record(MatchKinds(protocol.KindNewView).SentTo(0))
		s.Heal()
		s.WaitForConvergence(baseTimeout)
		requireView(s, uint64(view), s.ListReplicas()...)
		for _, envelope := range newViews.Matched {
			requireEqual(s, "the view of a NEW-VIEW sent to replica 0", envelope.Message.(*protocol.NewView).View, view)
		}
	})
}
