package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const (
	warmUpDuration    = 6 * time.Second
	outageDuration    = 10 * time.Second
	leaderChangeCount = 2
	// stepInterval separates the faults, so that each starts from a cluster that commits.
	stepInterval = 2 * time.Second
)

// outage names the replicas that are away, by kind of fault.
type outage struct {
	paused, killed, erased []int
}

// planOutage picks f-1 replicas, at least one, among those that lead last after leader. With a killed
// leader, f replicas are then away.
func planOutage(replicaCount, maxFaulty, leader int) outage {
	ids := make([]int, max(1, maxFaulty-1))
	for index := range ids {
		ids[index] = (leader + replicaCount - 1 - index) % replicaCount
	}
	slices.Sort(ids)
	pausedEnd := (len(ids) + 1) / 2
	killedEnd := max(min(pausedEnd+1, len(ids)), len(ids)-1)
	return outage{paused: ids[:pausedEnd], killed: ids[pausedEnd:killedEnd], erased: ids[killedEnd:]}
}

func (o outage) listIDs() []int {
	return slices.Concat(o.paused, o.killed, o.erased)
}

func (o outage) getFault(id int) string {
	switch {
	case slices.Contains(o.paused, id):
		return "paused"
	case slices.Contains(o.killed, id):
		return "killed"
	}
	return "killed, disk erased"
}

func (d *demo) runScenario(ctx context.Context) error {
	if err := wait.Sleep(ctx, warmUpDuration); err != nil {
		return err
	}
	status, err := d.cluster.WaitForView(ctx, 1)
	if err != nil {
		return err
	}
	d.report.endFaultFreePhase()
	away := planOutage(d.ReplicaCount, status.MaxFaulty, status.Leader)
	outageStart := time.Now()
	if err := d.beginOutage(away); err != nil {
		return err
	}
	for range leaderChangeCount {
		if err := d.changeLeader(ctx); err != nil {
			return err
		}
	}
	if err := wait.Sleep(ctx, outageDuration-time.Since(outageStart)); err != nil {
		return err
	}
	if err := d.endOutage(ctx, away, status); err != nil {
		return err
	}
	return d.checkVoting(ctx, away.listIDs())
}

func (d *demo) beginOutage(away outage) error {
	d.cluster.Pause(away.paused...)
	d.logStep("Paused replicas %v", away.paused)
	if len(away.killed) > 0 {
		d.cluster.Kill(away.killed...)
		d.logStep("Killed replicas %v", away.killed)
	}
	for _, id := range away.erased {
		d.cluster.Kill(id)
		if err := os.RemoveAll(filepath.Join(config.GetReplicaPath(d.cluster.Directory, id), config.DataDirectoryName)); err != nil {
			return err
		}
		d.logStep("Killed replica %d and erased its disk", id)
	}
	return nil
}

func (d *demo) changeLeader(ctx context.Context) error {
	if err := wait.Sleep(ctx, stepInterval); err != nil {
		return err
	}
	formerLeader, rejoinTime, status, err := d.cluster.RestartLeader(ctx)
	if err != nil {
		return fmt.Errorf("leader change: %w", err)
	}
	d.logStep("Killed and restarted leader %d; replica %d leads view %d", formerLeader, status.Leader, status.View)
	d.report.rejoins = append(d.report.rejoins, rejoin{id: formerLeader, fault: "killed while leading", duration: rejoinTime})
	return nil
}

func (d *demo) endOutage(ctx context.Context, away outage, before localcluster.Status) error {
	current, err := d.cluster.WaitForView(ctx, 1)
	if err != nil {
		return err
	}
	ids := away.listIDs()
	d.logStep("Bringing back replicas %v, which missed %d views and %d payments",
		ids, current.View-before.View, current.ExecutedInstructions-before.ExecutedInstructions)
	start := time.Now()
	d.cluster.Resume(away.paused...)
	if err := d.cluster.Start(slices.Concat(away.killed, away.erased)...); err != nil {
		return err
	}
	durations, err := d.cluster.MeasureRejoin(ctx, start, ids...)
	if err != nil {
		return fmt.Errorf("rejoin: %w", err)
	}
	for index, id := range ids {
		d.report.rejoins = append(d.report.rejoins, rejoin{id: id, fault: away.getFault(id), duration: durations[index]})
	}
	d.logStep("All rejoined within %.2f s", slices.Max(durations).Seconds())
	return wait.Sleep(ctx, stepInterval)
}

// checkVoting pauses other replicas until every quorum needs all of returnedIDs, and expects commits.
func (d *demo) checkVoting(ctx context.Context, returnedIDs []int) error {
	others, err := d.cluster.PauseAllButQuorum(ctx, returnedIDs)
	if err != nil {
		return err
	}
	d.logStep("Paused replicas %v, so every commit now needs the votes of all that returned", others)
	if err := d.cluster.WaitForNewCommits(ctx); err != nil {
		return fmt.Errorf("commit with exactly a quorum: %w", err)
	}
	if err := wait.Sleep(ctx, stepInterval); err != nil {
		return err
	}
	start := time.Now()
	d.cluster.Resume(others...)
	durations, err := d.cluster.MeasureRejoin(ctx, start, others...)
	if err != nil {
		return fmt.Errorf("rejoin: %w", err)
	}
	d.logStep("Payments were still saved; the paused replicas rejoined within %.2f s", slices.Max(durations).Seconds())
	return wait.Sleep(ctx, stepInterval)
}
