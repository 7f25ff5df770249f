package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

func TestRollingReplacementsKeepHistory(t *testing.T) {
	replaceEveryVoter(t, func(*Simulation) {})
}

func TestOutageEndsNoWaitForScarceHistory(t *testing.T) {
	t.Run("both holders restart", func(t *testing.T) {
		replaceEveryVoter(t, func(s *Simulation) {
			s.RunFor(5 * time.Second)
			s.Kill(2, 3)
			s.RunFor(5 * time.Second)
			s.Start(2, 3)
		})
	})
	t.Run("every link drops", func(t *testing.T) {
		replaceEveryVoter(t, func(s *Simulation) {
			s.RunFor(5 * time.Second)
			s.SetCuts(func(_, _ protocol.MemberID) bool { return true })
			s.RunFor(5 * time.Second)
			s.Heal()
		})
	})
}

func TestDeferredReplacementWaitsForAJoinerThatHasStopped(t *testing.T) {
	failJoinerDuringDeferral(t, func(s *Simulation, joiner protocol.MemberID) func() {
		s.Kill(joiner)
		return func() { s.Start(joiner) }
	})
}

func TestDeferredReplacementWaitsForAJoinerWithAHungDisk(t *testing.T) {
	const hungWriteTime, slowWriteTime = 10 * time.Second, 2 * time.Second
	failJoinerDuringDeferral(t, func(s *Simulation, joiner protocol.MemberID) func() {
		s.SetQueueLatency(joiner, environment.QueueLog, Latency{hungWriteTime, hungWriteTime})
		s.RunFor(hungWriteTime)
		return func() {
			s.SetQueueLatency(joiner, environment.QueueLog, Latency{slowWriteTime, slowWriteTime})
			s.WaitUntil("the joiner with a slow disk is promoted", 2*hungWriteTime, func() bool { return s.Committee.IsVoter(joiner) })
			s.SetQueueLatency(joiner, environment.QueueLog, Latency{time.Millisecond, time.Millisecond})
		}
	})
}

func TestLaggingVoterWaitsForAJoinerThatHasStopped(t *testing.T) {
	failJoinerDuringVoterLag(t, func(s *Simulation, joiner protocol.MemberID) func() {
		s.Kill(joiner)
		return func() { s.Start(joiner) }
	})
}

// This joiner still sends statuses, so only the expiry of its early approval prevents the promotion.
func TestLaggingVoterWaitsForAJoinerWithAHungDisk(t *testing.T) {
	const hungWriteTime = 20 * time.Second
	failJoinerDuringVoterLag(t, func(s *Simulation, joiner protocol.MemberID) func() {
		s.SetQueueLatency(joiner, environment.QueueLog, Latency{hungWriteTime, hungWriteTime})
		s.RunFor(3 * time.Second)
		return func() { s.SetQueueLatency(joiner, environment.QueueLog, Latency{time.Millisecond, time.Millisecond}) }
	})
}

// failJoinerDuringVoterLag requires that a replacement completes after removeFault, and not before it.
func failJoinerDuringVoterLag(t *testing.T, injectFault func(s *Simulation, joiner protocol.MemberID) (removeFault func())) {
	const laggingVoter, stoppedVoter, replacedVoter, joiner = 1, 2, 3, 4
	const executionTime = 5 * time.Second
	runScript(t, Config{Size: 4, SpareCount: 1, HasOperators: true}, func(s *Simulation) {
		droppedApprovals := dropJoinerApprovals(s, replacedVoter, joiner)
		s.Kill(laggingVoter, stoppedVoter)

		// The restarted voter receives the approval before it has executed the vote.
		s.SetQueueLatency(laggingVoter, environment.QueueExecute, Latency{executionTime, executionTime})
		s.Start(laggingVoter)
		droppedApprovals.Remove()
		waitForMessage[*protocol.ChangeApproval](s, time.Second, s.Record(MatchKinds(protocol.KindChangeApproval).SentBy(joiner).SentTo(laggingVoter)))
		s.RunFor(time.Second)
		removeFault := injectFault(s, joiner)
		s.SetQueueLatency(laggingVoter, environment.QueueExecute, Latency{})
		s.RunFor(3 * executionTime)
		requireEqual(s, "whether the stopped joiner is a voter", s.Committee.IsVoter(joiner), false)

		removeFault()
		s.WaitUntil("the joiner is promoted", 10*time.Second, func() bool { return s.Committee.IsVoter(joiner) })
	})
}

func TestPausedVoterWaitsForAJoinerThatHasStopped(t *testing.T) {
	const pausedVoter, stoppedVoter, replacedVoter, joiner = 1, 2, 3, 4
	runScript(t, Config{Size: 4, SpareCount: 1, HasOperators: true}, func(s *Simulation) {
		droppedApprovals := dropJoinerApprovals(s, replacedVoter, joiner)
		s.Kill(stoppedVoter)
		s.RunFor(time.Second)
		s.Pause(pausedVoter)
		droppedApprovals.Remove()
		s.RunFor(time.Second)
		s.Kill(joiner)
		s.RunFor(2 * time.Second)
		s.Resume(pausedVoter)
		s.RunFor(5 * time.Second)
		requireEqual(s, "whether the stopped joiner is a voter", s.Committee.IsVoter(joiner), false)
		s.SaveRequest(0, time.Second)

		// A round trip above the voters' network timeout must not prevent the promotion.
		s.SetRoute(Route{ExtraDelay: 400 * time.Millisecond}, joiner)
		s.Start(joiner)
		s.WaitUntil("the joiner is promoted", 10*time.Second, func() bool { return s.Committee.IsVoter(joiner) })
	})
}

