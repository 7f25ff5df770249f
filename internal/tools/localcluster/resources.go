package localcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/wait"
)

const (
	// BytesPerMB is the unit of the reported memory and disk figures.
	BytesPerMB = 1e6

	// diskReserve exceeds what a cluster at its peak writes between a check and the end of its processes.
	diskReserve       = 2_000_000_000
	diskCheckInterval = 100 * time.Millisecond
)

// ReadMemory returns the current and the highest resident memory of a process.
func ReadMemory(processID int) (residentMB, peakMB float64, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return float64(status.VmRSS) / BytesPerMB, float64(status.VmHWM) / BytesPerMB, err
}

// RunWithDiskReserve calls run, and cancels its context before the file system of directory is full: when
// less than diskReserve is free, or less than half of the initial free space if that is smaller.
func RunWithDiskReserve(ctx context.Context, directory string, run func(context.Context) error) error {
	return runWithReserve(ctx, func() (uint64, error) {
		var statistics unix.Statfs_t
		if err := unix.Statfs(directory, &statistics); err != nil {
			return 0, fmt.Errorf("read the free space of %s: %w", directory, err)
		}
		return statistics.Bavail * uint64(statistics.Frsize), nil
	}, run)
}

func runWithReserve(ctx context.Context, readFreeBytes func() (uint64, error), run func(context.Context) error) error {
	initialBytes, err := readFreeBytes()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, diskCheckInterval) == nil {
			if freeBytes, err := readFreeBytes(); err != nil {
				cancel(err)
			} else if freeBytes < min(diskReserve, initialBytes/2) {
				cancel(fmt.Errorf("stopped with %.0f of %.0f MB free in the data directory; lower the load or use a larger disk",
					float64(freeBytes)/BytesPerMB, float64(initialBytes)/BytesPerMB))
			}
		}
	}()
	err = run(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
