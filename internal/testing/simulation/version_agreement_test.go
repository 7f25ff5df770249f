package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// runFromVersion calls script before any replica has received a message.
func runFromVersion(t *testing.T, version protocol.Version, script func(*Simulation)) {
	_, err := Run(Config{Size: 4, Version: version}, script)
	require.NoError(t, err)
}

func waitForVersion(s *Simulation, expected protocol.Version, members ...protocol.MemberID) {
	s.WaitUntil(fmt.Sprintf("replicas %v have protocol version %d", members, expected), ConvergenceTimeout, func() bool {
		return !slices.ContainsFunc(members, func(member protocol.MemberID) bool { return s.GetStatus(member).ProtocolVersion != int(expected) })
	})
}

// Only replica 0 has a status of every voter.
func TestQuorumLeavesVersion1InAnyOrderOfStarts(t *testing.T) {
	runFromVersion(t, protocol.Version1, func(s *Simulation) {
		s.Partition(replicas{0, 3}, replicas{1}, replicas{2})
		s.RunFor(3 * time.Second)
		s.Kill(3)
		s.Heal()
		waitForVersion(s, protocol.Version4, 0, 1, 2)
		s.SaveRequest(0, ConvergenceTimeout)
		s.Start(3)
		waitForVersion(s, protocol.MaxVersion, 0, 1, 2, 3)
	})
}

// Replica 3 approves nothing. Only replica 0 has its status, and so prefers a higher version than replicas 1 and 2.
func TestQuorumAgreesOnAVersionDespiteDifferentStatusesOfAVoter(t *testing.T) {
	runFromVersion(t, protocol.Version2, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindChangeApproval).SentBy(3))
		s.Drop(MatchKinds(protocol.KindStatus).SentBy(3).SentTo(1, 2))
		s.RunFor(3 * time.Second)
		waitForVersion(s, protocol.Version4, 0, 1, 2)
		s.RemoveFilters()
		waitForVersion(s, protocol.MaxVersion, 0, 1, 2, 3)
	})
}

func TestRejoinerReplaysBlocksAcrossAVersionChange(t *testing.T) {
	for version := protocol.Version2; version < protocol.MaxVersion; version++ {
		runFromVersion(t, version, func(s *Simulation) {
			approvals := s.Drop(MatchKinds(protocol.KindChangeApproval))
			s.Drop(MatchKinds(protocol.KindManifestResponse, protocol.KindChunkResponse).SentTo(3))
			s.EnterFirstView()
			s.SaveRequest(0, ConvergenceTimeout)
			// The others still receive the statuses in which replica 3 offers the new version.
			cut := s.Drop(Match{}.SentTo(3))
			s.SaveRequest(0, ConvergenceTimeout)
			approvals.Remove()
			waitForVersion(s, protocol.MaxVersion, 0, 1, 2)
			s.SaveRequest(0, ConvergenceTimeout)
			requireEqual(s, "the rejoiner's protocol version", s.GetStatus(3).ProtocolVersion, int(version))
			cut.Remove()
			s.WaitForRejoin(ConvergenceTimeout, 3)
			s.ProveVoting(3)
			requireEqual(s, "the number of transfers", s.GetResult().TransferCount, 0)
		})
	}
}
