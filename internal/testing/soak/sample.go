package soak

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// sampleCount is the number of times that a run samples its processes.
const sampleCount = 400

func (r *runner) sampleProcesses(ctx context.Context) error {
	interval := max(r.Duration/sampleCount, 250*time.Millisecond)
	for offset := interval; offset <= r.Duration; offset += interval {
		if err := r.sleepUntil(ctx, offset); err != nil {
			return err
		}
		midpoint := offset - interval/2
		rate, p99 := r.recorder.closeInterval(midpoint, time.Since(r.startTime))
		r.Logger.Info("progress", "elapsed", offset, "business_day", payment.Date(r.businessDay.Load()), "payments_per_second", int(rate), "p99_ms", p99)
		for member, gateways := range r.gateways {
			r.sampleProcess(r.replicas.Cluster, member, fmt.Sprint("member ", member), midpoint, replicaMemory, replicaDisk, replicaFiles)
			for index, gateway := range gateways {
				r.sampleProcess(gateway.site, member, fmt.Sprintf("member %d/%d", member, index), midpoint, gatewayMemory, gatewayDisk, gatewayFiles)
			}
			r.checkStatus(ctx, member)
		}
		if err := r.removeOldArchives(); err != nil {
			return err
		}
		r.recorder.addPoint(archiveDisk, "online", midpoint, measureDiskMB(r.archivePath))
		r.recorder.addPoint(checkpointDisk, "all members", midpoint, measureDiskMB(r.checkpointPath))
	}
	return nil
}

// sampleProcess records nothing for a process that is down.
func (r *runner) sampleProcess(cluster *localcluster.Cluster, member int, line string, offset time.Duration, memory, disk, files *measure) {
	processID := cluster.GetPID(member)
	residentMB, _, memoryErr := localcluster.ReadMemory(processID)
	descriptors, descriptorErr := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	if memoryErr == nil && descriptorErr == nil {
		r.recorder.addPoint(memory, line, offset, residentMB)
		r.recorder.addPoint(files, line, offset, float64(len(descriptors)))
		r.recorder.addPoint(disk, line, offset, measureDiskMB(getDataPath(cluster, member)))
	}
}

func (r *runner) checkStatus(ctx context.Context, member int) {
	processID := r.replicas.GetPID(member)
	sample := r.replicas.GetSamples(ctx, []int{member})[0]
	if sample.Err != nil || processID != r.replicas.GetPID(member) || !sample.IsActive() {
		return
	}
	r.statuses.AddStatus(checker.Status{
		Replica: member, ProcessID: processID, Epoch: sample.Epoch, View: sample.View, LastExecuted: sample.LastExecuted,
		BlockHash: sample.BlockHash, ExecutedInstructions: sample.ExecutedInstructions,
	})
	for _, problem := range sample.Problems {
		// Clock advances by more than the tolerated skew while a peer's status is a few milliseconds old.
		if problem.Name != "clock_skew" {
			r.Logger.Warn("replica reports a problem", "member", member, "problem", problem.Name, "cause", problem.Cause)
		}
	}
}

// measureDiskMB counts allocated blocks, since a pruned log has holes. It skips files that are deleted meanwhile.
func measureDiskMB(directory string) float64 {
	const blockSize = 512
	var blockCount int64
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			blockCount += info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return float64(blockCount) * blockSize / localcluster.BytesPerMB
}
