package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// requireTimeoutOutgrowsSlowBlocks makes each block with a batch take more than two base timeouts if its
// leader is correct. The first block of every view is empty and commits at once.
func requireTimeoutOutgrowsSlowBlocks(s *Simulation) {
	s.Delay(MatchKinds(protocol.KindInventory), baseTimeout/10)
	s.Delay(Match{From: s.ListCorrectReplicas(), Predicate: func(envelope Envelope) bool {
		proposal, isProposal := envelope.Message.(*protocol.Proposal)
		return isProposal && len(proposal.Block.Batches) > 0
	}}, baseTimeout*11/5)
	last := s.GetLastExecuted()
	saved := s.SaveRequest(0, 40*baseTimeout)
	if countMarks(s, "timeout_doubled") == 0 || saved.Reply.Sequence <= last+2 {
		s.Failf("%d doublings and %d blocks preceded the request, expected at least 1 and 2",
			countMarks(s, "timeout_doubled"), saved.Reply.Sequence-last-1)
	}
}

func awaitAcknowledgments(tuning *environment.Tuning) { tuning.ProposeEagerly = false }

func TestTimeoutGrowsAlthoughEveryViewCommitsAnEmptyBlock(t *testing.T) {
	runScript(t, Config{Size: 4, RetryTimeout: time.Minute, AdjustTuning: awaitAcknowledgments}, requireTimeoutOutgrowsSlowBlocks)
}

func TestTimeoutGrowsAlthoughByzantineLeadersCommitTheirOwnBatches(t *testing.T) {
	// No f+1 consecutive leaders are correct.
	byzantineReplicas := replicas{2, 5, 8}
	config := Config{Size: 10, Byzantine: listScriptedByzantine(byzantineReplicas...), RetryTimeout: time.Minute, AdjustTuning: awaitAcknowledgments}
	runScript(t, config, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(byzantineReplicas...))
		for _, byzantineReplica := range byzantineReplicas {
			streamEmptyBatches(s, byzantineReplica, baseTimeout/2)
		}
		requireTimeoutOutgrowsSlowBlocks(s)
	})
}

func TestHandoversAfterAFullRestartDoNotGrowTheTimeout(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		s.Crash(s.ListReplicas()...)
		// Replicas 1 and 2 stay unable to vote, and every other leader restarts as soon as its view begins.
		s.Drop(MatchKinds(protocol.KindProbeResponse).SentTo(1, 2))
		s.Start(s.ListReplicas()...)
		voters := s.ListReplicas(1, 2)
		waitForView(s, baseTimeout, 3, voters...)
		for s.GetView() < 20 {
			changeLeader(s, voters...)
		}
		s.SaveRequest(0, baseTimeout)
		requireEqual(s, "the number of doublings", countMarks(s, "timeout_doubled"), 0)
	})
}

// requireByzantineReplicasCannotBuildOnIsolation isolates replica, heals, and has every Byzantine replica suspect a distant view.
func requireByzantineReplicasCannotBuildOnIsolation(s *Simulation, replica protocol.MemberID, view uint64, byzantineReplicas replicas) {
	s.Isolate(replica)
	s.RunFor(3 * baseTimeout)
	s.Heal()
	broadcastSuspect(s, 1000, byzantineReplicas...)
	s.RunFor(2 * baseTimeout)
	requireView(s, view, s.ListCorrectReplicas()...)
}

func TestTenByzantineReplicasCannotReplaceALeaderWithAReturningFollower(t *testing.T) {
	byzantineReplicas := listRange(21, 10)
	runScript(t, Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...)}, func(s *Simulation) {
		requireByzantineReplicasCannotBuildOnIsolation(s, 20, 1, byzantineReplicas)
	})
}

func TestReplicaIsolatedDuringAViewChangeSkipsNoCandidate(t *testing.T) {
	byzantineReplicas := listRange(21, 10)
	runScript(t, Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...)}, func(s *Simulation) {
		claims := s.Record(MatchKinds(protocol.KindViewChange).SentBy(20))
		withheld := s.Drop(MatchKinds(protocol.KindNewView).SentTo(20))
		s.Kill(1)
		waitForMessage[*protocol.ViewChange](s, baseTimeout, claims)
		withheld.Remove()
		requireByzantineReplicasCannotBuildOnIsolation(s, 20, 2, byzantineReplicas)
	})
}

func TestOneSuspectSkipsAtMostTheFaultLimit(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		// Every peer refuses connections while replica 0 still counts a quorum as heard.
		suspects := s.Record(MatchKinds(protocol.KindSuspect).SentBy(0))
		injectTimeoutCertificate(s, 1, 0)
		s.Kill(s.ListReplicas(0)...)
		s.RunFor(4 * baseTimeout)
		waitForMessage[*protocol.Suspect](s, 0, suspects)
		if actual, limit := s.messages.suspected[0], protocol.View(1+s.Committee.MaxFaulty()); actual > limit {
			s.Failf("replica 0 suspects view %d, expected at most %d", actual, limit)
		}
	})
}

func TestCutThatSilencesTheLeaderFirstCausesNoSuspect(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		// The leader's silence exceeds a timeout while the other peers were heard within half of one.
		s.CutOneWay(replicas{1}, replicas{3})
		s.RunFor(baseTimeout * 7 / 10)
		s.Isolate(3)
		s.RequireStableLeaders(2 * baseTimeout)
		s.Heal()
		s.RequireStableLeaders(2 * baseTimeout)
	})
}
