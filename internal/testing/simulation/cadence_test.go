package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// paymentLoad is an open-loop load of single payments. Each member has a Zipf share of it, and a gateway beside its replica.
type paymentLoad struct {
	size, rate int
	hop        time.Duration
	sync       Latency
	duration   time.Duration
	// silentCount is the number of voters, every third one, that send no vote and forward no certificate.
	silentCount int
	// idleCount is the number of members, the last ones, that send nothing.
	idleCount int
	// applyFaults, if set, precedes the warm-up. extraTimeout lengthens the wait for the last payments.
	applyFaults  func(*Simulation)
	extraTimeout time.Duration
}

// paymentCosts is the result of a paymentLoad. The latencies leave out the hop of the replies. The rates are those of a
// mean replica in one second.
type paymentCosts struct {
	p50, p99 time.Duration
	// writeRate counts the moments at which a replica sends anything to a peer.
	writeRate, voteWriteRate, batchRate, requestRate, blockRate float64
}

// sentPayments are those of one request, by the times at which they were due.
type sentPayments struct {
	submission *Submission
	dueTimes   []time.Duration
}

// getSendDelay is the method of the production client.
func getSendDelay(c *client) time.Duration {
	if c.session == nil {
		return 0
	}
	return max(c.session.GetNextSendTime()-c.clock.getTime(c.simulation.Now()), 0)
}

// startGateway submits payments at rate, and collects them for as long as the session of member asks.
func startGateway(s *Simulation, member protocol.MemberID, rate float64, endAt time.Duration, sent *[]sentPayments) {
	const paddingSize = 64
	var dueTimes []time.Duration
	c := s.clients[member]
	sendRequest := func() {
		*sent = append(*sent, sentPayments{s.SubmitToPreferredOrigin(protocol.KeyID(member), len(dueTimes), paddingSize), dueTimes})
		dueTimes = nil
	}
	var addPayment func()
	scheduleNext := func() { s.After(time.Duration(s.random.ExpFloat64()/rate*float64(time.Second)), addPayment) }
	addPayment = func() {
		if s.Now() >= endAt {
			return
		}
		dueTimes = append(dueTimes, s.Now())
		if len(dueTimes) == 1 {
			s.After(getSendDelay(c), sendRequest)
		}
		scheduleNext()
	}
	scheduleNext()
}

func runPaymentLoad(s *Simulation, load paymentLoad) (sent []sentPayments) {
	const skew = 1.1
	shareSum := 0.0
	for member := range load.size {
		shareSum += math.Pow(float64(member+1), -skew)
	}
	for member := range protocol.MemberID(load.size - load.idleCount) {
		startGateway(s, member, float64(load.rate)*math.Pow(float64(member+1), -skew)/shareSum, s.Now()+load.duration, &sent)
	}
	s.RunFor(load.duration + baseTimeout/10)
	s.WaitForSavedRequests(baseTimeout + load.extraTimeout)
	return sent
}

// write stands for everything that one event sends to one peer.
type write struct {
	from, to protocol.MemberID
	at       time.Duration
}

// recordWrites collects the writes that hold a message of kinds, by default of any kind.
func recordWrites(s *Simulation, kinds ...protocol.Kind) map[write]bool {
	writes := map[write]bool{}
	s.Record(Match{Kinds: kinds, Predicate: func(envelope Envelope) bool {
		writes[write{envelope.From, envelope.To, s.Now()}] = true
		return false
	}})
	return writes
}

