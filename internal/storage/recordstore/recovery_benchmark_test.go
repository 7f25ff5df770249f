package recordstore_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
)

var (
	s3Endpoint     = flag.String("s3", "", "URL of an S3 service on loopback with the bucket history, the key test-id and the secret test-secret")
	pageCacheBytes = flag.Uint64("page-cache", 1<<30, "bytes of disk I/O after which the gateway's files are evicted from the page cache")
	recoveryRate   = flag.Int("recovery-rate", 12_000, "payments per second during a recovery")
)

const (
	linkBytesPerSecond = 125e6
	linkRoundTrip      = 20 * time.Millisecond
	// maxRecoveredLatencyMs is the p99 of one second up to which the gateway has no backlog.
	maxRecoveredLatencyMs = 1000
)

// storeLink delays each request to the object store, and limits all answers together.
type storeLink struct {
	limiter                                    *rate.Limiter
	uploadedSize, downloadedSize, requestCount atomic.Int64
}

type limitedResponse struct {
	http.ResponseWriter
	link *storeLink
}

func (r limitedResponse) Write(data []byte) (int, error) {
	r.link.downloadedSize.Add(int64(len(data)))
	time.Sleep(r.link.limiter.ReserveN(time.Now(), len(data)).Delay())
	return r.ResponseWriter.Write(data)
}

func connectStore(b *testing.B, memberDirectory string) *storeLink {
	target, err := url.Parse(*s3Endpoint)
	require.NoError(b, err)
	link, proxy := &storeLink{limiter: rate.NewLimiter(linkBytesPerSecond, 256<<10)}, httputil.NewSingleHostReverseProxy(target)
	proxy.Transport, proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 256}, log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		link.uploadedSize.Add(max(request.ContentLength, 0))
		link.requestCount.Add(1)
		time.Sleep(linkRoundTrip)
		proxy.ServeHTTP(limitedResponse{writer, link}, request)
	}))
	b.Cleanup(server.Close)
	settings := fmt.Sprintf("[gateway]\ndisabled = true\n[history.s3]\nendpoint = %q\nbucket = 'history'\naccess_key_id = 'test-id'\nsecret_key_file = 's3.key'\n", server.URL)
	require.NoError(b, errors.Join(os.WriteFile(filepath.Join(memberDirectory, "s3.key"), []byte("test-secret"), 0o600),
		os.WriteFile(filepath.Join(memberDirectory, config.SettingsFileName), []byte(settings), 0o600)))
	return link
}

// limitPageCache evicts the whole index at once, which is harsher than the kernel's limit of the same size.
func limitPageCache(ctx context.Context, gateway procfs.Proc, indexDirectory string) {
	for evictedAt := uint64(0); wait.Sleep(ctx, 20*time.Millisecond) == nil; {
		if transfers, err := gateway.IO(); err == nil && transfers.ReadBytes+transfers.WriteBytes > evictedAt+*pageCacheBytes {
			evictedAt = transfers.ReadBytes + transfers.WriteBytes
			evictIndex(indexDirectory)
		}
	}
}

// measureRecovery starts a gateway under load, and prints when it first paid and when its backlog had ended for good.
func measureRecovery(b *testing.B, name, binary, memberDirectory, indexDirectory string) {
	evictIndex(indexDirectory)
	startTime := time.Now()
	runGateway(b, binary, memberDirectory, func(process procfs.Proc) {
		ctx, cancel := context.WithCancel(b.Context())
		var limiter sync.WaitGroup
		defer limiter.Wait()
		defer cancel()
		limiter.Go(func() { limitPageCache(ctx, process, indexDirectory) })
		waitForGateway(b, memberDirectory, "/readyz", nil, func() bool { return true })
		readyDuration := time.Since(startTime)
		recoveredDuration := readyDuration
		offerLoad(b, memberDirectory, process, bench.Load{Rate: *recoveryRate, Duration: *loadDuration}, func(progress bench.Progress) {
			if progress.Elapsed < *loadDuration && (progress.P99Ms > maxRecoveredLatencyMs || progress.P99Ms == 0) {
				recoveredDuration = time.Since(startTime)
			}
		})
		fmt.Printf("%d keys, from %s: ready after %.2f s, no backlog after %.2f s\n", *heldKeyCount, name, readyDuration.Seconds(), recoveredDuration.Seconds())
	})
}

func waitForGateway(b *testing.B, memberDirectory, path string, answer any, isExpected func() bool) {
	directory, err := config.LoadDirectory(memberDirectory)
	require.NoError(b, err)
	client, err := api.NewClient(directory, "")
	require.NoError(b, err)
	defer client.Close()
	require.WaitUntil(b, time.Hour, "the gateway answers "+path, func() bool {
		return client.Call(b.Context(), http.MethodGet, path, nil, answer) == nil && isExpected()
	})
}

// BenchmarkRecovery starts a gateway under load from a copy of a large index, and then from its checkpoint.
func BenchmarkRecovery(b *testing.B) {
	if *s3Endpoint == "" {
		b.Skip("it needs -s3")
	}
	binary := getBinary(b)
	for b.Loop() {
		indexDirectory := filepath.Join(b.TempDir(), "index")
		memberDirectory := startFilledCluster(b, binary, indexDirectory)
		measureRecovery(b, "a copy", binary, memberDirectory, indexDirectory)
		link, startTime := connectStore(b, memberDirectory), time.Now()
		runGateway(b, binary, memberDirectory, func(procfs.Proc) {
			var status struct {
				DiskLoss checkpoint.DiskLoss `json:"disk_loss"`
			}
			waitForGateway(b, memberDirectory, "/readyz", nil, func() bool { return true })
			waitForGateway(b, memberDirectory, "/v1/status", &status, func() bool { return status.DiskLoss.RecoverySource == checkpoint.SourceCheckpoint })
			fmt.Printf("published %d MB in %.0f s; the status estimates %d s\n", link.uploadedSize.Load()/1e6, time.Since(startTime).Seconds(), status.DiskLoss.RecoverySeconds)
		})
		require.NoError(b, errors.Join(os.RemoveAll(indexDirectory), os.RemoveAll(filepath.Join(indexDirectory, "../incoming"))))
		link.requestCount.Store(0)
		measureRecovery(b, "a checkpoint", binary, memberDirectory, indexDirectory)
		fmt.Printf("downloaded %d MB in %d requests\n", link.downloadedSize.Load()/1e6, link.requestCount.Load())
	}
}
