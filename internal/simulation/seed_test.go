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
	for number := range uint64(30) {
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
	if len(digests) != 30 {
		t.Errorf("30 seeds have %d distinct digests", len(digests))
	}
}

func BenchmarkSeed(b *testing.B) {
	for _, size := range []int{4, 7, 31} {
		b.Run(fmt.Sprintf("replicas=%d", size), func(b *testing.B) {
			for number := uint64(0); b.Loop(); number++ {
				if _, err := RunSeed(Seed{Number: number, Size: size, Liars: LiarsAlways}, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
