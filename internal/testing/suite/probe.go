package suite

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/history"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// gatewayWindowSize keeps about 7,000 payments of each session in flight in a closed loop, which 31 sessions need for
// 700,000 a second at a latency of 300 ms.
const gatewayWindowSize = 1 << 20

// ProbeLoad is a constant load.
type ProbeLoad struct {
	// Rate is 0 for a closed loop.
	Rate        int `json:"rate"`
	RequestSize int `json:"request_size"`
	// UsesGateways sends each request as an HTTP call to its member's own gateway.
	UsesGateways bool `json:"uses_gateways"`
	// IsUniform replaces the Zipf distribution over members and accounts.
	IsUniform bool `json:"uniform"`
	// The remaining fields are those of bench.Options.
	UsesPaymentStreams bool   `json:"uses_payment_streams"`
	ShedsLoad          bool   `json:"sheds_load"`
	IdleMembers        []int  `json:"idle_members"`
	IDSeed             uint64 `json:"id_seed"`
}

// Probe is one load on a new cluster without faults.
type Probe struct {
	ProbeLoad
	*bench.Result
	// SavedDuringOffer is per second. It excludes the drain, in which few sessions still have requests.
	SavedDuringOffer float64 `json:"saved_during_offer"`
	ViewChanges      int     `json:"view_changes"`
	BlockCount       uint64  `json:"blocks"`
	ReplicaCores     float64 `json:"replica_cores"`
	GeneratorCores   float64 `json:"generator_cores"`
	// CPUSeconds holds the CPU time of each replica, with its gateway.
	CPUSeconds []float64 `json:"cpu_seconds"`
	// LongestLagSeconds is the highest localcluster.RejoinTracker.GetLag of any replica.
	LongestLagSeconds float64 `json:"longest_lag_seconds"`
	// WrittenMB is what all replicas passed to the block layer. It is 0 on tmpfs.
	WrittenMB float64 `json:"written_mb"`
	// SentBytes holds the size of the messages that each replica sent to its peers, without TLS and TCP.
	SentBytes []float64 `json:"sent_bytes"`
	// PeakMemoryMB is the highest VmHWM of any replica.
	PeakMemoryMB float64 `json:"peak_memory_mb"`
	// SavedCounts and MemoryMB have one value per second. The latter is the mean VmRSS of the replicas.
	SavedCounts []int64   `json:"saved_counts"`
	MemoryMB    []float64 `json:"memory_mb"`
}

// usage is the resource usage of a set of processes.
type usage struct {
	cpuSeconds, writtenMB, meanMemoryMB, peakMemoryMB float64
	cpuSecondsByProcess                               []float64
}

func readUsage(processIDs ...int) (total usage, err error) {
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return usage{}, err
		}
		times, timesErr := process.Stat()
		residentMB, peakMB, memoryErr := localcluster.ReadMemory(processID)
		transfers, transfersErr := process.IO()
		if err := errors.Join(timesErr, memoryErr, transfersErr); err != nil {
			return usage{}, err
		}
		total.cpuSeconds += times.CPUTime()
		total.cpuSecondsByProcess = append(total.cpuSecondsByProcess, times.CPUTime())
		total.writtenMB += float64(transfers.WriteBytes) / localcluster.BytesPerMB
		total.meanMemoryMB += residentMB / float64(len(processIDs))
		total.peakMemoryMB = max(total.peakMemoryMB, peakMB)
	}
	return total, nil
}

// runProbe starts a cluster, offers load for the scaled duration, and removes it.
func (r *runner) runProbe(ctx context.Context, load ProbeLoad, duration time.Duration) (probe *Probe, err error) {
	err = r.runOnNewCluster(ctx, r.ReplicaCount, func(ctx context.Context, cluster *localcluster.Cluster) (err error) {
		probe, err = r.probeCluster(ctx, cluster, load, r.scaleDuration(duration))
		return err
	})
	return probe, err
}

// runOnNewCluster calls measure once the cluster is active and has been idle for IdleTime.
func (r *runner) runOnNewCluster(ctx context.Context, replicaCount int, measure func(context.Context, *localcluster.Cluster) error) (err error) {
	initOptions := config.NewInitOptions(replicaCount)
	initOptions.AccountCount = uint64(r.AccountCount)
	ledgerconfig.SelectRealisticAccounts(&initOptions.ClusterOptions)
	cluster, err := localcluster.CreateTemporary(initOptions, r.build.Cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Remove()) }()
	if err := cluster.Start(cluster.ListIDs()...); err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, localcluster.StartTimeout)
	defer cancel()
	if _, err := cluster.WaitForView(startContext, 1); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, r.IdleTime); err != nil {
		return err
	}
	return localcluster.RunWithDiskReserve(ctx, cluster.Directory, func(ctx context.Context) error { return measure(ctx, cluster.Cluster) })
}

