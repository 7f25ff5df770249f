package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// availabilityFault describes one scenario. The leader is replica 1, and the busy origin is correct.
type availabilityFault struct {
	name string
	// hasByzantine makes f replicas acknowledge, but neither vote on blocks nor serve fetches. hasCrashed stops them instead.
	hasByzantine, hasCrashed bool
	// These return how many correct voters a Byzantine origin, and a Byzantine relay, omits.
	getOriginOmitCount, getRelayOmitCount func(maxFaulty int) int
	// These limit the link of replica 2, in Mbit/s.
	downlinkMegabits, uplinkMegabits int
	// batchDelay delays the pushed batches, and nothing else, on their way to replica 2.
	batchDelay time.Duration
}

var availabilityFaults = []availabilityFault{
	{name: "none"},
	{name: "no-votes", hasByzantine: true},
	{name: "relays-omit-f", hasByzantine: true, getRelayOmitCount: func(f int) int { return f }},
	{name: "relays-drop", hasByzantine: true, getRelayOmitCount: func(f int) int { return 2 * f }},
	{name: "origins-omit-1", hasByzantine: true, getOriginOmitCount: func(int) int { return 1 }},
	{name: "origins-omit-f", hasByzantine: true, getOriginOmitCount: func(f int) int { return f }},
	{name: "origins-omit-more", hasByzantine: true, getOriginOmitCount: func(f int) int { return f + 1 }},
	{name: "crashed-down-22", hasCrashed: true, downlinkMegabits: 22},
	{name: "crashed-down-16", hasCrashed: true, downlinkMegabits: 16},
	{name: "crashed-up-10", hasCrashed: true, uplinkMegabits: 10},
	{name: "crashed-late", hasCrashed: true, batchDelay: 100 * time.Millisecond},
	{name: "no-votes-late", hasByzantine: true, batchDelay: 100 * time.Millisecond},
	{name: "no-votes-down-32", hasByzantine: true, downlinkMegabits: 32},
	{name: "no-votes-down-28", hasByzantine: true, downlinkMegabits: 28},
	{name: "no-votes-down-20", hasByzantine: true, downlinkMegabits: 20},
	{name: "no-votes-up-10", hasByzantine: true, uplinkMegabits: 10},
}

func (a availabilityFault) injectFault(s *Simulation, faulty []protocol.MemberID, signsAvailability bool) {
	s.SetResources(Resources{DownlinkRate: a.downlinkMegabits * Megabit, UplinkRate: a.uplinkMegabits * Megabit}, 2)
	if a.batchDelay > 0 {
		s.Delay(MatchKinds(protocol.KindBatch, protocol.KindRelayRequest).SentTo(2), a.batchDelay)
	}
	if a.hasCrashed {
		s.Kill(faulty...)
	}
	if !a.hasByzantine {
		return
	}
	s.Drop(MatchKinds(protocol.KindVote, protocol.KindLaneResponse, protocol.KindBatchResponse).SentBy(faulty...))
	if !signsAvailability {
		s.Drop(MatchKinds(protocol.KindAvailabilityVote).SentBy(faulty...))
	}
	followers := s.ListReplicas(append(slices.Clone(faulty), 1)...)
	s.Drop(Match{From: faulty, Kinds: []protocol.Kind{protocol.KindBatch, protocol.KindRelayRequest}, Predicate: func(envelope Envelope) bool {
		request, isRequest := envelope.Message.(*protocol.RelayRequest)
		if !isRequest && envelope.Message.(*protocol.Batch).Origin != envelope.From {
			return a.getRelayOmitCount != nil && slices.Contains(followers[:a.getRelayOmitCount(len(faulty))], envelope.To)
		}
		if a.getOriginOmitCount == nil {
			return false
		}
		omitted := slices.Clip(followers[:a.getOriginOmitCount(len(faulty))])
		if isRequest && request.Relay == envelope.To {
			// A correct relay would reach every voter.
			for _, voter := range s.ListReplicas(append(omitted, envelope.From)...) {
				s.Inject(envelope.From, voter, request.Batch)
			}
		}
		return isRequest || slices.Contains(omitted, envelope.To)
	}})
}

