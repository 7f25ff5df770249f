package localcluster

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
)

// openShellCluster returns a cluster whose replicas run a shell script.
func openShellCluster(t *testing.T, script string, onExit func(int, error)) *Cluster {
	t.Helper()
	cluster, err := CreateTemporary(config.NewInitOptions(4), Options{
		Command: func(int, string) []string { return []string{"sh", "-c", script} },
		OnExit:  onExit,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Remove(); err != nil {
			t.Error(err)
		}
	})
	return cluster.Cluster
}

func TestSignalsControlProcesses(t *testing.T) {
	cluster := openShellCluster(t, "exec sleep 60", func(_ int, err error) { t.Errorf("OnExit called with %v", err) })
	if err := cluster.Start(cluster.ListIDs()...); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Start(0); err == nil {
		t.Error("a second Start of replica 0 succeeded")
	}
	killedPID := cluster.GetPID(0)
	cluster.Kill(0)
	if _, err := os.Stat(fmt.Sprintf("/proc/%d", killedPID)); err == nil {
		t.Errorf("process %d exists after Kill", killedPID)
	}
	cluster.Pause(1, 2)
	if err := cluster.Stop(1); err != nil {
		t.Errorf("Stop of a paused replica: %v", err)
	}
	if actual := cluster.ListRunning(); !slices.Equal(actual, []int{3}) {
		t.Errorf("running replicas are %v, expected [3]", actual)
	}
	cluster.Resume(2)
	if err := cluster.Start(0); err != nil {
		t.Fatal(err)
	}
	if actual := cluster.ListRunning(); !slices.Equal(actual, []int{0, 2, 3}) {
		t.Errorf("running replicas are %v, expected [0 2 3]", actual)
	}
	if err := cluster.CheckProcesses(); err != nil {
		t.Errorf("CheckProcesses after requested exits: %v", err)
	}
}

func TestUnrequestedExitReportsTheLastLogLine(t *testing.T) {
	exits := make(chan error, 1)
	cluster := openShellCluster(t, "echo starting; echo 'viewsync: port is busy' >&2; exit 3", func(_ int, err error) { exits <- err })
	if err := cluster.Start(2); err != nil {
		t.Fatal(err)
	}
	const expected = "replica 2 ended with exit status 3: port is busy"
	if actual := (<-exits).Error(); actual != expected {
		t.Errorf("OnExit error is %q, expected %q", actual, expected)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := cluster.WaitForView(ctx, 1); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("WaitForView error is %v, expected %q", err, expected)
	}
}
