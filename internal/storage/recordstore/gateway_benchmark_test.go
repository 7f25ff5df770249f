package recordstore_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
)

var (
	heldKeyCount  = flag.Uint64("keys", 1_000_000, "number of keys that the gateway's index holds at the start")
	loadRates     = flag.String("rates", "50000", "payments per second of each phase, separated by commas; 0 finds the peak")
	loadDuration  = flag.Duration("duration", 5*time.Second, "duration of the load")
	cgroupPath    = flag.String("cgroup", "", "directory of a cgroup that limits the gateway's memory and page cache")
	binaryPath    = flag.String("binary", "", "viewsync program (default: build one)")
	replicaParent = flag.String("replica-parent", "", "directory for the replicas' data (default: TMPDIR, which holds the index)")
)

func openIndex(b *testing.B, memberDirectory, indexDirectory string) *recordstore.Store {
	directory, err := config.LoadDirectory(memberDirectory)
	require.NoError(b, err)
	key, err := directory.ReadGatewayKey()
	require.NoError(b, err)
	options := recordstore.NewOptions(nil, 0)
	options.GetKey, options.Purpose = func() ed25519.PrivateKey { return key }, "outbox"
	store, err := recordstore.Open(b.Context(), indexDirectory, options)
	require.NoError(b, err)
	return store
}

// evictIndex removes the index from the page cache. It skips a file that a merge has deleted meanwhile.
func evictIndex(indexDirectory string) {
	paths, _ := filepath.Glob(filepath.Join(indexDirectory, "*", "*"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			_ = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
	}
}

// startFilledCluster leaves none of the index in the page cache, where it would escape the gateway's limit.
func startFilledCluster(b *testing.B, binary, indexDirectory string) (memberDirectory string) {
	memberDirectory = startCluster(b, binary, filepath.Dir(indexDirectory))
	runGateway(b, binary, memberDirectory, func(process procfs.Proc) {
		offerLoad(b, memberDirectory, process, bench.Load{Rate: 1000, Duration: time.Second}, func(bench.Progress) {})
	})
	store := openIndex(b, memberDirectory, indexDirectory)
	require.NoError(b, errors.Join(store.AddRandomEntries(b.Context(), *heldKeyCount), store.Close()))
	evictIndex(indexDirectory)
	return memberDirectory
}

func countKeys(b *testing.B, memberDirectory, indexDirectory string) uint64 {
	store := openIndex(b, memberDirectory, indexDirectory)
	defer store.Close()
	return store.GetStatistics().KeyCount
}

func getBinary(b *testing.B) string {
	if *binaryPath != "" {
		return *binaryPath
	}
	binary := filepath.Join(b.TempDir(), "viewsync")
	require.NoError(b, exec.CommandContext(b.Context(), "go", "build", "-o", binary, "mirova.example/viewsync/cmd/viewsync").Run())
	return binary
}

// startCluster starts four replicas. Member 0 has no gateway yet, and keeps its outbox in outboxDirectory.
func startCluster(b *testing.B, binary, outboxDirectory string) (memberDirectory string) {
	options := config.NewInitOptions(4)
	ledgerconfig.SelectRealisticAccounts(&options.ClusterOptions)
	cluster, err := localcluster.CreateTemporary(options, localcluster.Options{Command: localcluster.NewReplicaCommand(binary), TemporaryParent: *replicaParent})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Remove()) })
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 0))
	require.NoError(b, err)
	require.NoError(b, errors.Join(
		os.WriteFile(filepath.Join(directory.Path, config.SettingsFileName), []byte("[gateway]\ndisabled = true\n"), 0o600),
		os.Symlink(outboxDirectory, directory.GetGatewayPath()),
		cluster.Start(cluster.ListIDs()...)))
	return directory.Path
}

func offerLoad(b *testing.B, memberDirectory string, gateway procfs.Proc, load bench.Load, onProgress func(bench.Progress)) (savedCount uint64) {
	options := bench.NewOptions(memberDirectory)
	options.UsesGateways = true
	options.OnProgress = func(progress bench.Progress) {
		onProgress(progress)
		if seconds := int(progress.Elapsed.Seconds()); seconds%10 == 0 {
			fmt.Printf("%4d s: %d saved, p50 %.0f ms, p99 %.0f ms\n", seconds, progress.Saved, progress.P50Ms, progress.P99Ms)
		}
	}
	// An overloaded gateway can otherwise prolong the drain without limit.
	ctx, cancel := context.WithTimeout(b.Context(), load.Duration+2*time.Minute)
	defer cancel()
	generator, err := bench.Start(ctx, options)
	require.NoError(b, err)
	offerErr := generator.Offer(ctx, load)
	result, err := generator.Finish(ctx)
	require.NoError(b, errors.Join(offerErr, err))
	transfers, transfersErr := gateway.IO()
	statistics, statisticsErr := gateway.Stat()
	status, statusErr := gateway.NewStatus()
	require.NoError(b, errors.Join(result.Err(), transfersErr, statisticsErr, statusErr))
	count := float64(result.Saved)
	fmt.Printf("offered %d/s: saved %.0f/s, %d refused, p50 %.0f ms, p99 %.0f ms, at most %d MB resident; each %.2f pages read, %.0f bytes written, %.0f us of CPU\n",
		load.Rate, float64(result.SavedPerSecond), result.Refused, result.P50Ms, result.P99Ms, status.VmHWM/1e6,
		float64(transfers.ReadBytes)/4096/count, float64(transfers.WriteBytes)/count, statistics.CPUTime()*1e6/count)
	return uint64(result.Saved)
}

// BenchmarkGateway pays with random IDs over HTTP through one gateway process with a large index.
func BenchmarkGateway(b *testing.B) {
	binary := getBinary(b)
	for b.Loop() {
		indexDirectory := filepath.Join(b.TempDir(), "index")
		memberDirectory := startFilledCluster(b, binary, indexDirectory)
		expectedCount := countKeys(b, memberDirectory, indexDirectory)
		for text := range strings.SplitSeq(*loadRates, ",") {
			rate, err := strconv.Atoi(text)
			require.NoError(b, err)
			runGateway(b, binary, memberDirectory, func(process procfs.Proc) {
				expectedCount += offerLoad(b, memberDirectory, process, bench.Load{Rate: rate, Duration: *loadDuration}, func(bench.Progress) {})
			})
			require.Equal(b, countKeys(b, memberDirectory, indexDirectory), expectedCount)
		}
	}
}

// runGateway runs a gateway process during use.
func runGateway(b *testing.B, binary, memberDirectory string, use func(procfs.Proc)) {
	gateway := exec.CommandContext(b.Context(), binary, "gateway", "--dir", memberDirectory)
	gateway.Stderr = os.Stderr
	require.NoError(b, gateway.Start())
	if *cgroupPath != "" {
		require.NoError(b, os.WriteFile(filepath.Join(*cgroupPath, "cgroup.procs"), []byte(strconv.Itoa(gateway.Process.Pid)), 0o600))
	}
	process, err := procfs.NewProc(gateway.Process.Pid)
	require.NoError(b, err)
	use(process)
	require.NoError(b, errors.Join(gateway.Process.Signal(os.Interrupt), gateway.Wait()))
}