func TestJoinerThatStopsAfterAllApprovalsCountsAsOneFault(t *testing.T) {
	const stoppedVoter, replacedVoter, joiner = 2, 3, 4
	runScript(t, Config{Size: 4, SpareCount: 1, HasOperators: true}, func(s *Simulation) {
		droppedApprovals := dropJoinerApprovals(s, replacedVoter, joiner)
		s.Kill(stoppedVoter)
		s.RunFor(time.Second)
		heldApprovals := s.Hold(MatchKinds(protocol.KindChangeApproval).SentBy(s.ListReplicas()...))
		droppedApprovals.Remove()
		s.RunFor(time.Second)
		s.Kill(joiner)
		heldApprovals.Remove()
		s.WaitUntil("the joiner is promoted", 10*time.Second, func() bool { return s.Committee.IsVoter(joiner) })

		s.Start(stoppedVoter)
		s.SaveRequest(0, 10*time.Second)
	})
}

// dropJoinerApprovals votes to replace member with joiner, and returns the filter once it has dropped an approval of joiner.
func dropJoinerApprovals(s *Simulation, member, joiner protocol.MemberID) *Filter {
	s.SaveRequest(0, time.Second)
	filter := s.Drop(MatchKinds(protocol.KindChangeApproval).SentBy(joiner))
	voteForReplacement(s, member)
	s.WaitUntil("the joiner approves", 10*time.Second, func() bool { return len(filter.Matched) > 0 })
	return filter
}

func hasBackfilled(s *Simulation, member protocol.MemberID) bool {
	return slices.Contains(listHolders(s, 1), member) && s.GetStatus(member).HistoryComplete
}

// failJoinerDuringDeferral requires that a replacement completes after removeFault, and not before it.
func failJoinerDuringDeferral(t *testing.T, injectFault func(s *Simulation, joiner protocol.MemberID) (removeFault func())) {
	const joiner = 6
	replaceEveryVoter(t, func(s *Simulation) {
		// The joiner approves first, while the two newest voters still defer.
		droppedRequests := s.Drop(MatchKinds(protocol.KindHistoryRequest).SentBy(4, 5))
		s.WaitUntil("the joiner's backfill ends", 10*time.Minute, func() bool { return hasBackfilled(s, joiner) })
		s.RunFor(5 * time.Second)
		requireEqual(s, "whether the replacement is deferred", s.Committee.IsActive(joiner) && !s.Committee.IsVoter(joiner), true)
		removeFault := injectFault(s, joiner)
		droppedRequests.Remove()
		s.WaitUntil("the backfill ends", 10*time.Minute, func() bool { return hasBackfilled(s, 4) || hasBackfilled(s, 5) })
		s.RunFor(5 * time.Second)
		requireEqual(s, "whether the faulty joiner is a voter", s.Committee.IsVoter(joiner), false)
		removeFault()
	})
}

// replaceEveryVoter calls injectFault after the vote on the third replacement, which waits for a backfill.
func replaceEveryVoter(t *testing.T, injectFault func(*Simulation)) {
	config := Config{
		Size: 4, SpareCount: 4, HasOperators: true, AdjustTuning: func(tuning *environment.Tuning) { tuning.BackfillBytesPerSecond = 20 << 10 },
	}
	runScript(t, config, func(s *Simulation) {
		first := s.SaveRequest(0, time.Second).Reply.Sequence
		s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 4, PaddingSize: 4000})
		s.RunFor(3 * time.Second)
		s.StopLoad()
		// A joiner that replayed from genesis would have nothing to backfill.
		s.Drop(Match{Predicate: func(envelope Envelope) bool {
			request, isRequest := envelope.Message.(*protocol.BatchRequest)
			return isRequest && request.Locations[0].Sequence <= first
		}})
		// Until two have left, a quorum holds the history, and no replacement waits for a backfill.
		for member, timeout := range []time.Duration{10 * time.Second, 10 * time.Second, 10 * time.Minute, 10 * time.Minute} {
			voteForReplacement(s, protocol.MemberID(member))
			if member == 2 {
				injectFault(s)
			}
			s.WaitUntil("the member is replaced", timeout, func() bool { return !s.Committee.IsVoter(protocol.MemberID(member)) })
			s.RunFor(time.Second)
			requireEqual(s, "whether f+1 voters hold the first block", len(listHolders(s, first)) >= s.Committee.WeakQuorum(), true)
		}
	})
}

// voteForReplacement sends each running replica's vote to replace member with a new one.
func voteForReplacement(s *Simulation, member protocol.MemberID) {
	joiner := s.Committee.MemberCount()
	change := &governance.Change{
		Kind: governance.KindReplace, Member: member, ClientKeys: []signing.PublicKey{signing.PublicKey(newPlainKey(operatorKeyTag, joiner))},
		Entry: protocol.Member{
			Name: fmt.Sprint("joiner ", joiner), PeerAddress: fmt.Sprint("peer:", joiner), ClientAddress: fmt.Sprint("client:", joiner),
			ReplicaKey: signing.PublicKey(newPlainKey(replicaKeyTag, joiner)),
		},
	}
	for _, voter := range s.ListReplicas() {
		s.sendAction(voter, governance.Action{Change: change, Lifetime: time.Hour})
	}
}
