package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

const (
	staleReplica        = 3
	largeStateChunkSize = 32 << 10
	largeStateSize      = 32 * largeStateChunkSize
)

// runWithLargeState calls script once staleReplica, which is still isolated, has missed changes to every chunk.
func runWithLargeState(t *testing.T, isIncremental bool, script func(s *Simulation)) {
	config := Config{
		Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, HasIncrementalSnapshots: isIncremental,
		StateChunkCount: largeStateSize / largeStateChunkSize, StateChunkSize: largeStateChunkSize,
	}
	runSchedule(t, config, func(s *Simulation) {
		s.Isolate(staleReplica)
		s.Drop(MatchKinds(protocol.KindHistoryResponse))
		for range 2 * chain.Window {
			s.clients[0].origin = 0
			s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(8, 9000).IsSaved)
		}
		script(s)
	})
}

func requireReceivedAtMost(s *Simulation, kind protocol.Kind, limit int) {
	if size := s.GetReceivedBytes(staleReplica, kind); size > limit {
		s.Failf("the rejoiner received %d bytes of %s, expected at most %d", size, kind, limit)
	}
}

func changeEpoch(s *Simulation) {
	s.RequestChange(s.NewSuccessor())
	s.WaitForChange(ConvergenceTimeout)
}

func TestRejoinerFetchesOnlyChangedEntriesAndNoMissedBlock(t *testing.T) {
	for name, prepare := range map[string]func(*Simulation){
		"cut":        func(*Simulation) {},
		"restart":    func(s *Simulation) { s.Kill(staleReplica) },
		"empty_disk": func(s *Simulation) { s.ReplaceDisk(staleReplica, memoryfs.New()) },
		"under_load": func(s *Simulation) { s.StartLoad(Load{Interval: Latency{0, 10 * time.Millisecond}, Window: 4}) },
		"five_epochs": func(s *Simulation) {
			for range 5 {
				changeEpoch(s)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLargeState(t, true, func(s *Simulation) {
				prepare(s)
				s.SetResources(Resources{DownlinkRate: 10 * Megabit}, staleReplica)
				s.Heal()
				s.Start(staleReplica)
				t.Log("the rejoin took", s.WaitForRejoin(time.Second, staleReplica))
				requireEqual(s, "the number of installed snapshots", countMarks(s, "snapshot_installed"), 1)
				// The first chunk is not tracked.
				requireReceivedAtMost(s, protocol.KindChunkResponse, largeStateChunkSize+largeStateSize/32)
				requireReceivedAtMost(s, protocol.KindBatchResponse, largeStateSize/32)
			})
		})
	}
}

func TestEpochChangeDuringATransferKeepsItsChunks(t *testing.T) {
	runWithLargeState(t, false, func(s *Simulation) {
		s.SetResources(Resources{DownlinkRate: 4 * Megabit}, staleReplica)
		s.Heal()
		s.WaitUntil("half of the state has arrived", ConvergenceTimeout, func() bool {
			return s.GetReceivedBytes(staleReplica, protocol.KindChunkResponse) > largeStateSize/2
		})
		changeEpoch(s)
		s.WaitForRejoin(ConvergenceTimeout, staleReplica)
		requireEqual(s, "the number of targets", s.GetStatus(staleReplica).StateTransfers, 2)
		// The responses that were in transit at the change are requested again.
		requireReceivedAtMost(s, protocol.KindChunkResponse, largeStateSize*4/3)
	})
}

func TestReplayIsChosenIfTheChangedChunksAreLarger(t *testing.T) {
	config := Config{Size: 4, CheckpointBlocks: 16, CheckpointBytes: 1 << 30, StateChunkCount: 32, StateChunkSize: largeStateChunkSize}
	runSchedule(t, config, func(s *Simulation) {
		s.SetResources(Resources{DownlinkRate: Megabit}, staleReplica)
		s.Isolate(staleReplica)
		for range 40 {
			s.clients[0].origin = 0
			s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(16, 100).IsSaved)
		}
		s.Heal()
		s.WaitForRejoin(ConvergenceTimeout, staleReplica)
		requireEqual(s, "whether a transfer was rejected", countMarks(s, "transfer_larger_than_replay") > 0, true)
		requireReceivedAtMost(s, protocol.KindChunkResponse, 0)
	})
}

