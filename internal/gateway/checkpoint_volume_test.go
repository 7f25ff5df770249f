package gateway

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/require"
)

func TestArchiveLinkWithoutItsVolumeIsACheckpointProblem(t *testing.T) {
	cluster := newCheckpointCluster(t)
	cluster.directories[0].Settings.Gateway.CheckpointDirectory = ""
	path := archive.GetPath(cluster.directories[0].Path)
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "unmounted"), path))
	gateway := cluster.startGateway(0)
	hasProblem := func() bool {
		return strings.Contains(fmt.Sprint(gateway.gateway.health.ListProblems()), "gateway_checkpoint_failing")
	}
	require.WaitUntil(t, 30*time.Second, "the problem appears", hasProblem)
	require.NoError(t, os.Remove(path))
	require.WaitUntil(t, 30*time.Second, "a gateway without a location has no problem", func() bool { return !hasProblem() })
}

func TestSharedFileSystemIsAFailureOnlyAfterAnUnmount(t *testing.T) {
	volumes := &volumeChecker{checkpointPath: filepath.Join(t.TempDir(), "archive"), outboxPath: t.TempDir()}
	checkTarget := func(target string) error {
		require.NoError(t, errors.Join(os.RemoveAll(volumes.checkpointPath), os.Symlink(target, volumes.checkpointPath)))
		return volumes.checkVolumes()
	}
	require.ErrorIs(t, checkTarget(t.TempDir()), checkpoint.ErrNoLocation)
	// The check only reads the device number.
	require.NoError(t, checkTarget(os.DevNull))
	require.ErrorContains(t, checkTarget(t.TempDir()), "unmounted")
}

func TestUnmountedVolumeIsAFailureAfterARestart(t *testing.T) {
	checkpointPath, dataPath := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	outboxPath, markerPath := filepath.Join(dataPath, "gateway"), filepath.Join(dataPath, "checkpoint-volume")
	checkAfterRestart := func() error {
		return (&volumeChecker{checkpointPath: checkpointPath, outboxPath: outboxPath}).checkVolumes()
	}
	require.NoError(t, errors.Join(os.Mkdir(outboxPath, 0o700), os.Symlink(os.DevNull, checkpointPath)))
	require.NoError(t, checkAfterRestart())
	require.NoError(t, errors.Join(os.Remove(checkpointPath), os.Mkdir(checkpointPath, 0o700)))
	err := checkAfterRestart()
	require.ErrorContains(t, err, "delete "+markerPath)
	require.Equal(t, errors.Is(err, checkpoint.ErrNoLocation), false)
	require.NoError(t, os.Remove(markerPath))
	require.ErrorIs(t, checkAfterRestart(), checkpoint.ErrNoLocation)
}
