package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const skewedRequestSize = 7000

func newSkewedConfig(size int, sendsDirectly bool) Config {
	return Config{
		Size: size, ClientCount: size, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 40,
		Network: Conditions{Delay: Latency{10 * time.Millisecond, 10200 * time.Microsecond}},
		AdjustTuning: func(tuning *environment.Tuning) {
			if sendsDirectly {
				tuning.DirectBytesPerSecond = 1 << 40
			}
		},
	}
}

// runSkewedLoad submits 400 requests a second, three in ten through the last client's replica. It returns their sorted
// latencies, and the bytes of the busiest uplink as a multiple of the payload.
func runSkewedLoad(s *Simulation, duration time.Duration) (latencies []time.Duration, busiestLink float64) {
	sentBefore := make([]int, s.config.Size)
	for _, replica := range s.ListReplicas() {
		sentBefore[replica] = s.GetSentBytes(replica)
	}
	var submissions []*Submission
	for step := range int(duration / (2500 * time.Microsecond)) {
		origin := s.random.IntN(s.config.ClientCount)
		if step%10 < 3 {
			origin = s.config.ClientCount - 1
		}
		s.clients[origin].origin = protocol.MemberID(origin)
		submissions = append(submissions, s.clients[origin].submit(1, skewedRequestSize))
		s.RunFor(2500 * time.Microsecond)
	}
	for _, replica := range s.ListReplicas() {
		busiestLink = max(busiestLink, float64(s.GetSentBytes(replica)-sentBefore[replica])/float64(len(submissions)*skewedRequestSize))
	}
	s.WaitForSavedRequests(ConvergenceTimeout)
	for _, submission := range submissions {
		latencies = append(latencies, submission.SavedAt-submission.SubmittedAt)
	}
	slices.Sort(latencies)
	return latencies, busiestLink
}

func TestNoUplinkCarriesTwiceThePayload(t *testing.T) {
	runSchedule(t, newSkewedConfig(16, false), func(s *Simulation) {
		runSkewedLoad(s, 1500*time.Millisecond)
		if _, busiestLink := runSkewedLoad(s, time.Second); busiestLink > 2 {
			s.Failf("an uplink carries %.1f times the payload, expected at most 2", busiestLink)
		}
		requireEqual(s, "the number of missed batches", countMarks(s, "relay_missed_a_voter"), 0)
	})
}

func TestRelaysThatDoNotForwardAreAvoided(t *testing.T) {
	config := newSkewedConfig(10, false)
	config.Byzantine = listScriptedByzantine(4, 5, 6)
	runSchedule(t, config, func(s *Simulation) {
		s.Drop(Match{From: replicas{4, 5, 6}, Predicate: func(envelope Envelope) bool {
			batch, isBatch := envelope.Message.(*protocol.Batch)
			return isBatch && batch.Origin != envelope.From
		}})
		runSkewedLoad(s, 3*time.Second)
		missedCount := countMarks(s, "relay_missed_a_voter")
		latencies, _ := runSkewedLoad(s, time.Second)
		if median := latencies[len(latencies)/2]; missedCount == 0 || median > 80*time.Millisecond {
			s.Failf("%d missed batches and a median of %v, expected some and at most 80 ms", missedCount, median)
		}
		requireEqual(s, "the number of missed batches", countMarks(s, "relay_missed_a_voter"), missedCount)
		requireEqual(s, "the view", s.GetView(), 1)
	})
}

func newCertificateRelayConfig() Config {
	config := newSkewedConfig(10, false)
	config.AdjustTuning = func(tuning *environment.Tuning) {
		tuning.CertificateGroupSize, tuning.BroadcastRoundTrip = 5, time.Hour
	}
	return config
}

func TestRelaysSendMostCopiesOfCertificates(t *testing.T) {
	runSchedule(t, newCertificateRelayConfig(), func(s *Simulation) {
		runSkewedLoad(s, time.Second)
		counts := map[bool]int{}
		s.Drop(Match{Predicate: func(envelope Envelope) bool {
			if kind := envelope.Message.Kind(); kind == protocol.KindCertificate || kind == protocol.KindCertificateRelay {
				counts[envelope.From == 1]++
			}
			return false
		}})
		if runSkewedLoad(s, time.Second); counts[true] == 0 || counts[false] < 3*counts[true] {
			s.Failf("the leader sent %d certificates and the others %d, expected at least three times as many", counts[true], counts[false])
		}
		requireEqual(s, "the number of relay failures", countMarks(s, "certificate_relays_failed"), 0)
	})
}

func TestLeaderSendsCertificatesItselfIfRelaysDropThem(t *testing.T) {
	runSchedule(t, newCertificateRelayConfig(), func(s *Simulation) {
		runSkewedLoad(s, time.Second)
		s.Drop(MatchKinds(protocol.KindCertificateRelay, protocol.KindCertificateRequest))
		if latencies, _ := runSkewedLoad(s, 2*time.Second); slices.Max(latencies) > 250*time.Millisecond {
			s.Failf("the slowest request took %v, expected at most 250 ms", slices.Max(latencies))
		}
		requireEqual(s, "the number of relay failures", countMarks(s, "certificate_relays_failed"), 1)
		requireEqual(s, "the view", s.GetView(), 1)
	})
}

func reportSkewedLoad(b *testing.B, s *Simulation) {
	runSkewedLoad(s, 3*time.Second)
	latencies, busiestLink := runSkewedLoad(s, 2*time.Second)
	b.ReportMetric(busiestLink, "busiest-link")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkDissemination(b *testing.B) {
	for name, sendsDirectly := range map[string]bool{"direct": true, "relayed": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Run(newSkewedConfig(31, sendsDirectly), func(s *Simulation) {
					s.EnterFirstView()
					reportSkewedLoad(b, s)
				}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkLargeCluster offers the skewed load of 60 sessions to 301 replicas with links of 1 Gbit/s.
func BenchmarkLargeCluster(b *testing.B) {
	for name, adjustTuning := range map[string]func(*environment.Tuning){
		"relayed":             func(*environment.Tuning) {},
		"direct-certificates": func(tuning *environment.Tuning) { tuning.CertificateGroupSize = 0 },
	} {
		b.Run(name, func(b *testing.B) {
			config := newSkewedConfig(301, false)
			config.ClientCount, config.AdjustTuning = 60, adjustTuning
			for b.Loop() {
				if _, err := Run(config, func(s *Simulation) {
					s.EnterFirstView()
					s.SetResources(Resources{UplinkRate: 1000 * Megabit, DownlinkRate: 1000 * Megabit}, s.ListReplicas()...)
					reportSkewedLoad(b, s)
				}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
