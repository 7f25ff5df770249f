package bench

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestStandardPlanIsSkewedOverMembersAndEvenOverOrigins(t *testing.T) {
	shares, err := getMemberShares(slices.Repeat([]bool{true}, 31), NewOptions("").Skew)
	require.NoError(t, err)
	originLoads, total := make([]float64, 31), 0.0
	for _, plan := range planSessions(shares, getDefaultSessionCount(shares)) {
		originLoads[plan.origin] += plan.share
		total += plan.share
	}
	if shares[0] < 0.25 || slices.Max(originLoads) > 1.5/31 || math.Abs(total-1) > 1e-9 {
		t.Fatalf("member 0 has share %v, the busiest origin %v and all sessions %v", shares[0], slices.Max(originLoads), total)
	}
}

func TestZipfFollowsThePowerLaw(t *testing.T) {
	for _, skew := range []float64{0, 0.5, 1, 1.1} {
		z, random, counts := newZipf(100, skew), rand.New(rand.NewPCG(1, 1)), make([]float64, 100)
		for range 1_000_000 {
			counts[z.drawRank(random)]++
		}
		if actual, expected := counts[9]/counts[99], math.Pow(10, skew); math.Abs(actual/expected-1) > 0.1 {
			t.Errorf("skew %v: rank 10 is %v times as frequent as rank 100, expected %v", skew, actual, expected)
		}
	}
}

func FuzzAddResultFile(f *testing.F) {
	sample := &Result{Counts: Counts{Saved: 3}, latencies: newHistogram(), shards: []int{0}, shardCount: 1}
	recordLatency(sample.latencies, time.Millisecond, 3)
	path := filepath.Join(f.TempDir(), "result")
	require.NoError(f, sample.WriteFile(path))
	data, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		merged := &Result{latencies: newHistogram()}
		if merged.addResultFile(data) != nil {
			return
		}
		if merged.computeSummary(); merged.P50Ms < 0 {
			t.Fatalf("p50 is %v", merged.P50Ms)
		}
	})
}

func BenchmarkGenerateRequest(b *testing.B) {
	w, err := newWorkload(&accounts{counts: slices.Repeat([]int{100_000}, 31)}, 1.1)
	require.NoError(b, err)
	source := w.newSource(0, 0, 1)
	for b.Loop() {
		_, _, err := source.generateRequest(100)
		require.NoError(b, err)
	}
}