func TestWholeChunksReplaceDifferencesThatDoNotFit(t *testing.T) {
	runWithLargeState(t, true, func(s *Simulation) {
		app := s.processes[staleReplica].instance.application
		app.state.chunks[1], app.isModified[1] = make([]byte, largeStateChunkSize), true
		s.Heal()
		s.WaitForRejoin(time.Second, staleReplica)
		requireEqual(s, "whether a difference failed", countMarks(s, "difference_mismatched") > 0, true)
		saveRequests(s, staleReplica, 2)
	})
}

func TestInstalledStateIsSavedInAnIdleCluster(t *testing.T) {
	runWithLargeState(t, true, func(s *Simulation) {
		s.ReplaceDisk(staleReplica, memoryfs.New())
		s.Heal()
		s.Start(staleReplica)
		waitForSnapshots(s, time.Second, 1)
		s.RunFor(baseTimeout)
		s.Crash(staleReplica)
		s.Start(staleReplica)
		s.WaitForRejoin(time.Second, staleReplica)
		requireEqual(s, "the number of transfers after the restart", s.GetStatus(staleReplica).StateTransfers, 0)
	})
}

func TestDemandsCannotRaiseTheRateOfCheckpoints(t *testing.T) {
	for _, isDemanded := range []bool{false, true} {
		t.Run(fmt.Sprint("demanded=", isDemanded), func(t *testing.T) {
			runSchedule(t, Config{Size: 7, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
				const duration, correctCount = 2 * time.Second, 5
				s.StartLoad(Load{Interval: Latency{0, 10 * time.Millisecond}, Window: 4})
				for range duration / time.Millisecond {
					for _, sender := range (replicas{5, 6}) {
						for receiver := range protocol.MemberID(correctCount) {
							s.Inject(sender, receiver, &protocol.Status{Demand: protocol.TransferDemand{NeedsCheckpoint: isDemanded}})
						}
					}
					s.RunFor(time.Millisecond)
				}
				count, limit := countMarks(s, "transient_checkpoint_taken"), correctCount*int(2+2*duration/s.Committee.StatusInterval)
				if count > limit || (count > 0) != isDemanded {
					s.Failf("%d transient checkpoints were taken, expected at most %d, and none without a demand", count, limit)
				}
				requireEqual(s, "the number of saved checkpoints", countMarks(s, "checkpoint_saved"), 0)
			})
		})
	}
}

func TestReplicaFollowsTheChainWhileItsStateLoads(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty_disk=", isDiskEmpty), func(t *testing.T) {
			runScript(t, Config{Size: 4}, func(s *Simulation) {
				s.StartLoad(lightLoad)
				if s.Kill(1); isDiskEmpty {
					s.ReplaceDisk(1, memoryfs.New())
				}
				s.RunFor(2 * baseTimeout)
				s.SetQueueLatency(1, environment.QueueExecute, Latency{4 * baseTimeout, 4 * baseTimeout})
				votes := s.Record(MatchKinds(protocol.KindVote).SentBy(1))
				s.Start(1)
				s.RunFor(baseTimeout)
				s.ResetQueueLatencies(1)
				executed := uint64(s.GetLastExecuted())
				s.RunFor(2 * baseTimeout)
				if status := s.GetStatus(1); status.State != node.StateStarting || status.View != 2 || status.LastCertified <= executed || len(votes.Matched) > 0 {
					s.Failf("the replica is %s in view %d, has certified %d and sent %d votes; expected it to load in view 2, beyond %d, without a vote",
						status.State, status.View, status.LastCertified, len(votes.Matched), executed)
				}
				// The simulator delays the completion of the load by up to a quarter of its duration.
				s.WaitUntil("the state is loaded", 2*baseTimeout+10*time.Millisecond, func() bool { return s.GetStatus(1).State != node.StateStarting })
				s.WaitForRejoin(baseTimeout/2, 1)
			})
		})
	}
}
