package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// listFaultyRuns returns the number of faulty leaders that follow each correct one in the views from first to end.
func listFaultyRuns(committee *protocol.Committee, faulty []protocol.MemberID, first, end int) (lengths []int) {
	for view := first; view < end; view++ {
		if !slices.Contains(faulty, committee.Leader(protocol.View(view))) {
			lengths = append(lengths, 0)
		} else if len(lengths) > 0 {
			lengths[len(lengths)-1]++
		}
	}
	return lengths
}

// chooseFaultyLeaders spares the first leader. The "worst" placement has the longest run within two rounds.
func chooseFaultyLeaders(committee *protocol.Committee, placement string) (faulty []protocol.MemberID) {
	size, maxFaulty, first := committee.VoterCount(), committee.MaxFaulty(), committee.Leader(1)
	if stride := map[string]int{"consecutive": 1, "scattered": 3}[placement]; stride > 0 {
		for index := range maxFaulty {
			faulty = append(faulty, protocol.MemberID((int(first)+1+index*stride)%size))
		}
	}
	for start, longest := protocol.View(2), 0; placement == "worst" && int(start) < 2*size; start++ {
		var candidate []protocol.MemberID
		for view := start; len(candidate) < maxFaulty; view++ {
			if leader := committee.Leader(view); leader != first && !slices.Contains(candidate, leader) {
				candidate = append(candidate, leader)
			}
		}
		if length := slices.Max(listFaultyRuns(committee, candidate, 1, 2*size+1)); length > longest {
			faulty, longest = candidate, length
		}
	}
	return faulty
}

// BenchmarkLeaderOrder makes each correct leader hand over after a timeout, for two rounds of views. A faulty
// leader commits its first, empty block and no batch. Requests are small, because the runs are long.
func BenchmarkLeaderOrder(b *testing.B) {
	const requestSize = 700
	for _, size := range []int{16, 31} {
		for _, placement := range []string{"none", "scattered", "consecutive", "worst"} {
			for _, order := range []string{"fixed", "shuffled", "demoting"} {
				for seed := uint64(1); seed <= 3 && (placement != "worst" || order == "shuffled"); seed++ {
					b.Run(fmt.Sprintf("%d/%s/%s/%d", size, placement, order, seed), func(b *testing.B) {
						config := newSkewedConfig(size, false)
						config.Seed, config.ShufflesLeaders = seed, order == "shuffled"
						config.AdjustTuning = func(tuning *environment.Tuning) { tuning.DemoteLeaders = order == "demoting" }
						config.Byzantine = listScriptedByzantine(chooseFaultyLeaders(newCluster(&config), placement)...)
						runMeasurement(b, config, requestSize, func(m *measurement) { measureLeaderRounds(b, m) })
					})
				}
			}
		}
	}
}

func measureLeaderRounds(b *testing.B, m *measurement) {
	m.Drop(Match{Predicate: func(envelope Envelope) bool {
		switch message := envelope.Message.(type) {
		case *protocol.Proposal:
			return m.processes[envelope.From].isFaulty && len(message.Block.Batches) > 0
		case *protocol.Suspect:
			return m.processes[envelope.From].isFaulty
		}
		return false
	}})
	roundStarts := []time.Duration{m.Now()}
	m.measureCosts(b, func() {
		for round := 1; round <= 2; round++ {
			for int(m.GetView()) < round*m.config.Size {
				view, leader := m.GetView(), m.GetLeader()
				for _, voter := range m.ListReplicas(leader) {
					m.Inject(leader, voter, m.GetIdentity(leader).NewSuspect(view))
				}
				m.pollUntil(time.Minute, pollInterval, func() error {
					if m.GetView() == view || m.processes[m.GetLeader()].isFaulty {
						return fmt.Errorf("no correct leader has followed view %d", view)
					}
					return nil
				})
				m.RunFor(baseTimeout)
			}
			roundStarts = append(roundStarts, m.Now())
		}
	})
	m.drainLoad()
	m.reportLatency(b, "", roundStarts[0], roundStarts[2])
	m.reportLatency(b, "first-", roundStarts[0], roundStarts[1])
	m.reportLatency(b, "second-", roundStarts[1], roundStarts[2])
	faulty := m.ListReplicas(m.ListCorrectReplicas()...)
	b.ReportMetric(float64(slices.Max(listFaultyRuns(m.Committee, faulty, 1, int(m.GetView())))), "longest-run")
}

// BenchmarkShuffledRuns counts the faulty leaders that follow a correct one, for one faulty set over many rounds.
func BenchmarkShuffledRuns(b *testing.B) {
	const size, roundCount, clusterCount = 31, 100_000, 256
	lengths := listFaultyRuns(newCluster(&Config{Size: size, ShufflesLeaders: true}), listRange(2, 10), 0, size*roundCount)
	runCounts, worstCounts := map[int]int{}, map[int]int{}
	for _, length := range lengths {
		runCounts[length]++
	}
	for seed := range uint64(clusterCount) {
		committee := newCluster(&Config{Seed: seed, Size: size, ShufflesLeaders: true})
		worstCounts[slices.Max(listFaultyRuns(committee, chooseFaultyLeaders(committee, "worst"), 1, 2*size+1))]++
	}
	b.Logf("runs by length: %v; clusters by their worst-case run: %v", runCounts, worstCounts)
}
