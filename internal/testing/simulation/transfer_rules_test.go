package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

var (
	blockResponses    = MatchKinds(protocol.KindHeaderResponse, protocol.KindBatchResponse)
	snapshotResponses = MatchKinds(protocol.KindManifestResponse, protocol.KindChunkResponse)
)

// leaveBehind isolates members while the other replicas save count requests, then heals.
func leaveBehind(s *Simulation, count int, members ...protocol.MemberID) {
	s.Isolate(members...)
	saveRequests(s, s.GetLeader(), count)
	s.Heal()
}

func waitForSnapshots(s *Simulation, timeout time.Duration, count int) {
	s.WaitUntil("the snapshots are installed", timeout, func() bool { return countMarks(s, "snapshot_installed") >= count })
}

// restoreFromSnapshot withholds blocks from replica, so that replay cannot win, until it installs a snapshot.
func restoreFromSnapshot(s *Simulation, replica protocol.MemberID, timeout time.Duration) {
	blocks := s.Drop(blockResponses.SentTo(replica))
	waitForSnapshots(s, timeout, 1)
	blocks.Remove()
}

func TestCheckpointIsCertifiedWithoutAQuorum(t *testing.T) {
	runScript(t, Config{Size: 4, CheckpointBlocks: 4, Byzantine: listScriptedByzantine(2)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentBy(2))
		leaveBehind(s, 20, 3)
		restoreFromSnapshot(s, 3, baseTimeout)
		s.RequireRecovery(3)
	})
}

func TestCheckpointOfByzantineReplicasAloneStartsNoTransfer(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
		certificate := &protocol.CheckpointCertificate{Checkpoint: protocol.Checkpoint{Sequence: 1 << 40}}
		for _, byzantineReplica := range (replicas{5, 6}) {
			vote := s.GetIdentity(byzantineReplica).NewCheckpointVote(certificate.Checkpoint)
			certificate.Signatures = append(certificate.Signatures, vote.ReplicaSignature)
			s.Inject(byzantineReplica, 0, vote)
		}
		s.Inject(5, 2, certificate)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of transfers", s.GetStatus(0).StateTransfers+s.GetStatus(2).StateTransfers, 0)
	})
}

func TestReplicasThatSkippedARequestAnswerItsRetry(t *testing.T) {
	config := Config{Size: 4, CheckpointBlocks: 4, RetryTimeout: 2 * time.Second, Byzantine: listByzantine([]string{"false-replies"}, 3)}
	runScript(t, config, func(s *Simulation) {
		s.WaitUntil("the session of client 1 is open", baseTimeout, s.Submit(1, 1).IsSaved)
		// Replica 0 votes but learns of no commit, and replica 2 is away, so only leader 1 replies.
		s.FreezeViewTimers(true)
		s.Isolate(2)
		s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate).SentTo(0, 2))
		checkpoints := s.Drop(MatchKinds(protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(0))
		expected := s.GetLastExecuted() + 1
		submission := s.Submit(0, 1)
		for range 12 {
			s.RunFor(20 * time.Millisecond)
			s.Submit(1, 1)
		}
		s.RunFor(baseTimeout / 5)
		checkpoints.Remove()
		s.Heal()
		waitForSnapshots(s, baseTimeout, 2)
		s.RemoveFilters()
		s.WaitForConvergence(baseTimeout)
		requireEqual(s, "whether the request is saved before its retry", submission.IsSaved(), false)
		s.WaitUntil("the request is saved", ConvergenceTimeout, submission.IsSaved)
		requireEqual(s, "the sequence in the reply", submission.Reply.Sequence, expected)
	})
}

func TestSlowTransferCompletesWhileCheckpointsAdvance(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{baseTimeout * 4 / 5, 3 * baseTimeout} {
		t.Run(delay.String(), func(t *testing.T) {
			runScript(t, Config{Size: 4, CheckpointBlocks: 4}, func(s *Simulation) {
				s.StartLoad(lightLoad)
				leaveBehind(s, 20, 3)
				s.Delay(snapshotResponses.SentTo(3), delay)
				restoreFromSnapshot(s, 3, ConvergenceTimeout)
				s.RemoveFilters()
				s.RequireRecovery(3)
			})
		})
	}
}

func TestReplayAcceptsResponsesSlowerThanTheTimeout(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		leaveBehind(s, 5, 3)
		s.Delay(blockResponses.SentTo(3), 4*baseTimeout)
		s.RequireRecovery(3)
	})
}

