package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// report sums the outcomes of seeds.
type report struct {
	seedCount, failureCount int
	blockCount, savedCount  int
	simulatedTime           time.Duration
	// digest is the sum of the trace digests, so it does not depend on the order of completion.
	digest                uint64
	convergence, progress durationSummary
	// sizes, milestones and marks count seeds.
	sizes      map[int]int
	milestones map[string]int
	marks      map[string]int
}

// durationSummary collects one duration of each seed.
type durationSummary struct {
	// counts is indexed by the duration in milliseconds.
	counts      []int
	total       int
	slowest     time.Duration
	slowestSeed uint64
}

func (d *durationSummary) add(seed uint64, duration time.Duration) {
	index := int(duration.Milliseconds())
	d.counts = append(d.counts, make([]int, max(0, index+1-len(d.counts)))...)
	d.counts[index]++
	d.total++
	if d.total == 1 || duration > d.slowest {
		d.slowest, d.slowestSeed = duration, seed
	}
}

func (d *durationSummary) getPercentile(percent int) time.Duration {
	remaining := (d.total*percent + 99) / 100
	for index, count := range d.counts {
		if remaining -= count; remaining <= 0 {
			return time.Duration(index) * time.Millisecond
		}
	}
	return 0
}

func (d *durationSummary) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, maximum %v (seed %d)", d.getPercentile(50), d.getPercentile(99), d.slowest, d.slowestSeed)
}

func newReport() *report {
	return &report{sizes: map[int]int{}, milestones: map[string]int{}, marks: map[string]int{}}
}

func (r *report) add(finished outcome) {
	result := &finished.result
	r.seedCount++
	if finished.err != nil {
		r.failureCount++
	}
	r.blockCount += result.BlockCount
	r.savedCount += result.SavedCount
	r.simulatedTime += result.Duration
	r.digest += result.TraceDigest
	r.convergence.add(finished.seed, result.ConvergenceTime)
	r.progress.add(finished.seed, result.ProgressTime)
	r.sizes[result.Size]++
	r.milestones["liars"] += min(result.ByzantineCount, 1)
	r.milestones["twins"] += min(result.TwinCount, 1)
	r.milestones["a view change"] += min(result.ViewChangeCount, 1)
	r.milestones["an epoch change"] += min(result.EpochChangeCount, 1)
	r.milestones["a snapshot transfer"] += min(result.TransferCount, 1)
	r.milestones["a recovery of lost votes"] += min(result.RecoveryCount, 1)
	for name := range result.Marks {
		r.marks[name]++
	}
}

func (r *report) format(firstSeed uint64, elapsed time.Duration) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds from %d in %v, %d failed, trace digest %016x\n",
		r.seedCount, firstSeed, elapsed.Round(time.Millisecond), r.failureCount, r.digest)
	fmt.Fprintf(&text, "%v simulated, %d blocks committed, %d requests saved\n", r.simulatedTime.Round(time.Second), r.blockCount, r.savedCount)
	fmt.Fprintf(&text, "heal to convergence: %v\nheal to all voting and all saved: %v\n", &r.convergence, &r.progress)
	text.WriteString("\nSeeds with:\n")
	for _, size := range slices.Sorted(maps.Keys(r.sizes)) {
		fmt.Fprintf(&text, "%10d  %d replicas\n", r.sizes[size], size)
	}
	writeCounts(&text, r.milestones)
	text.WriteString("\nSeeds in which a correct replica reached a marked branch:\n")
	writeCounts(&text, r.marks)
	return text.String()
}

func writeCounts(text *strings.Builder, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(text, "%10d  %s\n", counts[name], name)
	}
}
