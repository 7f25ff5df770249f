package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// measurement offers an open-loop Poisson load of 400 requests a second, three in ten through the last replica.
type measurement struct {
	*Simulation
	verifier *countingVerifier
	// submissions holds the requests of correct members.
	submissions []*Submission
	// executedAt holds, for each sequence, when f+1 correct replicas had executed it.
	executedAt []time.Duration
	isStopped  bool
}

// runMeasurement uses large segments, since each new segment costs syncs and a summary.
func runMeasurement(b *testing.B, config Config, requestSize int, script func(*measurement)) {
	defer func(size int) { storageOptions.SegmentSize = size }(storageOptions.SegmentSize)
	storageOptions.SegmentSize = 8 << 20
	if _, err := Run(config, func(s *Simulation) {
		m := &measurement{Simulation: s, verifier: &countingVerifier{Verifier: s.Committee.Verifier}}
		s.Committee.Verifier = m.verifier
		s.EnterFirstView()
		m.submitRequests(requestSize)
		m.sampleExecution()
		script(m)
	}); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
}

func (m *measurement) submitRequests(size int) {
	if m.isStopped {
		return
	}
	origin := m.random.IntN(m.config.Size - 1)
	if m.drawEvent(0.3) {
		origin = m.config.Size - 1
	}
	if p := m.processes[origin]; p.instance != nil {
		m.clients[origin].origin = p.replica
		if submission := m.clients[origin].submit(1, size); !p.isFaulty {
			m.submissions = append(m.submissions, submission)
		}
	}
	m.After(time.Duration(m.random.ExpFloat64()*float64(2500*time.Microsecond)), func() { m.submitRequests(size) })
}

func (m *measurement) sampleExecution() {
	var executed []protocol.Sequence
	for _, replica := range m.ListCorrectReplicas() {
		executed = append(executed, m.processes[replica].instance.lastExecuted)
	}
	slices.Sort(executed)
	for protocol.Sequence(len(m.executedAt)) <= executed[len(executed)-m.Committee.WeakQuorum()] {
		m.executedAt = append(m.executedAt, m.Now())
	}
	m.After(time.Millisecond/2, m.sampleExecution)
}

// measureCosts runs action, and reports what an average replica has used per second.
func (m *measurement) measureCosts(b *testing.B, action func()) {
	getTotals := func() map[string]float64 {
		totals, correct := map[string]float64{}, m.ListCorrectReplicas()
		for _, replica := range correct {
			p, count := m.processes[replica], float64(len(correct))
			totals["received-MB/s"] += float64(m.GetReceivedBytes(replica)) / 1e6 / count
			totals["disk-MB/s"] += float64(p.disk.GetTransferredBytes()) / 1e6 / count
			totals["syncs/s"] += float64(p.disk.GetSyncCount()) / count
			totals["signatures/s"] += float64(p.signatureCount) / count
		}
		running := slices.DeleteFunc(m.ListReplicas(), func(replica protocol.MemberID) bool { return !m.IsRunning(replica) })
		totals["checks/s"] = float64(m.verifier.checkCount) / float64(len(running))
		return totals
	}
	before, start := getTotals(), m.Now()
	action()
	for unit, total := range getTotals() {
		b.ReportMetric((total-before[unit])/(m.Now()-start).Seconds(), unit)
	}
}

func (m *measurement) drainLoad() {
	m.isStopped = true
	m.WaitForSavedRequests(time.Minute)
	last := m.GetLastExecuted()
	m.WaitUntil("f+1 correct replicas have executed every request", time.Minute, func() bool { return protocol.Sequence(len(m.executedAt)) > last })
}

// reportLatency covers the requests and the gaps that began from start to end. drainLoad has been called.
func (m *measurement) reportLatency(b *testing.B, prefix string, start, end time.Duration) {
	var latencies []time.Duration
	var gap time.Duration
	for _, submission := range m.submissions {
		if submission.SubmittedAt >= start && submission.SubmittedAt < end {
			latencies = append(latencies, m.executedAt[submission.Reply.Sequence]-submission.SubmittedAt)
		}
	}
	previousAt := start
	for sequence, at := range m.executedAt {
		if at > start && previousAt < end && len(m.GetExecutedBlock(protocol.Sequence(sequence)).Batches) > 0 {
			gap, previousAt = max(gap, at-previousAt), at
		}
	}
	slices.Sort(latencies)
	for unit, value := range map[string]time.Duration{
		"p50-ms": latencies[len(latencies)/2], "p99-ms": latencies[len(latencies)*99/100], "max-ms": slices.Max(latencies), "gap-ms": gap,
	} {
		b.ReportMetric(value.Seconds()*1000, prefix+unit)
	}
}
