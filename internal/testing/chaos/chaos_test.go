package chaos

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/history"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func TestTopologyFindsQuorums(t *testing.T) {
	tests := map[string]struct {
		step              scenario.Step
		resolved          resolvedStep
		byzantineReplicas []int
		connected         []int
		canCommit         bool
	}{
		"two isolated": {step: scenario.Step{Action: scenario.Isolate}, resolved: resolvedStep{ids: []int{0, 3}}, connected: []int{1, 2, 4, 5, 6}, canCommit: true},
		"2-3-2":        {step: scenario.Step{Action: scenario.Partition}, resolved: resolvedStep{groups: [][]int{{0, 1}, {2, 3, 4}, {5, 6}}}},
		"one cannot receive": {
			step: scenario.Step{Action: scenario.Isolate, OneWay: scenario.Incoming}, resolved: resolvedStep{ids: []int{1}},
			connected: []int{0, 2, 3, 4, 5, 6}, canCommit: true,
		},
		"a quorum only with a Byzantine replica": {step: scenario.Step{Action: scenario.Isolate}, resolved: resolvedStep{ids: []int{0, 1}}, byzantineReplicas: []int{6}, canCommit: true},
	}
	for name, test := range tests {
		topology := topology{voters: []int{0, 1, 2, 3, 4, 5, 6}, isByzantine: make([]bool, 7), isUp: slices.Repeat([]bool{true}, 7), cuts: network.Cuts{}}
		for _, byzantineReplica := range test.byzantineReplicas {
			topology.isByzantine[byzantineReplica] = true
		}
		test.resolved.Step = &test.step
		topology.applyStep(test.resolved)
		if connected := topology.findConnectedQuorum(); !slices.Equal(connected, test.connected) || topology.canCommit() != test.canCommit {
			t.Errorf("%s: connected = %v, canCommit = %t, expected %v and %t", name, connected, topology.canCommit(), test.connected, test.canCommit)
		}
	}
}

func TestCommitGapExcludesIdleTimeAndTimeWithoutQuorum(t *testing.T) {
	start := time.Unix(1000, 0)
	getTime := func(milliseconds int) int64 {
		return start.Add(time.Duration(milliseconds) * time.Millisecond).UnixNano()
	}
	analysis := newLoadAnalysis(start, []time.Duration{0, time.Second, 2 * time.Second, 9 * time.Second}, []checker.Interval{{Start: getTime(2010), End: getTime(8000)}})
	for _, times := range [][2]int{{0, 10}, {900, 920}, {990, 1300}, {1100, 1310}, {2005, 8040}} {
		analysis.addRecord(&history.Record{Due: getTime(times[0]), Done: getTime(times[1]), Outcome: history.Saved, Instructions: make([][]byte, 1)})
	}
	// A gap includes the millisecond in which its first request became due.
	if actual, expected := analysis.findLongestGaps(), []float64{21, 311, 40}; !slices.Equal(actual, expected) {
		t.Errorf("gaps = %v, expected %v", actual, expected)
	}
	if first := analysis.phases.listPeriods()[0]; first.SavedPerSecond != 2 || first.Max < 310 || first.Max > 313 {
		t.Errorf("first phase = %+v, expected 2 saved per second and a maximum of 310 ms", first)
	}
}

func TestRejoinIsTimedOnlyWhenCurrentAndVoting(t *testing.T) {
	m, healed := newMonitor(nil, make([]bool, 4)), time.Now().Add(-promisedRejoinTime-time.Second)
	m.applyChange(change{connected: []int{0, 1, 2}})
	for id := range 3 {
		m.replicas[id].rejoining = nil
	}
	m.applyChange(change{began: healed, connected: []int{0, 1, 2, 3}, kind: afterCut})
	for index, status := range []localcluster.Status{
		{View: 1, LastExecuted: 9, Voting: true}, {View: 2, LastExecuted: 8, Voting: true}, {View: 2, LastExecuted: 9}, {View: 2, LastExecuted: 9, Voting: true},
	} {
		if m.checkRejoinDeadlines(); len(m.violations) != 1 {
			t.Fatalf("violations = %v, expected one for the late rejoin", m.violations)
		}
		now := healed.Add(time.Duration(index+1) * time.Second)
		status.ID, status.State = 3, "active"
		sample := localcluster.Sample{Status: status, RequestTime: now, ResponseTime: now}
		m.tracker.Observe([]localcluster.Sample{sample, {Status: localcluster.Status{View: 2, LastCommitted: 9}, RequestTime: now}})
		m.timeRejoin(&sample)
	}
	if actual := m.measureOutages(); len(actual) != 1 || actual[0].Name != afterCut.name || actual[0].Value != 4 || actual[0].IsMet() {
		t.Errorf("measurements = %+v, expected one missed rejoin of 4 s", actual)
	}
}