func TestByzantineReplicaCannotHoldARejoinerOnAnOldSnapshot(t *testing.T) {
	const byzantineReplica, rejoiner = 2, 3
	config := Config{Size: 4, CheckpointBlocks: 8, ClientCount: defaultChunkCount, Byzantine: listScriptedByzantine(byzantineReplica)}
	runScript(t, config, func(s *Simulation) {
		s.Isolate(rejoiner)
		s.StartLoad(lightLoad)
		s.RunFor(baseTimeout)
		// A pin makes the Byzantine replica keep a certified snapshot that the correct replicas go on to drop.
		old := s.GetNode(byzantineReplica).GetCheckpointCertificate()
		s.Inject(0, byzantineReplica, &protocol.ManifestRequest{Root: old.Checkpoint.Root})
		s.RunFor(baseTimeout)

		newer := s.Hold(MatchKinds(protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(rejoiner))
		// One chunk in each four fifths of a timeout is often enough to keep replay from competing.
		s.addFilter(MatchKinds(protocol.KindChunkResponse).SentBy(byzantineReplica), func(envelope Envelope, _ func()) bool {
			response := *envelope.Message.(*protocol.ChunkResponse)
			response.Chunks = response.Chunks[:min(len(response.Chunks), 1)]
			s.After(baseTimeout*4/5, func() { s.Inject(byzantineReplica, rejoiner, &response) })
			return true
		})
		blocks := s.Hold(blockResponses.SentTo(rejoiner))
		s.OnNext(MatchKinds(protocol.KindManifestRequest).SentBy(rejoiner), func(Envelope) {
			newer.Remove()
			blocks.Remove()
		})
		s.Heal()
		s.Inject(byzantineReplica, rejoiner, old)
		s.WaitForConvergence(4 * baseTimeout)
		s.RequireRecovery(rejoiner)
	})
}

func TestLongReplayStoresEveryBlock(t *testing.T) {
	for _, shouldCrash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash=", shouldCrash), func(t *testing.T) {
			runScript(t, Config{Size: 4, CheckpointBytes: 16 << 10, CheckpointBlocks: chain.Window / 2}, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(3))
				s.Drop(MatchKinds(protocol.KindHistoryResponse))
				leaveBehind(s, 3*chain.Window, 3)
				s.WaitForConvergence(baseTimeout)
				s.RunFor(baseTimeout)
				requireEqual(s, "the completeness of the history", s.GetStatus(3).HistoryComplete, true)
				requireEqual(s, "the number of stored blocks", s.GetNode(3).Store().ListStoredRanges().Count(), uint64(s.GetLastExecuted()))
				saveRequests(s, 3, 2)
				if shouldCrash {
					s.Crash(3)
					s.Start(3)
				}
				s.RemoveFilters()
				s.WaitForHistory(ConvergenceTimeout)
				savedCount := countMarks(s, "checkpoint_saved")
				saveRequests(s, 3, chain.Window/2)
				s.WaitUntil("every replica saves a checkpoint", baseTimeout, func() bool { return countMarks(s, "checkpoint_saved") >= savedCount+4 })
				s.RequireRecovery(3)
			})
		})
	}
}

// prepareWithoutCommitting returns once a prepared chain reaches sequence, which takes a view for each
// block beyond the pipeline depth. Removing the filter lets it commit.
func prepareWithoutCommitting(s *Simulation, sequence protocol.Sequence) *Filter {
	commitVotes := s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindVote))
	for range 20 {
		s.Submit(0, 0)
		s.RunFor(10 * time.Millisecond)
	}
	proposals := s.Record(MatchKinds(protocol.KindProposal))
	defer proposals.Remove()
	for !slices.ContainsFunc(proposals.Matched, func(e Envelope) bool { return e.Message.(*protocol.Proposal).Block.Sequence > sequence }) {
		view := s.GetView()
		if view > 2000 {
			s.Failf("no proposal is above sequence %d in view %d", sequence, view)
		}
		s.Crash(s.GetLeader())
		s.Start(s.Committee.Leader(view))
		s.WaitUntil("the view changes", 20*time.Second, func() bool { return s.GetView() > view })
		s.RunFor(100 * time.Millisecond)
	}
	return commitVotes
}

// Only the leader learns that a long chain has committed, and under some seeds a rejoiner replays it. If both
// sign a checkpoint, the followers install it instead of committing their copies.
func TestSkippedBlocksSurviveTheLossOfOneDisk(t *testing.T) {
	runScript(t, Config{Size: 4, CheckpointBytes: 256, CheckpointBlocks: 8}, func(s *Simulation) {
		const rejoiner = 3
		saveRequests(s, 0, 1)
		s.WaitForConvergence(baseTimeout)
		base := s.GetLastExecuted()
		s.Isolate(rejoiner)
		commitVotes := prepareWithoutCommitting(s, base+2*chain.Window+20)
		s.FreezeViewTimers(true)
		leader := s.GetLeader()
		s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate, protocol.KindVote).SentTo(s.ListReplicas(leader, rejoiner)...))
		commitVotes.Remove()
		s.WaitUntil("the leader commits", time.Minute, func() bool { return s.GetLastExecuted() > base })
		s.Drop(MatchKinds(protocol.KindHistoryResponse))
		s.Heal()
		s.RunFor(10 * baseTimeout)
		s.Crash(leader)
		s.ReplaceDisk(leader, memoryfs.New())
		s.Start(leader)
		s.RemoveFilters()
		s.FreezeViewTimers(false)
		s.WaitForHistory(time.Minute)
	})
}
