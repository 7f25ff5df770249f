package suite

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
)

// writeProfiles writes CPU profiles of the next duration into outputDirectory: replica-ID.pprof for each replica of
// cluster, and generator.pprof for this process.
func writeProfiles(ctx context.Context, cluster *config.Cluster, duration time.Duration, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(outputDirectory, "generator.pprof"))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	var group errgroup.Group
	for id := range cluster.Replicas {
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", cluster.Replicas[id].AdminAddress, math.Ceil(duration.Seconds()))
		path := filepath.Join(outputDirectory, fmt.Sprintf("replica-%d.pprof", id))
		group.Go(func() error { return downloadProfile(ctx, url, path) })
	}
	return group.Wait()
}

func downloadProfile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has status %d, expected 200", url, response.StatusCode)
	}
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o644)
}
