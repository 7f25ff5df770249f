package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// startWithSlowLoad restarts staleReplica, whose snapshot takes at least duration to load.
func startWithSlowLoad(s *Simulation, duration time.Duration) {
	s.SetQueueLatency(staleReplica, environment.QueueExecute, Latency{duration, duration})
	s.Heal()
	s.Start(staleReplica)
	s.RunFor(duration / 4)
	s.ResetQueueLatencies(staleReplica)
}

func saveLargeRequests(s *Simulation, count int) {
	for range count {
		s.clients[0].origin = 1
		s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(8, 9000).IsSaved)
	}
}

func waitUntilLoaded(s *Simulation, timeout time.Duration) {
	s.WaitUntil("the state is loaded", timeout, func() bool { return s.GetStatus(staleReplica).State != node.StateStarting })
}

func TestDifferencesAreFetchedWhileTheSnapshotLoads(t *testing.T) {
	runWithLargeState(t, true, func(s *Simulation) {
		s.Kill(staleReplica)
		startWithSlowLoad(s, time.Second)
		s.RunFor(time.Second / 2)
		status := s.GetStatus(staleReplica)
		requireEqual(s, "the state", status.State, node.StateStarting)
		requireEqual(s, "whether all chunks have arrived", status.Transfer.FetchedBytes > 0 && status.Transfer.FetchedBytes == status.Transfer.TotalBytes, true)
		// The installation must not depend on a second read of the snapshot.
		s.DamageDisk(staleReplica, 0)
		require.NoError(t, s.GetDisk(staleReplica).Truncate("snapshots/chunks", 0))
		receivedSize := s.GetReceivedBytes(staleReplica, protocol.KindChunkResponse)
		s.WaitForRejoin(time.Second, staleReplica)
		requireReceivedAtMost(s, protocol.KindChunkResponse, min(receivedSize, largeStateChunkSize+largeStateSize/32))
	})
}

func TestTransferBeginsAgainIfTheStoredSnapshotIsDamaged(t *testing.T) {
	runWithLargeState(t, true, func(s *Simulation) {
		s.Heal()
		s.WaitForRejoin(time.Second, staleReplica)
		s.RunFor(5 * time.Second)
		s.Kill(staleReplica)
		saveLargeRequests(s, 2*chain.Window)
		s.DamageDisk(staleReplica, 0)
		require.NoError(t, s.GetDisk(staleReplica).Truncate("snapshots/chunks", 0))
		startWithSlowLoad(s, time.Second)
		s.WaitForRejoin(2*time.Second, staleReplica)
		requireEqual(s, "the number of discarded downloads", countMarks(s, "stored_base_not_loaded"), 1)
	})
}

// runWithLogAfterSnapshot calls script once staleReplica, which is down, has stored some blocks and missed missedCount.
func runWithLogAfterSnapshot(t *testing.T, byzantine map[protocol.MemberID][]string, missedCount int, script func(s *Simulation)) {
	config := Config{
		Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, HasIncrementalSnapshots: true, StateChunkCount: 4, StateChunkSize: largeStateChunkSize,
		Byzantine: byzantine,
	}
	runSchedule(t, config, func(s *Simulation) {
		saveRequests(s, 1, 10)
		s.RunFor(baseTimeout)
		s.Kill(staleReplica)
		saveLargeRequests(s, missedCount)
		script(s)
	})
}

func TestLogIsNotReplayedWhileATargetIsExpected(t *testing.T) {
	for name, isTargetWithheld := range map[string]bool{"target_arrives": false, "target_is_withheld": true} {
		t.Run(name, func(t *testing.T) {
			runWithLogAfterSnapshot(t, nil, 5*chain.Window, func(s *Simulation) {
				delay := baseTimeout / 2
				if isTargetWithheld {
					delay = time.Minute
				}
				s.Delay(MatchKinds(protocol.KindCheckpointVote).SentTo(staleReplica), delay)
				startWithSlowLoad(s, baseTimeout/4)
				waitUntilLoaded(s, 2*baseTimeout)
				requireEqual(s, "the number of early demands", countMarks(s, "checkpoint_demanded_on_claim"), 1)
				requireEqual(s, "whether the log was skipped", s.GetStatus(staleReplica).LastExecuted == 0, !isTargetWithheld)
				s.WaitForRejoin(ConvergenceTimeout, staleReplica)
			})
		})
	}
}

func TestOneFalseClaimDoesNotDelayTheReplay(t *testing.T) {
	runWithLogAfterSnapshot(t, listScriptedByzantine(0), 0, func(s *Simulation) {
		const loadDuration = baseTimeout / 4
		s.Drop(MatchKinds(protocol.KindStatus).SentBy(0).SentTo(staleReplica))
		startWithSlowLoad(s, loadDuration)
		s.Inject(0, staleReplica, &protocol.Status{LastCommitted: 1 << 40})
		waitUntilLoaded(s, loadDuration*3/2)
		requireEqual(s, "the number of early demands", countMarks(s, "checkpoint_demanded_on_claim"), 1)
		s.WaitForRejoin(baseTimeout, staleReplica)
		requireEqual(s, "the number of transfers", s.GetStatus(staleReplica).StateTransfers, 0)
	})
}

func TestLongLoadMovesToALaterTarget(t *testing.T) {
	runWithLargeState(t, true, func(s *Simulation) {
		s.Kill(staleReplica)
		startWithSlowLoad(s, 20*time.Second)
		requireEqual(s, "whether chunks were fetched", s.GetStatus(staleReplica).Transfer.FetchedBytes > 0, true)
		saveLargeRequests(s, 8*chain.Window)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of targets", s.GetStatus(staleReplica).StateTransfers, 2)
		s.WaitForRejoin(20*time.Second, staleReplica)
		requireEqual(s, "the number of installed snapshots", countMarks(s, "snapshot_installed"), 1)
	})
}

func TestLogIsReplayedAtOnceIfManySmallBlocksAreMissing(t *testing.T) {
	runWithLogAfterSnapshot(t, nil, 0, func(s *Simulation) {
		const loadDuration = baseTimeout / 4
		saveRequests(s, 1, 5*chain.Window)
		s.Drop(MatchKinds(protocol.KindCheckpointVote).SentTo(staleReplica))
		startWithSlowLoad(s, loadDuration)
		waitUntilLoaded(s, loadDuration*3/2)
		requireEqual(s, "the number of early demands", countMarks(s, "checkpoint_demanded_on_claim"), 1)
	})
}
