package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

const megabyte = 1_000_000

// injectMegabytes sends count unsolicited bulk messages of 1 MB.
func injectMegabytes(s *Simulation, from, to protocol.MemberID, count int) {
	for range count {
		s.Inject(from, to, &protocol.ChunkResponse{Chunks: [][]byte{make([]byte, megabyte)}})
	}
}

func requireDurationNear(s *Simulation, name string, actual, expected time.Duration) {
	if actual < expected*95/100 || actual > expected*110/100 {
		s.Failf("%s took %v, expected about %v", name, actual, expected)
	}
}

func waitForMegabytes(s *Simulation, receiver protocol.MemberID, count int) {
	s.WaitUntil("the messages arrive", time.Minute, func() bool { return s.GetReceivedBytes(receiver, protocol.KindChunkResponse) >= count*megabyte })
}

func TestConnectionsShareADownlinkEqually(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		s.SetResources(Resources{DownlinkRate: 80 * Megabit}, 0)
		start := s.Now()
		injectMegabytes(s, 2, 0, 8)
		injectMegabytes(s, 3, 0, 2)
		s.WaitUntil("the shorter transfer ends", time.Minute, func() bool { return s.GetSentBytes(3, protocol.KindChunkResponse) >= 2*megabyte })
		requireDurationNear(s, "2 MB at half of 10 MB/s", s.Now()-start, 400*time.Millisecond)
		// Control messages have a connection of their own.
		s.SaveRequest(0, 100*time.Millisecond)
		waitForMegabytes(s, 0, 10)
		requireDurationNear(s, "10 MB at 10 MB/s", s.Now()-start, time.Second)
	})
}

func TestSlowReceiverLeavesTheUplinkToOthers(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		s.SetResources(Resources{UplinkRate: 80 * Megabit}, 0)
		s.SetResources(Resources{DownlinkRate: 8 * Megabit}, 2)
		start := s.Now()
		injectMegabytes(s, 0, 2, 9)
		injectMegabytes(s, 0, 3, 9)
		waitForMegabytes(s, 3, 9)
		requireDurationNear(s, "9 MB at the remaining 9 MB/s", s.Now()-start, time.Second)
	})
}

func TestFullSendQueueDropsMessages(t *testing.T) {
	runSchedule(t, Config{Size: 4, Resources: Resources{UplinkRate: 800 * Megabit}}, func(s *Simulation) {
		injectMegabytes(s, 0, 2, 30)
		s.RunFor(time.Second)
		requireEqual(s, "the number of megabytes received", s.GetReceivedBytes(2, protocol.KindChunkResponse)/megabyte, sendQueueSizes[protocol.ClassBulk]/megabyte)
	})
}

func TestDiskAndCPUTimeGrowWithBytes(t *testing.T) {
	for name, resources := range map[string]Resources{"disk": {DiskRate: 2 * megabyte}, "cpu": {CPURate: 2 * megabyte}} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4, Resources: resources}, func(s *Simulation) {
				s.SaveRequest(0, 40*time.Millisecond)
				large := s.clients[0].submit(100, 1000)
				s.WaitUntil("the large request is saved", time.Second, large.IsSaved)
				if latency := large.SavedAt - large.SubmittedAt; latency < 50*time.Millisecond {
					s.Failf("100 kB at 2 MB/s took %v, expected at least 50ms", latency)
				}
			})
		})
	}
}

func TestStateOfHundredsOfChunksIsTransferred(t *testing.T) {
	resources := Resources{UplinkRate: 1000 * Megabit, DownlinkRate: 1000 * Megabit, DiskRate: 200 * megabyte, CPURate: 1000 * megabyte}
	runSchedule(t, Config{Size: 4, StateChunkCount: 300, StateChunkSize: 4 << 10, Resources: resources}, func(s *Simulation) {
		s.ReplaceDisk(0, memoryfs.New())
		s.StartLoad(Load{Interval: Latency{0, 20 * time.Millisecond}, Window: 4, MaxExtraInstructions: 200})
		s.RunFor(2 * time.Second)
		s.PruneLogs(1, 2, 3)
		s.Start(0)
		s.WaitForRejoin(ConvergenceTimeout, 0)
		requireEqual(s, "a snapshot was restored", s.GetResult().TransferCount > 0, true)
		s.ProveVoting(0)
	})
}

func TestWrongWallClocksDoNotStopOrdering(t *testing.T) {
	runSchedule(t, Config{Size: 4, WallClockErrors: map[protocol.MemberID]time.Duration{1: time.Hour}}, func(s *Simulation) {
		requireEqual(s, "the error of clock 1", time.Duration(s.processes[1].instance.ReadWallClock()-s.GetTrueTime()), time.Hour)
		for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour, 0} {
			s.SetWallClockError(offset, 0, 1, 2)
			s.SaveRequest(0, 100*time.Millisecond)
		}
	})
}
