package simulation

import (
	"fmt"
	"io"
	"testing"
)

func requireSeedPasses(t *testing.T, seed Seed) Result {
	t.Helper()
	result, err := RunSeed(seed, nil)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestSeedReproducesItsTrace(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for number := range uint64(20) {
		seed := Seed{Number: number}
		expected := requireSeedPasses(t, seed)
		// Tracing must not change the run, or the replay command would not show the failure.
		actual, err := RunSeed(seed, io.Discard)
		if err != nil || actual.TraceDigest != expected.TraceDigest || actual.EventCount != expected.EventCount {
			t.Errorf("seed %d: second run has digest %x, %d events and error %v, expected digest %x and %d events",
				number, actual.TraceDigest, actual.EventCount, err, expected.TraceDigest, expected.EventCount)
		}
		digests[expected.TraceDigest] = true
	}
	if len(digests) != 20 {
		t.Errorf("20 seeds have %d distinct digests", len(digests))
	}
}

// The counts keep the test quick; cmd/viewsync-simulate runs large ranges.
func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	for _, group := range []struct {
		size, count       int
		byzantineReplicas ByzantinePolicy
	}{{4, 60, ByzantineNever}, {4, 60, ByzantineAlways}, {5, 20, ByzantineMixed}, {7, 40, ByzantineMixed}, {13, 4, ByzantineAlways}, {31, 2, ByzantineAlways}} {
		t.Run(fmt.Sprintf("size_%d_liars_%s", group.size, group.byzantineReplicas), func(t *testing.T) {
			t.Parallel()
			for number := range uint64(group.count) {
				requireSeedPasses(t, Seed{Number: 1000 + number, Size: group.size, Byzantine: group.byzantineReplicas})
			}
		})
	}
}

func TestSeedsReachViewChangesTransfersAndRecoveries(t *testing.T) {
	t.Parallel()
	var total Result
	for number := range uint64(40) {
		result := requireSeedPasses(t, Seed{Number: 2000 + number, Size: 4, Byzantine: ByzantineNever})
		total.ViewChangeCount += min(result.ViewChangeCount, 1)
		total.TransferCount += min(result.TransferCount, 1)
		total.RecoveryCount += min(result.RecoveryCount, 1)
	}
	if min(total.ViewChangeCount, total.TransferCount, total.RecoveryCount) < 2 {
		t.Errorf("of 40 seeds, %d changed view, %d transferred a snapshot and %d recovered, expected at least 2 each",
			total.ViewChangeCount, total.TransferCount, total.RecoveryCount)
	}
}

// Any change to the protocol or the fault generator gives a seed another schedule, so a regression needs a script.
func TestSeedsFromScatteredRanges(t *testing.T) {
	t.Parallel()
	for _, seed := range []Seed{
		{Number: 1150, Byzantine: ByzantineNever},
		{Number: 2765, Byzantine: ByzantineNever},
		{Number: 6096, Byzantine: ByzantineNever},
		{Number: 40289},
		{Number: 313999},
		{Number: 314488},
		{Number: 328817},
		{Number: 12003223},
		{Number: 12003275},
		{Number: 419709, Byzantine: ByzantineAlways},
		{Number: 427020, Byzantine: ByzantineAlways},
		{Number: 298, Size: 31, Byzantine: ByzantineAlways},
		{Number: 6999, Size: 31, Byzantine: ByzantineAlways},
		{Number: 428, Size: 31, Byzantine: ByzantineAlways},
		{Number: 5750, Size: 31, Byzantine: ByzantineAlways},
	} {
		requireSeedPasses(t, seed)
	}
	for _, number := range []uint64{
		90384, 115542, 123080, 198969, 224464, 277424, 287299, 314819, 351641, 362593, 423674, 522668, 620870, 631146, 711497, 714460, 826215, 828456, 838391, 884680,
		41582, 2514379, 2721331,
	} {
		requireSeedPasses(t, Seed{Number: number, Byzantine: ByzantineAlways})
	}
}

func BenchmarkSeed(b *testing.B) {
	for _, size := range []int{4, 7, 31} {
		b.Run(fmt.Sprintf("replicas=%d", size), func(b *testing.B) {
			for number := uint64(0); b.Loop(); number++ {
				if _, err := RunSeed(Seed{Number: number, Size: size, Byzantine: ByzantineAlways}, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
