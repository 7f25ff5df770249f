package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// newCappedSiteConfig returns a cluster at one site in which every link has bytesPerSecond.
func newCappedSiteConfig(size, bytesPerSecond int) Config {
	config := newSkewedConfig(size, false)
	config.Network = Conditions{Delay: Latency{100 * time.Microsecond, 300 * time.Microsecond}}
	config.Resources = Resources{UplinkRate: bytesPerSecond, DownlinkRate: bytesPerSecond, TimeSlice: time.Millisecond}
	return config
}

func TestLinksOfThreeTimesThePayloadCarryTheLoad(t *testing.T) {
	runSchedule(t, newCappedSiteConfig(22, 70*Megabit), func(s *Simulation) {
		runSkewedLoad(s, time.Second/2)
		if latencies, _ := runSkewedLoad(s, time.Second); latencies[len(latencies)/2] > 150*time.Millisecond {
			s.Failf("the median latency is %v, expected at most 150 ms", latencies[len(latencies)/2])
		}
		requireEqual(s, "the view", s.GetView(), 1)
	})
}

// BenchmarkCertificateRouting uses unlimited links, and links of 120 Mbit/s less the overhead of TCP and TLS.
func BenchmarkCertificateRouting(b *testing.B) {
	for _, megabits := range []int{0, 105} {
		for _, variant := range []struct{ groupSize, intervalMs int }{{0, 5}, {0, 25}, {6, 5}, {6, 10}} {
			b.Run(fmt.Sprintf("mbit=%d/group=%d/interval=%d", megabits, variant.groupSize, variant.intervalMs), func(b *testing.B) {
				config, interval := newCappedSiteConfig(31, megabits*Megabit), time.Duration(variant.intervalMs)*time.Millisecond
				config.AdjustTuning = func(tuning *environment.Tuning) {
					tuning.CertificateGroupSize, tuning.BlockInterval, tuning.RelayedBlockInterval = variant.groupSize, interval, interval
				}
				for b.Loop() {
					if _, err := Run(config, func(s *Simulation) { s.EnterFirstView(); reportSkewedLoad(b, s) }); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestLeaderAwaitsASlowOriginWhoseBatchesNobodyFetches(t *testing.T) {
	const origin = 6
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		s.SaveRequest(origin, baseTimeout)
		s.Delay(MatchKinds(protocol.KindBatch).SentTo(s.ListReplicas(s.GetLeader())...), 60*time.Millisecond)
		s.WaitUntil("the request is saved", baseTimeout, s.clients[0].submit(20, 3000).IsSaved)
		requireEqual(s, "the size of the fetch requests", s.GetReceivedBytes(s.GetLeader(), protocol.KindBatchRequest), 0)
		requireEqual(s, "whether a lane is awaited", countMarks(s, "lane_awaits_acknowledgments") > 0, true)
	})
}

func TestWaitingBatchIsSentAgainOnlyToAVoterThatLacksIt(t *testing.T) {
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		s.SaveRequest(0, baseTimeout)
		s.Hold(MatchKinds(protocol.KindProposal))
		s.Drop(MatchKinds(protocol.KindBatch).SentTo(6))
		s.clients[0].submit(30, 3000)
		s.RunFor(baseTimeout / 10)
		payloads := MatchKinds(protocol.KindBatch, protocol.KindRelayRequest, protocol.KindLaneResponse)
		payloads.Predicate = func(envelope Envelope) bool {
			response, isResponse := envelope.Message.(*protocol.LaneResponse)
			return !isResponse || len(response.Batches) > 0
		}
		copies := s.Record(payloads)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of further copies", len(copies.Matched), 1)
		requireEqual(s, "the weight that replica 6 holds", s.GetStatus(6).PoolWeight, s.GetStatus(0).PoolWeight)
	})
}
