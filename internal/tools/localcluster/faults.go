package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
)

// RestartLeader kills the leader and starts it again at once, which changes the view even if exactly a
// quorum is running. It returns the former leader, its rejoin time and a status in the new view.
func (c *Cluster) RestartLeader(ctx context.Context) (formerLeader int, rejoinTime time.Duration, status Status, err error) {
	before, err := c.WaitForView(ctx, 1)
	if err != nil {
		return 0, 0, Status{}, err
	}
	c.Kill(before.Leader)
	start := time.Now()
	if err := c.Start(before.Leader); err != nil {
		return 0, 0, Status{}, err
	}
	rejoinTimes, err := c.MeasureRejoin(ctx, start, before.Leader)
	if err != nil {
		return 0, 0, Status{}, err
	}
	status, err = c.WaitForView(ctx, before.View+1)
	return before.Leader, rejoinTimes[0], status, err
}

// PauseAllButQuorum pauses running replicas until exactly a quorum is left, and returns them. The leader
// and the replicas in keptIDs stay running.
func (c *Cluster) PauseAllButQuorum(ctx context.Context, keptIDs []int) ([]int, error) {
	status, err := c.WaitForView(ctx, 1)
	if err != nil {
		return nil, err
	}
	running := c.ListRunning()
	pauseCount := max(0, len(running)-status.Quorum)
	candidates := slices.DeleteFunc(running, func(id int) bool { return id == status.Leader || slices.Contains(keptIDs, id) })
	if len(candidates) < pauseCount {
		return nil, fmt.Errorf("replicas %v and leader %d are more than the quorum of %d", keptIDs, status.Leader, status.Quorum)
	}
	paused := candidates[len(candidates)-pauseCount:]
	c.Pause(paused...)
	return paused, nil
}

// WaitForNewCommits waits until the running replicas have committed a block that was proposed after the
// call, so that no earlier vote counts towards it. The cluster must be under load.
func (c *Cluster) WaitForNewCommits(ctx context.Context) error {
	var required uint64
	ids := c.ListRunning()
	_, err := c.WaitUntil(ctx, ids, func(samples []Sample) error {
		lowest := slices.MinFunc(samples, compareCommitted)
		if index := slices.IndexFunc(samples, func(sample Sample) bool { return sample.Err != nil }); index >= 0 {
			return samples[index].Err
		}
		if required == 0 {
			required = slices.MaxFunc(samples, compareCommitted).LastCommitted + environment.MaxPipelineDepth + 1
		}
		if lowest.LastCommitted < required {
			return fmt.Errorf("%s; expected a commit of sequence %d", &lowest, required)
		}
		return nil
	})
	return err
}

func compareCommitted(a, b Sample) int {
	return cmp.Compare(a.LastCommitted, b.LastCommitted)
}
