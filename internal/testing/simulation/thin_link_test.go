package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/protocol"
)

// thinLinkRejoin replays an outage over a capped downlink, under a load of about 1 MB/s.
type thinLinkRejoin struct {
	size, megabits int
	outage, delay  time.Duration
	// faultyBehavior is that of the f last replicas, if it is set.
	faultyBehavior string
	// originLag delays the batches that the busier origin sends to the rejoiner.
	originLag time.Duration
}

// run passes check the rejoin time, its limit, and the received bytes as a multiple of the needed ones.
func (r thinLinkRejoin) run(t *testing.T, check func(s *Simulation, actual, limit time.Duration, byteRatio float64)) {
	const rejoiner = 2
	config := Config{Size: r.size, ClientCount: 2, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30}
	if r.delay > 0 {
		config.Network = Conditions{Delay: Latency{r.delay, r.delay}}
	}
	if maxFaulty := (r.size - 1) / 3; r.faultyBehavior != "" {
		config.Byzantine = listByzantine([]string{r.faultyBehavior}, listRange(protocol.MemberID(r.size-maxFaulty), maxFaulty)...)
	}
	runSchedule(t, config, func(s *Simulation) {
		s.SetResources(Resources{DownlinkRate: r.megabits * Megabit}, rejoiner)
		s.Drop(MatchKinds(protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(rejoiner))
		s.RunFor(time.Second)
		s.Isolate(rejoiner)
		var submitRequests func()
		submitRequests = func() {
			for index, instructionCount := range []int{30, 10} {
				s.clients[index].origin = protocol.MemberID(index)
				s.clients[index].submit(instructionCount, 1000)
			}
			s.After(40*time.Millisecond, submitRequests)
		}
		submitRequests()
		const reference = 3
		startSize := s.GetReceivedBytes(reference)
		s.RunFor(r.outage)
		liveRate := float64(s.GetReceivedBytes(reference)-startSize) / r.outage.Seconds()
		missedSize := s.GetReceivedBytes(reference, protocol.KindBatch, protocol.KindRelayRequest)
		limit := time.Duration(float64(missedSize) / (float64(r.megabits*Megabit) - liveRate) * float64(time.Second))
		s.Delay(MatchKinds(protocol.KindBatch).SentBy(0).SentTo(rejoiner), r.originLag)
		s.Heal()
		actual := s.WaitForRejoin(time.Minute, rejoiner)
		s.RunFor(time.Second)
		excessSize := s.GetReceivedBytes(rejoiner, protocol.KindBatch, protocol.KindRelayRequest, protocol.KindBatchResponse, protocol.KindHeaderResponse) - s.GetReceivedBytes(reference, protocol.KindBatch, protocol.KindRelayRequest)
		byteRatio := 1 + float64(excessSize)/float64(missedSize)
		t.Logf("rejoin took %v, limit %v, %.2f times the missed bytes", actual, limit, byteRatio)
		check(s, actual, limit, byteRatio)
	})
}

func TestReplayFillsAThinLinkWithoutDuplicates(t *testing.T) {
	for _, rejoin := range []thinLinkRejoin{
		{size: 4, megabits: 12, outage: 3 * time.Second},
		{size: 7, megabits: 10, outage: 2 * time.Second},
		{size: 7, megabits: 16, outage: 4 * time.Second, delay: 10 * time.Millisecond},
		{size: 7, megabits: 30, outage: 6 * time.Second, delay: 45 * time.Millisecond},
		{size: 31, megabits: 16, outage: 3 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d_replicas_%d_mbit", rejoin.size, rejoin.megabits), func(t *testing.T) {
			rejoin.run(t, func(s *Simulation, actual, limit time.Duration, byteRatio float64) {
				if actual > limit*3/2 || byteRatio > 1.2 {
					s.Failf("the rejoin took %v and %.2f times the missed bytes, expected at most 1.5 times %v and 1.2", actual, byteRatio, limit)
				}
			})
		})
	}
}

func TestFaultyServersBarelyDelayAReplayOnAThinLink(t *testing.T) {
	for _, behavior := range []string{"stall-server", "trickle-server"} {
		t.Run(behavior, func(t *testing.T) {
			thinLinkRejoin{size: 31, megabits: 30, outage: 3 * time.Second, faultyBehavior: behavior}.run(t, func(s *Simulation, actual, limit time.Duration, byteRatio float64) {
				if actual > limit+time.Second || byteRatio > 1.2 {
					s.Failf("the rejoin took %v and %.2f times the missed bytes, expected at most 1s more than %v, and 1.2", actual, byteRatio, limit)
				}
			})
		})
	}
}

func TestLaggingOriginCannotHoldARejoinerBehind(t *testing.T) {
	for _, megabits := range []int{30, 1000} {
		t.Run(fmt.Sprint(megabits, "_mbit"), func(t *testing.T) {
			thinLinkRejoin{size: 7, megabits: megabits, outage: 3 * time.Second, originLag: 800 * time.Millisecond}.run(t, func(s *Simulation, actual, limit time.Duration, _ float64) {
				if actual > limit+time.Second {
					s.Failf("the rejoin took %v, expected at most 1s more than %v", actual, limit)
				}
			})
		})
	}
}

// The live batches exceed the lanes and the origin's budget many times over while the tip cannot advance.
func TestRejoinerKeepsTheLiveBatches(t *testing.T) {
	for name, batchDelay := range map[string]time.Duration{"before_their_headers": 0, "after_their_headers": 3 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			const rejoiner, origin, requestCount, requestSize = 3, 0, 300, 20_000
			runSchedule(t, Config{Size: 4, LaneWeight: protocol.MaxBatchWeight, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30}, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindCheckpointVote).SentTo(rejoiner))
				responses := s.Hold(blockResponses.SentTo(rejoiner))
				leaveBehind(s, 2*chain.Window, rejoiner)
				s.RunFor(baseTimeout)
				s.Delay(MatchKinds(protocol.KindBatch).SentTo(rejoiner), batchDelay)
				for range requestCount {
					s.clients[0].origin = origin
					s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(requestSize/1000, 1000).IsSaved)
					requireEqual(s, "whether the origin is left unread", s.GetNode(rejoiner).IsOverBudget(origin), false)
				}
				responses.Remove()
				s.WaitForConvergence(2 * baseTimeout)
				if size := s.GetReceivedBytes(rejoiner, protocol.KindBatchResponse); size > 5*requestSize {
					s.Failf("%d bytes of batches were fetched, expected only the small ones of the outage", size)
				}
			})
		})
	}
}

func TestStatusShowsTheRateAndTheTimeLeft(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30}, func(s *Simulation) {
		const rate = 4 * Megabit
		s.SetResources(Resources{DownlinkRate: rate}, 3)
		s.Drop(MatchKinds(protocol.KindCheckpointVote, protocol.KindCheckpointCertificate).SentTo(3))
		s.Isolate(3)
		for range 100 {
			s.clients[0].origin = 0
			s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(20, 1000).IsSaved)
		}
		s.Heal()
		s.RunFor(2 * time.Second)
		sync := s.GetStatus(3).Sync
		actual := s.WaitForRejoin(ConvergenceTimeout, 3).Seconds()
		if sync.SecondsLeft == nil || math.Abs(*sync.SecondsLeft/actual-1) > 0.3 || math.Abs(float64(sync.BytesPerSecond)/rate-1) > 0.3 {
			s.Failf("the status was %+v, expected about %d bytes per second and %.1f s left", sync, rate, actual)
		}
	})
}
