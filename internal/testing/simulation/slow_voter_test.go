package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// machine is the processor and the disk of a voter.
type machine struct {
	processor Processor
	sync      Latency
}

// The standard load takes about a quarter of the time of typicalMachine, and all that is left of saturatedMachine.
var (
	typicalMachine = machine{
		Processor{MessageTime: 25 * time.Microsecond, StealShare: 0.1, Stall: Latency{time.Millisecond, 4 * time.Millisecond}},
		Latency{2500 * time.Microsecond, 4 * time.Millisecond},
	}
	slowDiskMachine = machine{typicalMachine.processor, Latency{10 * time.Millisecond, 30 * time.Millisecond}}
	slowMachine     = machine{
		Processor{MessageTime: 25 * time.Microsecond, StealShare: 0.5, Stall: Latency{2 * time.Millisecond, 15 * time.Millisecond}},
		Latency{5 * time.Millisecond, 15 * time.Millisecond},
	}
	stallingMachine = machine{
		Processor{MessageTime: 25 * time.Microsecond, StealShare: 0.5, Stall: Latency{10 * time.Millisecond, 50 * time.Millisecond}},
		typicalMachine.sync,
	}
	saturatedMachine = machine{
		Processor{MessageTime: 70 * time.Microsecond, StealShare: 0.6, Stall: Latency{2 * time.Millisecond, 15 * time.Millisecond}},
		slowMachine.sync,
	}
)

// slowVoters describes a cluster under the standard load whose last downCount voters are killed. The slowCount voters
// before them run on slow, and the others on typicalMachine.
type slowVoters struct {
	size, downCount, slowCount int
	slow                       machine
}

func (v slowVoters) listSlowVoters() []protocol.MemberID {
	return listRange(protocol.MemberID(v.size-v.downCount-v.slowCount), v.slowCount)
}

func (v slowVoters) newLoad(duration time.Duration) paymentLoad {
	load := paymentLoad{
		size: v.size, rate: 40_000, hop: 10 * time.Millisecond, sync: typicalMachine.sync, duration: duration,
		idleCount: v.downCount, extraTimeout: 20 * baseTimeout,
	}
	// A session sends each payment alone until it knows the schedule of its origin.
	rampUp := load
	rampUp.rate, rampUp.duration = load.rate/10, baseTimeout
	load.applyFaults = func(s *Simulation) {
		s.Kill(s.ListReplicas()[v.size-v.downCount:]...)
		s.SetProcessor(typicalMachine.processor, s.ListReplicas()...)
		for _, voter := range v.listSlowVoters() {
			s.SetProcessor(v.slow.processor, voter)
			s.SetQueueLatency(voter, environment.QueueLog, v.slow.sync)
		}
		runPaymentLoad(s, rampUp)
	}
	return load
}

func TestSaturatedNeededVoterGetsFewerBlocksAndNoBatchesToRelay(t *testing.T) {
	t.Parallel()
	voters := slowVoters{size: 31, downCount: 10, slowCount: 2, slow: saturatedMachine}
	load := voters.newLoad(2 * time.Second)
	applyFaults := load.applyFaults
	var simulation *Simulation
	var relayRequests *Filter
	load.applyFaults = func(s *Simulation) {
		applyFaults(s)
		s.RunFor(baseTimeout)
		simulation, relayRequests = s, s.Record(MatchKinds(protocol.KindRelayRequest).SentTo(s.ListReplicas(s.GetLeader())...))
	}
	costs := measurePayments(t, load)
	slowRelayCount := 0
	for _, envelope := range relayRequests.Matched {
		if slices.Contains(voters.listSlowVoters(), envelope.Message.(*protocol.RelayRequest).Relay) {
			slowRelayCount++
		}
	}
	requireLimits(t, map[string]limitedValue{
		"blocks per second":                  {costs.blockRate, 38},
		"share of the slow voters' relaying": {float64(slowRelayCount) / float64(len(relayRequests.Matched)), 0.01},
		"awaited lanes":                      {float64(countMarks(simulation, "lane_awaits_acknowledgments")), 0},
		"hops in the median":                 {float64(costs.p50) / float64(load.hop), 20},
		"hops in the slowest 1%":             {float64(costs.p99) / float64(load.hop), 30},
	})
}

var slowVoterCases = []struct {
	name string
	slowVoters
}{
	{"no fault", slowVoters{31, 0, 3, slowMachine}},
	{"10 down", slowVoters{31, 10, 0, slowMachine}},
	{"10 down, slow disk", slowVoters{31, 10, 1, slowDiskMachine}},
	{"10 down, 1 slow", slowVoters{31, 10, 1, slowMachine}},
	{"10 down, 3 slow", slowVoters{31, 10, 3, slowMachine}},
	{"10 down, 1 stalling", slowVoters{31, 10, 1, stallingMachine}},
	{"10 down, 1 saturated", slowVoters{31, 10, 1, saturatedMachine}},
	{"10 down, 3 saturated", slowVoters{31, 10, 3, saturatedMachine}},
	{"33 down, 5 slow", slowVoters{100, 33, 5, slowMachine}},
	{"33 down, 1 saturated", slowVoters{100, 33, 1, saturatedMachine}},
}

// BenchmarkSlowNeededVoter reports simulated times and counts; see journal/slow-needed-voter.md.
func BenchmarkSlowNeededVoter(b *testing.B) {
	for _, test := range slowVoterCases {
		b.Run(test.name, func(b *testing.B) {
			var costs paymentCosts
			for b.Loop() {
				costs = measurePayments(b, test.newLoad(6*time.Second))
			}
			costs.reportMetrics(b)
		})
	}
}
