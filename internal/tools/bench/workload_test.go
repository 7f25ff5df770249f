package bench

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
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
	sample := &Result{Counts: Counts{Saved: 3}, latencies: newHistogram(), busiestLatencies: newHistogram(), shards: []int{0}, shardCount: 1}
	recordLatency(sample.latencies, time.Millisecond, 3)
	path := filepath.Join(f.TempDir(), "result")
	require.NoError(f, sample.WriteFile(path))
	data, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		merged := &Result{latencies: newHistogram(), busiestLatencies: newHistogram()}
		if merged.addResultFile(data) != nil {
			return
		}
		if merged.computeSummary(); merged.P50Ms < 0 {
			t.Fatalf("p50 is %v", merged.P50Ms)
		}
	})
}

func newStandardSource(t testing.TB) *paymentSource {
	generator := payment.AccountGenerator{MemberCount: 31, IsRealistic: true}
	w, err := newWorkload(&accounts{counts: slices.Repeat([]int{100_000}, 31), generator: generator}, 1.1, nil)
	require.NoError(t, err)
	return w.newSource(0, 0, 1)
}

func TestStandardPayloadsAreVaried(t *testing.T) {
	const paymentCount = 10_000
	source, uuidPattern := newStandardSource(t), regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	countries, referenceSizes := make(map[string]bool), make(map[int]bool)
	var amounts []int64
	for range paymentCount {
		transfer, _ := source.generateTransfer()
		if transfer.Validate() != nil || !uuidPattern.MatchString(transfer.ID) || !payment.IsValidIBAN(transfer.Debtor) {
			t.Fatalf("%+v is invalid, or lacks a UUID or an IBAN", transfer)
		}
		countries[transfer.Debtor[:2]], referenceSizes[len(transfer.Reference)] = true, true
		amounts = append(amounts, transfer.Amount)
	}
	slices.Sort(amounts)
	median, upper := amounts[paymentCount/2], amounts[paymentCount*95/100]
	if len(countries) < 7 || len(referenceSizes) < 20 || median < 3500 || median > 4500 || upper < 7*median {
		t.Errorf("%d countries, %d reference sizes, median amount %d, 95th percentile %d", len(countries), len(referenceSizes), median, upper)
	}
}

func BenchmarkGenerateRequest(b *testing.B) {
	source := newStandardSource(b)
	for b.Loop() {
		transfers, _ := source.generateRequest(100)
		_, err := encodeTransfers(transfers)
		require.NoError(b, err)
	}
}

func TestLinksOfParticipantsAreNoWrongAnswer(t *testing.T) {
	result := payment.AppendResult(nil, payment.Result{CreditorMember: 4, Links: [2]payment.Link{7}})
	if !(expectation{creditorMember: 4}).isMetBy(result) || (expectation{creditorMember: 5}).isMetBy(result) {
		t.Error("a linked result does not meet exactly the expectation of its creditor member")
	}
}