func measurePayments(t testing.TB, load paymentLoad) (costs paymentCosts) {
	config := Config{
		Size: load.size, ClientCount: load.size, RetryTimeout: NoRetryTimeout, CheckpointBlocks: 1 << 30, CheckpointBytes: 1 << 40,
		Network: Conditions{Delay: Latency{100 * time.Microsecond, 100*time.Microsecond + load.hop/10}},
	}
	_, err := Run(config, func(s *Simulation) {
		s.SetRoute(Route{ExtraDelay: load.hop / 2}, s.ListReplicas()...)
		for _, replica := range s.ListReplicas() {
			s.SetQueueLatency(replica, environment.QueueLog, load.sync)
		}
		s.EnterFirstView()
		s.RunFor(2 * baseTimeout)
		for index := range protocol.MemberID(load.silentCount) {
			s.Drop(MatchKinds(protocol.KindVote, protocol.KindCertificate).SentBy(3*index + 2))
		}
		if load.applyFaults != nil {
			load.applyFaults(s)
		}
		warmUp := load
		warmUp.duration = baseTimeout
		runPaymentLoad(s, warmUp)
		writes := recordWrites(s)
		voteWrites := recordWrites(s, protocol.KindVote)
		batchWrites := recordWrites(s, protocol.KindBatch, protocol.KindRelayRequest)
		firstBlock := s.GetLastExecuted()
		sent := runPaymentLoad(s, load)
		var latencies []time.Duration
		for _, request := range sent {
			for _, dueAt := range request.dueTimes {
				latencies = append(latencies, request.submission.SavedAt-dueAt)
			}
		}
		slices.Sort(latencies)
		seconds := load.duration.Seconds()
		getRate := func(recorded map[write]bool) float64 { return float64(len(recorded)) / seconds / float64(load.size) }
		costs = paymentCosts{
			p50: latencies[len(latencies)/2], p99: latencies[len(latencies)*99/100],
			writeRate: getRate(writes), voteWriteRate: getRate(voteWrites), batchRate: getRate(batchWrites),
			requestRate: float64(len(sent)) / seconds, blockRate: float64(s.GetLastExecuted()-firstBlock) / seconds,
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return costs
}

func TestEachBlockCostsAboutOneWriteToEachPeerAndOneRequestOfEachMember(t *testing.T) {
	t.Parallel()
	load := paymentLoad{size: 31, rate: 40_000, hop: 10 * time.Millisecond, sync: Latency{3 * time.Millisecond, 4 * time.Millisecond}, duration: time.Second}
	costs := measurePayments(t, load)
	perPeerAndBlock := costs.blockRate * float64(load.size-1)
	requireLimits(t, map[string]limitedValue{
		"writes with votes":      {costs.voteWriteRate / perPeerAndBlock, 1.3},
		"writes":                 {costs.writeRate / perPeerAndBlock, 1.9},
		"signed requests":        {costs.requestRate / perPeerAndBlock, 1.3},
		"hops in the median":     {float64(costs.p50) / float64(load.hop), 7},
		"hops in the slowest 1%": {float64(costs.p99) / float64(load.hop), 8.5},
	})
}

type limitedValue struct{ actual, limit float64 }

func requireLimits(t *testing.T, values map[string]limitedValue) {
	t.Helper()
	for name, value := range values {
		if value.actual > value.limit || math.IsNaN(value.actual) {
			t.Errorf("%s: %.2f, expected at most %.2f", name, value.actual, value.limit)
		}
	}
}

func (costs paymentCosts) reportMetrics(b *testing.B) {
	b.ReportMetric(costs.p50.Seconds()*1000, "p50-ms")
	b.ReportMetric(costs.p99.Seconds()*1000, "p99-ms")
	b.ReportMetric(costs.writeRate, "writes/s")
	b.ReportMetric(costs.voteWriteRate, "vote-writes/s")
	b.ReportMetric(costs.batchRate, "batches/s")
	b.ReportMetric(costs.requestRate, "requests/s")
	b.ReportMetric(costs.blockRate, "blocks/s")
}

// BenchmarkSinglePayments reports simulated times and counts for the standard load; see journal/one-clock.md.
func BenchmarkSinglePayments(b *testing.B) {
	disk, fastDisk := Latency{2500 * time.Microsecond, 4 * time.Millisecond}, Latency{100 * time.Microsecond, 300 * time.Microsecond}
	for _, load := range []paymentLoad{
		{size: 31, rate: 40_000, hop: 10 * time.Millisecond, sync: disk},
		{size: 31, rate: 40_000, hop: 10 * time.Millisecond, sync: fastDisk},
		{size: 31, rate: 40_000, sync: disk},
		{size: 31, rate: 400, hop: 10 * time.Millisecond, sync: disk},
		{size: 31, rate: 400, sync: fastDisk},
		{size: 31, rate: 40, hop: 10 * time.Millisecond, sync: disk},
		{size: 31, rate: 40_000, hop: 10 * time.Millisecond, sync: disk, silentCount: 10},
		{size: 100, rate: 40_000, hop: 10 * time.Millisecond, sync: disk},
		{size: 100, rate: 40_000, hop: 10 * time.Millisecond, sync: disk, silentCount: 33},
		{size: 100, rate: 40_000, sync: disk},
		{size: 100, rate: 40_000, sync: disk, silentCount: 33},
		{size: 7, rate: 15_000, hop: 50 * time.Millisecond, sync: disk},
	} {
		b.Run(fmt.Sprintf("size=%d,rate=%d,hop=%v,sync=%v,silent=%d", load.size, load.rate, load.hop, load.sync.Max, load.silentCount), func(b *testing.B) {
			load.duration = 2 * time.Second
			var costs paymentCosts
			for b.Loop() {
				costs = measurePayments(b, load)
			}
			costs.reportMetrics(b)
		})
	}
}