// probeCluster offers load to an active cluster for duration.
func (r *runner) probeCluster(ctx context.Context, cluster *localcluster.Cluster, load ProbeLoad, duration time.Duration) (*Probe, error) {
	initial := cluster.GetSamples(ctx, []int{0})[0]
	if initial.Err != nil {
		return nil, initial.Err
	}
	probe := &Probe{ProbeLoad: load}
	loadContext, endLoad := context.WithCancel(ctx)
	longestLag := make(chan time.Duration)
	go func() { longestLag <- measureLongestLag(loadContext, cluster) }()
	var profiler errgroup.Group
	startProfiler := func() {
		if r.build.ProfileDirectory != "" {
			outputDirectory := filepath.Join(r.build.ProfileDirectory, strconv.Itoa(len(r.result.Probes)))
			profiler.Go(func() error { return writeProfiles(ctx, cluster.Config, duration, outputDirectory) })
		}
	}
	err := errors.Join(probe.offerLoad(ctx, cluster, duration, startProfiler), profiler.Wait())
	endLoad()
	probe.LongestLagSeconds = (<-longestLag).Seconds()
	if err != nil {
		return nil, errors.Join(cluster.CheckProcesses(), err)
	}
	for _, sample := range cluster.GetSamples(ctx, cluster.ListIDs()) {
		if sample.Err != nil {
			return nil, sample.Err
		}
		probe.ViewChanges, probe.BlockCount = max(probe.ViewChanges, int(sample.View-initial.View)), max(probe.BlockCount, sample.LastCommitted-initial.LastCommitted)
	}
	r.result.Probes = append(r.result.Probes, probe)
	fmt.Fprintf(r.Progress, "rate %d, request size %d: %d saved/s, p50 %.1f ms, p99 %.1f ms, %.1f + %.1f cores, %d blocks, %.0f MB written, %.0f MB resident\n",
		load.Rate, load.RequestSize, probe.SavedPerSecond, probe.P50Ms, probe.P99Ms, probe.ReplicaCores, probe.GeneratorCores, probe.BlockCount, probe.WrittenMB, probe.PeakMemoryMB)
	return probe, probe.Err()
}

// measureLongestLag polls the replicas until ctx ends.
func measureLongestLag(ctx context.Context, cluster *localcluster.Cluster) (longestLag time.Duration) {
	const pollInterval = 250 * time.Millisecond
	var tracker localcluster.RejoinTracker
	for wait.Sleep(ctx, pollInterval) == nil {
		samples := cluster.GetSamples(ctx, cluster.ListIDs())
		tracker.Observe(samples)
		for index := range samples {
			if samples[index].Err == nil {
				longestLag = max(longestLag, tracker.GetLag(&samples[index]))
			}
		}
	}
	return longestLag
}

// offerLoad runs the load generator in this process and measures the resources that the load takes. It calls
// onStart once the sessions and connections are open.
func (p *Probe) offerLoad(ctx context.Context, cluster *localcluster.Cluster, duration time.Duration, onStart func()) error {
	var processIDs []int
	for _, id := range cluster.ListIDs() {
		processIDs = append(processIDs, cluster.GetPID(id))
	}
	options := bench.NewOptions(cluster.Directory)
	options.RequestSize = p.RequestSize
	options.UsesGateways = p.UsesGateways
	options.UsesPaymentStreams = p.UsesPaymentStreams
	options.ShedsLoad = p.ShedsLoad
	options.IdleMembers = p.IdleMembers
	options.IDSeed = p.IDSeed
	if p.UsesGateways {
		options.Session.WindowSize = gatewayWindowSize
	}
	if p.IsUniform {
		options.Skew = 0
	}
	var liveSavedCount atomic.Int64
	options.OnRecord = func(record *history.Record) {
		if record.Outcome == history.Saved {
			liveSavedCount.Add(int64(p.RequestSize))
		}
	}
	var savedCount int64
	var progressErr error
	options.OnProgress = func(progress bench.Progress) {
		current, err := readUsage(processIDs...)
		p.SavedCounts, p.MemoryMB = append(p.SavedCounts, progress.Saved-savedCount), append(p.MemoryMB, current.meanMemoryMB)
		savedCount, progressErr = progress.Saved, errors.Join(progressErr, err)
	}
	generator, err := bench.Start(ctx, options)
	if err != nil {
		return err
	}
	connectErr := generator.OpenConnections(ctx, p.Rate)
	sentBefore, err := readSentBytes(ctx, cluster)
	if err := errors.Join(connectErr, err); err != nil {
		_, finishErr := generator.Finish(ctx)
		return errors.Join(err, finishErr)
	}
	replicasBefore, replicasErr := readUsage(processIDs...)
	generatorBefore, generatorErr := readUsage(os.Getpid())
	onStart()
	offerStart := time.Now()
	offerErr := generator.Offer(ctx, bench.Load{Rate: p.Rate, Duration: duration})
	p.SavedDuringOffer = float64(liveSavedCount.Load()) / time.Since(offerStart).Seconds()
	p.Result, err = generator.Finish(ctx)
	if err := errors.Join(context.Cause(ctx), replicasErr, generatorErr, offerErr, progressErr, err); err != nil {
		return err
	}
	replicasAfter, replicasErr := readUsage(processIDs...)
	generatorAfter, generatorErr := readUsage(os.Getpid())
	p.ReplicaCores = (replicasAfter.cpuSeconds - replicasBefore.cpuSeconds) / p.ElapsedSeconds
	for index, seconds := range replicasAfter.cpuSecondsByProcess {
		p.CPUSeconds = append(p.CPUSeconds, seconds-replicasBefore.cpuSecondsByProcess[index])
	}
	p.GeneratorCores = (generatorAfter.cpuSeconds - generatorBefore.cpuSeconds) / p.ElapsedSeconds
	p.WrittenMB, p.PeakMemoryMB = replicasAfter.writtenMB-replicasBefore.writtenMB, replicasAfter.peakMemoryMB
	p.SentBytes, err = readSentBytes(ctx, cluster)
	for index := range p.SentBytes {
		p.SentBytes[index] -= sentBefore[index]
	}
	return errors.Join(replicasErr, generatorErr, err)
}

func readSentBytes(ctx context.Context, cluster *localcluster.Cluster) (sentBytes []float64, err error) {
	for _, id := range cluster.ListIDs() {
		total, err := cluster.SumCounter(ctx, id, "viewsync_transport_sent_bytes_total")
		if err != nil {
			return nil, err
		}
		sentBytes = append(sentBytes, total)
	}
	return sentBytes, nil
}