// BenchmarkCertifiedAvailability measures the first 2 s of a fault and the following 3 s.
func BenchmarkCertifiedAvailability(b *testing.B) {
	for _, size := range []int{16, 31} {
		for _, fault := range availabilityFaults {
			for _, trigger := range []string{"weak-quorum", "one-report", "always"} {
				// With "signed" the Byzantine replicas send their availability votes, and with "unsigned" they do not.
				for _, variant := range []string{"wait", "signed", "unsigned"} {
					for seed := uint64(1); seed <= 3 && (variant != "unsigned" || fault.hasByzantine); seed++ {
						b.Run(fmt.Sprintf("%d/%s/%s/%s/%d", size, fault.name, trigger, variant, seed), func(b *testing.B) {
							config := newSkewedConfig(size, false)
							config.Seed, config.AdjustTuning = seed, func(tuning *environment.Tuning) {
								tuning.CertifyAvailability, tuning.AwaitAfterOneReport, tuning.ProposeEagerly = variant != "wait", trigger == "one-report", trigger != "always"
							}
							fault.measureFault(b, config, variant == "signed")
						})
					}
				}
			}
		}
	}
}

func (a availabilityFault) measureFault(b *testing.B, config Config, signsAvailability bool) {
	maxFaulty := (config.Size - 1) / 3
	faulty := listRange(protocol.MemberID(config.Size-1-maxFaulty), maxFaulty)
	if a.hasByzantine {
		config.Byzantine = listScriptedByzantine(faulty...)
	}
	runMeasurement(b, config, skewedRequestSize, func(m *measurement) {
		m.RunFor(time.Second)
		a.injectFault(m.Simulation, faulty, signsAvailability)
		start := m.Now()
		m.RunFor(2 * time.Second)
		m.measureCosts(b, func() { m.RunFor(3 * time.Second) })
		m.drainLoad()
		m.reportLatency(b, "onset-", start, start+2*time.Second)
		m.reportLatency(b, "", start+2*time.Second, start+5*time.Second)
		b.ReportMetric(float64(m.GetView()-1), "view-changes")
		for _, mark := range []string{"batch_certified", "prepared_without_batch", "lane_awaits_acknowledgments"} {
			b.ReportMetric(float64(countMarks(m.Simulation, mark)), mark)
		}
	})
}

// runWithNeededVoter awaits every lane. Replica 3 votes for batches only, so every block needs replica 2.
func runWithNeededVoter(t *testing.T, script func(s *Simulation, payloads *Filter)) {
	config := Config{Size: 4, Byzantine: listScriptedByzantine(3), DurabilityCheckRate: 1}
	config.AdjustTuning = func(tuning *environment.Tuning) { tuning.ProposeEagerly = false }
	runSchedule(t, config, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(3))
		script(s, s.Drop(MatchKinds(protocol.KindBatch, protocol.KindRelayRequest, protocol.KindLaneResponse, protocol.KindBatchResponse).SentTo(2)))
	})
}

func TestVoterPreparesACertifiedBatchThatItLacks(t *testing.T) {
	runWithNeededVoter(t, func(s *Simulation, payloads *Filter) {
		s.SaveRequest(0, baseTimeout/5)
		requireEqual(s, "whether a voter prepared without a batch", countMarks(s, "prepared_without_batch") > 0, true)
		payloads.Remove()
		s.WaitForConvergence(ConvergenceTimeout)
	})
}

func TestVoterDoesNotPrepareAMissingBatchWithoutItsCertificate(t *testing.T) {
	runWithNeededVoter(t, func(s *Simulation, _ *Filter) {
		s.Drop(MatchKinds(protocol.KindAvailabilityCertificate))
		submission := s.Submit(0, 0)
		s.RunFor(baseTimeout)
		requireEqual(s, "whether the request is saved", submission.IsSaved(), false)
	})
}
