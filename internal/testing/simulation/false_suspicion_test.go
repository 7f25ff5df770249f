package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestOriginThatRenewsItsIncarnationAtTheLeaderDoesNotHaveItReplaced(t *testing.T) {
	const leader, origin = 1, 3
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(origin)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindInventory, protocol.KindLaneResponse).SentBy(origin))
		incarnation := uint64(1 << 20)
		newFirstBatch := func() *protocol.Batch {
			incarnation++
			return s.GetIdentity(origin).NewBatch(protocol.Position{Incarnation: incarnation, Number: 1}, nil)
		}
		hidden := newFirstBatch()
		acknowledgment := &protocol.Inventory{Runs: []protocol.HeldRun{{First: hidden.LanePosition, DigestPrefixes: []uint32{hidden.GetDigestPrefix()}}}}
		repeatEvery(s, 20*time.Millisecond, func() {
			s.Inject(origin, leader, &protocol.LaneResponse{Batches: []*protocol.Batch{newFirstBatch()}})
			for _, follower := range s.ListReplicas(leader, origin) {
				s.Inject(origin, follower, hidden)
				s.Inject(origin, follower, acknowledgment)
			}
		})
		s.StartLoad(lightLoad)
		s.RequireStableLeaders(20 * baseTimeout)
		s.SaveRequest(0, baseTimeout)
	})
}

func TestSuspectsFromDifferentTimesDoNotEndAView(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		for _, follower := range s.ListReplicas(1) {
			triggerSuspect(s, follower)
			s.RunFor(3 * baseTimeout)
			requireView(s, 1, s.ListReplicas()...)
		}
		s.Pause(1)
		waitForView(s, 2*baseTimeout, 2, s.ListReplicas(1)...)
	})
}

func TestSuspectExpiresAlthoughByzantineVotersRepeatTheirs(t *testing.T) {
	const follower = 3
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
		repeatEvery(s, s.Committee.StatusInterval, func() {
			for _, sender := range (replicas{5, 6}) {
				s.Inject(sender, follower, s.GetIdentity(sender).NewSuspect(1))
			}
		})
		triggerSuspect(s, follower)
		s.RunFor(3 * baseTimeout)
		repeated := s.Record(MatchKinds(protocol.KindSuspect).SentBy(follower))
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of repeated SUSPECTs", len(repeated.Matched), 0)
	})
}

func TestFollowerReturnsFromRefusedConnectionsWithoutASuspect(t *testing.T) {
	const leader, follower = 1, 3
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.StartLoad(lightLoad)
		s.RunFor(baseTimeout)
		s.Isolate(follower)
		s.RunFor(5 * time.Millisecond)
		for _, peer := range (replicas{leader, 0, 2}) {
			s.GetNode(follower).HandlePeerDown(peer)
		}
		s.RunFor(2 * baseTimeout)
		suspects, fromLeader := s.Record(MatchKinds(protocol.KindSuspect)), s.Drop(Match{}.SentBy(leader).SentTo(follower))
		s.Heal()
		s.WaitUntil("the follower reaches a quorum", baseTimeout, func() bool { return s.GetStatus(follower).IsQuorumReachable })
		s.After(50*time.Millisecond, fromLeader.Remove)
		s.RunFor(2 * baseTimeout)
		requireEqual(s, "the number of SUSPECTs after the return", len(suspects.Matched), 0)
	})
}

func TestLongestStatusIntervalKeepsTheQuorumAndDetectsASilentLeader(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		next := s.NewSuccessor()
		next.StatusInterval = next.BaseTimeout / 2
		s.RequestChange(next)
		s.WaitForChange(20 * baseTimeout)
		s.RunFor(4 * baseTimeout)
		view, leader, suspects := s.GetView(), s.GetLeader(), s.Record(MatchKinds(protocol.KindSuspect))
		followers := s.ListReplicas(leader)
		// Followers hold each batch for a tick before the leader has a reason to send anything.
		delay := s.Delay(MatchKinds(protocol.KindBatch).SentTo(leader), next.TickInterval())
		for step := range 1000 {
			if s.RunFor(23 * time.Millisecond); step%25 == 0 {
				s.Submit(0, followers[0])
			}
			requireEqual(s, "the refusal reason", s.GetStatus(followers[0]).RefusalReason, "")
		}
		requireEqual(s, "the number of SUSPECTs", len(suspects.Matched), 0)
		delay.Remove()
		s.Pause(leader)
		waitForView(s, 3*baseTimeout, uint64(view)+1, followers...)
	})
}

func TestMisplacedLeaderThatLearnsOfTheQuorumFirstCausesOneViewChange(t *testing.T) {
	runSchedule(t, Config{Size: 10}, func(s *Simulation) {
		match := MatchKinds(protocol.KindStatus).SentTo(s.ListReplicas(1)...)
		match.Predicate = func(envelope Envelope) bool { return envelope.Message.(*protocol.Status).MisplacedView > 0 }
		hidden := s.addFilter(match, func(envelope Envelope, _ func()) bool {
			status := *envelope.Message.(*protocol.Status)
			status.MisplacedView = 0
			s.Inject(envelope.From, envelope.To, &status)
			return true
		})
		central := replicas{6, 7, 8, 9}
		applySiteDelays(s, []replicas{{1, 2}, {0, 3, 4, 5}, central}, [][]time.Duration{{0, 100, 80}, {100, 20, 12}, {80, 12, 0}})
		waitForMessage[*protocol.Status](s, 20*time.Second, hidden)
		s.After(4*baseTimeout, hidden.Remove)
		s.WaitUntil("a central replica leads", 20*time.Second, func() bool { return slices.Contains(central, s.GetLeader()) })
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of view changes", s.GetResult().ViewChangeCount, 1)
	})
}
