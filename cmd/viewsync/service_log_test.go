package main

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// openFullPipe returns a pipe whose next write blocks.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = reader.Close() // The test may have closed it.
		require.NoError(t, writer.Close())
	})
	for writtenSize := 0; writtenSize == 0; {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		writtenSize, err = writer.Write(make([]byte, 4<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	// A supervisor's pipe is in blocking mode.
	require.NoError(t, syscall.SetNonblock(int(writer.Fd()), false))
	return reader, writer
}

func TestReplicaVotesWhileNobodyReadsItsLog(t *testing.T) {
	const follower = 3
	for name, isReaderClosed := range map[string]bool{"full pipe": false, "closed pipe": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 4)
			require.NoError(t, cluster.Stop(follower))
			reader, writer := openFullPipe(t)
			if isReaderClosed {
				require.NoError(t, reader.Close())
			}
			replica := newViewsyncCommand(t, "replica", "--dir", config.GetReplicaPath(cluster.Directory, follower))
			replica.Stderr = writer
			startCommand(t, replica)
			waitForReadiness(t, cluster, follower, http.StatusOK, "")

			// Replica 1 leads the first view. The next view and every commit need the follower.
			require.NoError(t, cluster.Stop(1))
			result := runViewsync(t, "bench", "--dir", cluster.Directory, "--rate", "100", "--duration", "200ms")
			require.Equal(t, result.exitCode, 0)

			require.NoError(t, replica.Process.Signal(syscall.SIGTERM))
			require.NoError(t, replica.Wait())
		})
	}
}

func TestFailedServiceExitsWhileNobodyReadsItsLog(t *testing.T) {
	for _, service := range []string{"replica", "gateway"} {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			command := newViewsyncCommand(t, service, "--dir", filepath.Join(t.TempDir(), "missing"))
			_, command.Stderr = openFullPipe(t)
			require.ErrorContains(t, command.Run(), "exit status 1")
		})
	}
}