func TestLagCountsTheTimeBehindAndTheTimeWithoutAVote(t *testing.T) {
	m, start := newMonitor(nil, make([]bool, 4)), time.Now()
	m.replicas[3].isConnected = true
	m.replicas[3].returnedAt = start
	// The cluster commits block N at second N.
	for second, round := range []struct {
		lastExecuted uint64
		isVoting     bool
		expected     time.Duration
	}{
		{0, true, 0}, {0, true, 0}, {0, true, time.Second}, {3, false, time.Second}, {4, false, 2 * time.Second}, {5, true, 2 * time.Second},
	} {
		now := start.Add(time.Duration(second) * time.Second)
		status := localcluster.Status{ID: 3, LastExecuted: round.lastExecuted, Voting: round.isVoting}
		sample := localcluster.Sample{Status: status, RequestTime: now, ResponseTime: now}
		m.tracker.Observe([]localcluster.Sample{sample, {Status: localcluster.Status{LastCommitted: uint64(second)}, RequestTime: now}})
		m.recordLag(&sample)
		if actual := m.getLongestLag(); actual != round.expected {
			t.Errorf("the longest lag at second %d is %s, expected %s", second, actual, round.expected)
		}
	}
}

func TestDiskFaultsDamageContentAndNotPadding(t *testing.T) {
	directory := t.TempDir()
	content := slices.Concat(bytes.Repeat([]byte{0xff}, 1000), make([]byte, 100_000))
	for name, data := range map[string][]byte{"1.log": content, "2.log": make([]byte, 10)} {
		if err := os.WriteFile(filepath.Join(directory, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	pattern := filepath.Join(directory, "*.log")
	if err := truncateLastFile(pattern, 1); err != nil {
		t.Fatal(err)
	}
	if err := flipBits(pattern, 3, rand.New(rand.NewPCG(1, 1))); err != nil {
		t.Fatal(err)
	}
	actual, err := os.ReadFile(filepath.Join(directory, "1.log"))
	flipCount := 0
	for _, value := range actual {
		flipCount += bits.OnesCount8(^value)
	}
	if err != nil || len(actual) != 999 || flipCount != 3 {
		t.Errorf("the file has %d bytes and %d flipped bits, error %v, expected 999 and 3", len(actual), flipCount, err)
	}
	if err := flipBits(filepath.Join(directory, "*.index"), 1, nil); err == nil {
		t.Error("a pattern without files was accepted")
	}
}

func TestReplicasThatCannotVoteFormNoQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		cuts      network.Cuts
		hungDisks map[int]bool
		lostVotes []int
		expected  bool
	}{
		"one lost disk":                 {lostVotes: []int{0}, expected: true},
		"two lost disks":                {lostVotes: []int{0, 1}},
		"a lost and a hung disk":        {lostVotes: []int{0}, hungDisks: map[int]bool{1: true}},
		"a lost disk and a one-way cut": {lostVotes: []int{0}, cuts: network.Cuts{{From: 1, To: 2}: true}},
	} {
		topology := topology{voters: []int{0, 1, 2, 3}, isByzantine: []bool{3: true}, isUp: slices.Repeat([]bool{true}, 4), cuts: test.cuts, hungDisks: test.hungDisks}
		if actual := topology.hasVotingQuorum(func(id int) bool { return slices.Contains(test.lostVotes, id) }); actual != test.expected {
			t.Errorf("%s: hasVotingQuorum = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRunThatEndsWithoutQuorumHasNoCommitGap(t *testing.T) {
	start := time.Unix(1000, 0)
	var noQuorum periods
	noQuorum.update(true, start, start)
	analysis := newLoadAnalysis(start, []time.Duration{0, time.Minute}, noQuorum)
	analysis.addRecord(&history.Record{Due: start.UnixNano(), Done: start.Add(time.Minute).UnixNano()})
	if actual := analysis.findLongestGaps()[0]; actual > 1 {
		t.Errorf("gap = %.0f ms, expected at most 1 ms", actual)
	}
}
