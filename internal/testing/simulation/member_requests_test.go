package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestOwnChangesOfAMemberTakeEffectWithoutAVote(t *testing.T) {
	const member = 3
	runSchedule(t, Config{Size: 4, HasOperators: true}, func(s *Simulation) {
		original := s.Committee.Members[member]
		requireEqual(s, "the error of the announcement", s.AnnounceAddress(member, member), nil)
		s.WaitUntil("the address changes", time.Minute, func() bool { return s.Committee.Members[member].PeerAddress != original.PeerAddress })
		s.RunFor(time.Second)
		requireEqual(s, "the error of the rotation", s.RotateOwnKeys(member, member), nil)
		s.WaitUntil("the key changes", time.Hour, func() bool { return s.Committee.Members[member].ReplicaKey != original.ReplicaKey })
	})
}

func TestNoOpsAreOrderedAndExecuteNothing(t *testing.T) {
	const member, count = 3, 2
	runSchedule(t, Config{Size: 4, HasOperators: true}, func(s *Simulation) {
		getOrderedSize := func() uint64 { return s.GetExecutedBlock(s.GetLastExecuted()).TotalBytes }
		instructionCount, orderedSize := s.GetStatus(0).ExecutedInstructions, getOrderedSize()
		admittedCount, err := s.SubmitNoOps(member, member, count)
		requireEqual(s, "the error", err, nil)
		requireEqual(s, "the number of admitted requests", admittedCount, count)
		s.WaitUntil("the requests are ordered", time.Second, func() bool { return getOrderedSize() > orderedSize+count*protocol.MaxRequestInstructions })
		s.WaitForConvergence(time.Second)
		requireEqual(s, "the number of executed instructions", s.GetStatus(0).ExecutedInstructions, instructionCount)
	})
}
