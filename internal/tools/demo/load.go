package demo

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// StandardReplicaCount replicas take standardRate payments per second on standardCoreCount cores.
	StandardReplicaCount = 31
	standardRate         = 40_000
	standardCoreCount    = 24

	minRate = 200

	// replicasPerCore is how many replicas one core sustains with the default heartbeat and block intervals.
	replicasPerCore = 4

	// diskBytesPerRate is what one replica writes during the demo for each payment per second.
	diskBytesPerRate = 130 * 60
)

// machine holds the resources that limit the load.
type machine struct {
	coreCount     int
	freeDiskBytes int
}

func inspectMachine() (machine, error) {
	var fileSystem syscall.Statfs_t
	if err := syscall.Statfs(os.TempDir(), &fileSystem); err != nil {
		return machine{}, fmt.Errorf("temporary directory %s: %w", os.TempDir(), err)
	}
	// GOMAXPROCS reflects the CPU affinity and the cgroup's CPU limit.
	return machine{coreCount: runtime.GOMAXPROCS(0), freeDiskBytes: int(fileSystem.Bavail) * int(fileSystem.Bsize)}, nil
}

// chooseRate returns the payments per second to offer and, if that is below standardRate, the reason.
func (m machine) chooseRate(replicaCount int) (rate int, reason string) {
	rate = standardRate
	// Each request costs every replica a message and several blocks, so the rate falls faster than the cores.
	coreShare := float64(m.coreCount*StandardReplicaCount) / float64(standardCoreCount*replicaCount)
	if coreShare < 1 {
		rate, reason = int(standardRate*coreShare*(1+coreShare)/2), fmt.Sprintf("%d replicas share %d cores", replicaCount, m.coreCount)
	}
	if diskRate := m.freeDiskBytes / 2 / (diskBytesPerRate * replicaCount); diskRate < rate {
		rate, reason = diskRate, fmt.Sprintf("%s has %d MB free", os.TempDir(), m.freeDiskBytes/1e6)
	}
	return max(minRate, rate/100*100), reason
}

// chooseSettings returns the shared timing and the content of settings.toml, or zero values for the defaults.
// Heartbeats and blocks cost every replica CPU time whatever the load, so replicas that share few cores send
// fewer of both. The measurements are in journal/demo-on-small-machines.md.
func (m machine) chooseSettings(replicaCount int) (config.Protocol, string) {
	factor := (replicaCount-1)/(replicasPerCore*m.coreCount) + 1
	if factor == 1 {
		return config.Protocol{}, ""
	}
	statusInterval := protocol.NewDefaultParameters(replicaCount).StatusInterval * time.Duration(factor)
	blockInterval := statusInterval / 3
	return config.Protocol{StatusInterval: config.Duration{Duration: statusInterval}},
		fmt.Sprintf("[tuning]\nblock_interval = %q\nbatch_interval = %q\n", blockInterval, blockInterval/2)
}
