package demo

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
)

type rejoin struct {
	id       int
	fault    string
	duration time.Duration
}

// report collects the results of one run.
type report struct {
	rejoins []rejoin
	load    *bench.Result
	agreed  localcluster.Status

	// mutex guards the latencies of each second before the first fault, which the generator reports.
	mutex            sync.Mutex
	hasFaults        bool
	faultFreeSeconds []bench.Latencies
}

func (r *report) addProgress(progress bench.Progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasFaults && progress.MaxMs > 0 {
		r.faultFreeSeconds = append(r.faultFreeSeconds, progress.Latencies)
	}
}

func (r *report) endFaultFreePhase() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasFaults = true
}

// write prints the report, and returns an error if a check failed.
func (r *report) write(output io.Writer, replicaCount int) error {
	fmt.Fprintln(output, "\nRejoin time, until a replica votes in the current view and has caught up:")
	for _, entry := range r.rejoins {
		fmt.Fprintf(output, "  replica %-3d %-21s %5.2f s\n", entry.id, entry.fault, entry.duration.Seconds())
	}
	load := r.load
	fmt.Fprintf(output, "Throughput  %d payments saved per second; %d offered, %d saved, %d wrong\n",
		load.SavedPerSecond, load.Offered, load.Saved, load.Wrong)
	if len(r.faultFreeSeconds) > 0 {
		slices.SortFunc(r.faultFreeSeconds, func(a, b bench.Latencies) int { return cmp.Compare(a.P99Ms, b.P99Ms) })
		median := r.faultFreeSeconds[len(r.faultFreeSeconds)/2]
		fmt.Fprintf(output, "Latency     p50 %.0f ms, p99 %.0f ms in the median second before the faults\n", median.P50Ms, median.P99Ms)
	}
	fmt.Fprintf(output, "Latency     p50 %.0f ms, p99 %.0f ms over the whole run; longest commit gap %.0f ms\n",
		load.P50Ms, load.P99Ms, load.LongestGapMs)
	if err := load.Err(); err != nil {
		return err
	}
	if executedCount := int64(r.agreed.ExecutedInstructions); executedCount != load.Saved {
		return fmt.Errorf("agreement check: the replicas executed %d payments, but clients saw %d saved", executedCount, load.Saved)
	}
	_, err := fmt.Fprintf(output, "Agreement   passed: all %d replicas executed exactly the %d saved payments, up to block %d with hash %.16s\n",
		replicaCount, load.Saved, r.agreed.LastExecuted, r.agreed.BlockHash)
	return err
}
