package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// stallVoter makes the syncs of voter so slow that its status says that it does not vote.
func stallVoter(s *Simulation, voter protocol.MemberID) {
	const syncTime = 1100 * time.Millisecond
	s.SetQueueLatency(voter, environment.QueueLog, Latency{syncTime, syncTime})
	s.RunFor(3 * syncTime)
	requireEqual(s, "whether the slow voter claims to vote", s.GetStatus(voter).Voting, false)
}

func TestLeaderWithAHungDiskIsReplacedBesideAStalledVoter(t *testing.T) {
	for name, hung := range map[string]protocol.MemberID{"current leader": 1, "next leader": 2} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{Size: 4}, func(s *Simulation) {
				stallVoter(s, 0)
				s.SetQueueLatency(hung, environment.QueueLog, Latency{time.Hour, time.Hour})
				if s.RunFor(4 * time.Second); hung != 1 {
					s.Kill(1)
					s.Start(1)
				}
				waitForView(s, 15*time.Second, uint64(hung)+1, 3)
				s.SaveRequest(3, 15*time.Second)
			})
		})
	}
}

// muteWithClaim makes replica 1 send only statuses with claim, and a SUSPECT of every other leader.
func muteWithClaim(s *Simulation, claim protocol.Status) {
	s.Drop(MatchKinds(protocol.KindProposal, protocol.KindVote, protocol.KindSuspect, protocol.KindViewChange, protocol.KindClockReading).SentBy(1))
	s.addFilter(MatchKinds(protocol.KindStatus).SentBy(1), func(envelope Envelope, _ func()) bool {
		status := *envelope.Message.(*protocol.Status)
		status.Voting, status.WriteDelay = claim.Voting, claim.WriteDelay
		s.Inject(envelope.From, envelope.To, &status)
		if s.Committee.Leader(status.EnteredView) != 1 {
			s.Inject(1, envelope.To, s.GetIdentity(1).NewSuspect(status.EnteredView))
		}
		return true
	})
}

func TestMuteLeaderIsReplacedBesideAStalledVoterWhateverItClaims(t *testing.T) {
	for name, claim := range map[string]protocol.Status{
		"not voting": {}, "voting with a fast disk": {Voting: true}, "a hung disk": {WriteDelay: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
				muteWithClaim(s, claim)
				stallVoter(s, 0)
				request := s.SaveRequest(3, 2*time.Minute)
				t.Logf("the request waited for %v, until view %d", request.SavedAt-request.SubmittedAt, s.GetView())
				for range 10 {
					s.SaveRequest(3, time.Minute)
				}
				t.Logf("ten more were saved at %v, in view %d", s.Now(), s.GetView())
			})
		})
	}
}

func TestViewStabilizesBesideAHiddenVoterWhoseWriteDelayDecays(t *testing.T) {
	for _, syncTime := range []time.Duration{650 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(syncTime.String(), func(t *testing.T) {
			runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
				muteWithClaim(s, protocol.Status{Voting: true})
				s.SetQueueLatency(0, environment.QueueLog, Latency{syncTime * 3 / 4, syncTime})
				s.RunFor(3 * syncTime)
				for range 10 {
					s.SaveRequest(3, 30*time.Second)
				}
				if view := s.GetView(); view > 40 {
					s.Failf("the view is %d, expected at most 40", view)
				}
			})
		})
	}
}

func TestViewStabilizesBesideAHiddenVoterWithSyncsOfSeveralSeconds(t *testing.T) {
	for _, syncTime := range []time.Duration{2600 * time.Millisecond, peers.MaxWriteDelay} {
		t.Run(syncTime.String(), func(t *testing.T) {
			runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
				muteWithClaim(s, protocol.Status{Voting: true})
				s.SetQueueLatency(0, environment.QueueLog, Latency{syncTime * 3 / 4, syncTime})
				s.RunFor(3 * syncTime)
				end := s.Now() + 5*time.Minute
				for s.SaveRequest(3, time.Minute); s.Now() < end; {
					s.SaveRequest(3, 6*syncTime)
				}
				if view := s.GetStatus(3).View; view > 40 {
					s.Failf("the view is %d, expected at most 40", view)
				}
			})
		})
	}
}

// The Byzantine voters send no vote. One after the other, they begin to claim that they vote.
func TestViewStabilizesBesideAHiddenVoterDespiteFeignedRecoveries(t *testing.T) {
	const maxFaulty, doublingCount, origin, syncTime = 4, 3, 12, 200 * time.Millisecond
	const maxView = 1 + (doublingCount+maxFaulty+1)*(maxFaulty+1)
	byzantineReplicas := listRange(1, maxFaulty)
	runSchedule(t, Config{Size: 3*maxFaulty + 1, Byzantine: listScriptedByzantine(byzantineReplicas...), RetryTimeout: time.Hour}, func(s *Simulation) {
		var lastRecovered protocol.MemberID
		s.Drop(MatchKinds(protocol.KindProposal, protocol.KindVote, protocol.KindSuspect, protocol.KindViewChange, protocol.KindClockReading).SentBy(byzantineReplicas...))
		s.addFilter(MatchKinds(protocol.KindStatus).SentBy(byzantineReplicas...), func(envelope Envelope, _ func()) bool {
			status := *envelope.Message.(*protocol.Status)
			status.Voting, status.WriteDelay = envelope.From <= lastRecovered, 0
			s.Inject(envelope.From, envelope.To, &status)
			return true
		})
		s.SetQueueLatency(0, environment.QueueLog, Latency{syncTime, syncTime})
		repeatEvery(s, 300*time.Millisecond, func() { s.Submit(0, origin) })
		for ; lastRecovered <= maxFaulty; lastRecovered++ {
			s.RunFor(40 * time.Second)
		}
		view := s.GetView()
		s.RunFor(20 * time.Second)
		requireEqual(s, "the view after the last recovery", s.GetView(), view)
		t.Logf("the first stable view is %d", view)
		if view > maxView {
			t.Errorf("the first stable view is %d, expected at most %d", view, maxView)
		}
	})
}

// The Byzantine voter sends its claim only to followers, so they hold a quorum of claims before the leader does.
func TestViewStabilizesBesideAHiddenVoterDespiteClaimsThatBypassTheLeader(t *testing.T) {
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		muteWithClaim(s, protocol.Status{Voting: true})
		repeatEvery(s, s.Committee.StatusInterval, func() {
			view := protocol.View(s.GetStatus(3).EnteredView)
			for _, follower := range s.ListReplicas(1, s.Committee.Leader(view)) {
				s.Inject(1, follower, s.GetIdentity(1).NewViewChange(view, protocol.CertifiedBlock{}))
			}
		})
		s.SetQueueLatency(0, environment.QueueLog, Latency{2 * time.Second, 2 * time.Second})
		s.RunFor(6 * time.Second)
		s.SaveRequest(3, time.Minute)
		for range 10 {
			s.SaveRequest(3, 30*time.Second)
		}
		requireEqual(s, "whether the view is at most 40", s.GetView() <= 40, true)
		requireEqual(s, "whether a draft started a view", countMarks(s, "view_started_from_draft") > 0, true)
	})
}
