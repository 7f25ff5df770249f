package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestApprovalsOfPendingChangesAreResentAtABoundedRate(t *testing.T) {
	const size, announcementCount, intervalCount, maxPerStatus = 7, 8, 10, 4
	runSchedule(t, Config{Size: size, HasOperators: true}, func(s *Simulation) {
		approvals := s.Drop(MatchKinds(protocol.KindChangeApproval))
		for range announcementCount {
			for _, member := range s.ListReplicas() {
				requireEqual(s, "the refusal of an announcement", s.AnnounceAddress(member, member), nil)
			}
			s.RunFor(100 * time.Millisecond)
		}
		s.RunFor(baseTimeout)
		approvals.Matched = nil
		s.RunFor(intervalCount * s.Committee.StatusInterval)
		if actual, limit := len(approvals.Matched), intervalCount*maxPerStatus*size*(size-1); actual > limit {
			s.Failf("%d approvals were resent, expected at most %d", actual, limit)
		}
		approvals.Remove()
		s.WaitUntil("a change is enacted", 4*baseTimeout, func() bool { return s.Committee.Epoch > 0 })
	})
}

func TestKeyRotationIsEnactedWhileEveryCommitIsLate(t *testing.T) {
	config := newNearByzantineConfig()
	config.HasOperators = true
	runSchedule(t, config, func(s *Simulation) {
		s.Delay(MatchKinds(protocol.KindVote).SentBy(6), 300*time.Millisecond)
		startNearByzantineReplicas(s)
		s.FreezeViewTimers(true)
		repeatEvery(s, 20*time.Millisecond, func() { s.Submit(1, 1) })
		s.RunFor(2 * baseTimeout)
		requireEqual(s, "the refusal of the rotation", s.RotateOwnKeys(0, 0), nil)
		s.WaitUntil("the rotation is enacted", 30*time.Second, func() bool { return s.Committee.Epoch > 0 })
	})
}
