package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/testing/chaos/slowdisk"
)

const (
	// conditionTimeout exceeds promisedRejoinTime, so that a late rejoin is still measured.
	conditionTimeout = 40 * time.Second
	// minBackfillTimeout is added to the length of the run so far.
	minBackfillTimeout = 60 * time.Second
)

// faultFreeActions are no fault by themselves.
var faultFreeActions = []scenario.Action{scenario.Wait, scenario.SetRate, scenario.Submit, scenario.Activate}

// resolvedStep is a step with its selectors resolved against the current leader.
type resolvedStep struct {
	*scenario.Step
	ids, peers []int
	groups     [][]int
	view       uint64 // the highest view before the step
}

func (r *runner) runStep(ctx context.Context, step *scenario.Step) error {
	if err := wait.Sleep(ctx, step.After.Duration); err != nil {
		return err
	}
	resolved, err := r.resolveStep(step)
	if err != nil {
		return err
	}
	if step.Phase != "" && r.phases[len(r.phases)-1].step != step {
		r.readCounters(ctx)
		r.phases = append(r.phases, phase{step: step, start: time.Since(r.start)})
	}
	if step.Action != scenario.Wait {
		r.addEvent(resolved.String())
	}
	if !slices.Contains(faultFreeActions, step.Action) {
		r.recordFault()
	}
	if err := r.performAction(ctx, resolved); err != nil {
		return err
	}
	if current := &r.phases[len(r.phases)-1]; current.step == step && current.appliedAt == 0 {
		current.appliedAt = time.Since(r.start)
	}
	if step.Until != "" {
		if err := r.waitForCondition(ctx, step.Until, resolved); err != nil {
			return fmt.Errorf("wait for %s: %w", step.Until, err)
		}
		r.logProgress("reached " + string(step.Until))
	}
	if step.ExpectViews > 0 {
		r.checkViewCount(step.ExpectViews)
	}
	return nil
}

func (r *runner) resolveStep(step *scenario.Step) (resolved resolvedStep, err error) {
	resolved.Step = step
	r.monitor.updateLocked(func() { resolved.view, r.roles.Leader = r.monitor.view, r.monitor.leader })
	if step.Replicas != "" {
		if resolved.ids, err = r.roles.Resolve(step.Replicas); err != nil {
			return resolved, err
		}
	}
	if step.Name != "" {
		r.roles.SetGroup(step.Name, resolved.ids)
	}
	if step.Peers != "" {
		if resolved.peers, err = r.roles.Resolve(step.Peers); err != nil {
			return resolved, err
		}
	}
	resolved.groups, err = r.roles.ResolvePartition(step.Groups)
	return resolved, err
}

func (s resolvedStep) String() string {
	words := []string{string(s.Action)}
	for _, ids := range slices.Concat([][]int{s.ids, s.peers}, s.groups) {
		if ids != nil {
			words = append(words, fmt.Sprint(ids))
		}
	}
	if s.OneWay != "" {
		words = append(words, string(s.OneWay))
	}
	if s.Rate != nil {
		words = append(words, fmt.Sprint(*s.Rate))
	}
	if s.MegabitsPerSecond > 0 {
		words = append(words, fmt.Sprintf("%g Mbit/s", s.MegabitsPerSecond))
	}
	if s.DownloadMegabitsPerSecond > 0 {
		words = append(words, fmt.Sprintf("%g Mbit/s down", s.DownloadMegabitsPerSecond))
	}
	if s.UploadMegabitsPerSecond > 0 {
		words = append(words, fmt.Sprintf("%g Mbit/s up", s.UploadMegabitsPerSecond))
	}
	if s.IsUplinkShared {
		words = append(words, "shared")
	}
	if s.LossPercent > 0 {
		words = append(words, fmt.Sprintf("%g%% loss", s.LossPercent))
	}
	if s.RoundTrip.Duration > 0 {
		words = append(words, fmt.Sprintf("round trips of %s to %s", s.RoundTrip, s.RoundTrip.Duration+s.Jitter.Duration))
	}
	if s.Delay.Duration > 0 {
		words = append(words, s.Delay.String())
	}
	words = append(words, s.Behaviors...)
	return fmt.Sprintf("%s in view %d", strings.Join(words, " "), s.view)
}

func (r *runner) performAction(ctx context.Context, step resolvedStep) error {
	switch step.Action {
	case scenario.Kill, scenario.Stop, scenario.Terminate, scenario.Start, scenario.Pause, scenario.Resume:
		return r.signalReplicas(step.Action, step.ids, step.RejoinTarget.Duration)
	case scenario.Stall:
		return r.stallReplicas(ctx, step)
	case scenario.Restart:
		return r.restartReplicas(ctx, step)
	case scenario.SaveDisk, scenario.RestoreDisk, scenario.EraseDisk, scenario.FlipBits, scenario.TruncateFile:
		for _, id := range step.ids {
			if err := r.changeDisk(step, id); err != nil {
				return fmt.Errorf("replica %d: %w", id, err)
			}
		}
	case scenario.Isolate, scenario.Partition, scenario.Cut, scenario.Heal:
		return r.changeLinks(ctx, step, func() { r.topology.applyStep(step) })
	case scenario.Flap:
		return r.flapLinks(ctx, step)
	case scenario.SetRate:
		return r.load.setRate(ctx, *step.Rate)
	case scenario.Submit:
		return r.load.submitRequest(ctx)
	case scenario.Activate:
		return r.activateMisbehavior(ctx, step.Behaviors)
	case scenario.SetLink:
		return r.setLinkConditions(ctx, step)
	case scenario.SlowDisk, scenario.ResumeDisk:
		r.setDiskDelay(step.ids, step.Delay.Duration, step.RejoinTarget.Duration)
	case scenario.HangDisk:
		r.setDiskDelay(step.ids, slowdisk.Forever, 0)
	case scenario.StopDNS, scenario.StartDNS:
		r.nameServers.IsFirstSilent.Store(step.Action == scenario.StopDNS)
	case scenario.RotateKeys, scenario.Move, scenario.AddMembers, scenario.AddObservers, scenario.RemoveMembers, scenario.ReplaceMembers, scenario.Upgrade, scenario.Vote:
		return r.changeMembership(ctx, step)
	case scenario.Wait:
	}
	return nil
}

// signalReplicas performs an action on processes.
func (r *runner) signalReplicas(action scenario.Action, ids []int, rejoinTarget time.Duration) error {
	if action == scenario.Start {
		r.terminations.Wait()
	}
	c := change{began: time.Now(), kind: afterRestart, ids: ids, target: rejoinTarget}
	switch action {
	case scenario.Start:
		if err := r.cluster.Start(ids...); err != nil {
			return err
		}
	case scenario.Kill:
		r.cluster.Kill(ids...)
	case scenario.Stop:
		r.stopReplicas(ids)
	case scenario.Terminate:
		r.terminations.Go(func() { r.stopReplicas(ids) })
	case scenario.Pause:
		r.monitor.roundMutex.Lock()
		r.cluster.Pause(ids...)
		r.monitor.roundMutex.Unlock()
	default:
		c.kind = afterPause
		r.cluster.Resume(ids...)
	}
	for _, id := range ids {
		r.topology.isUp[id] = slices.Contains(r.topology.voters, id) && (action == scenario.Start || action == scenario.Resume && r.cluster.GetPID(id) != 0)
	}
	r.publishTopology(c)
	return nil
}

func (r *runner) stopReplicas(ids []int) {
	if err := r.cluster.Stop(ids...); err != nil {
		r.addViolation(violationCrash, "after SIGTERM, %v", err)
	}
}

// publishTopology tells the monitor who is connected now, and records the periods without a quorum.
func (r *runner) publishTopology(c change) {
	c.connected, c.isLoading = r.topology.findConnectedQuorum(), r.load.isRunning()
	c.quorum = r.topology.getQuorum()
	r.monitor.applyChange(c)
	// A terminated replica works until it exits, so it counts here for as long as it runs.
	running := topology{isUp: make([]bool, len(r.topology.isUp)), voters: r.topology.voters, cuts: r.topology.cuts}
	for _, id := range r.cluster.ListRunning() {
		running.isUp[id] = slices.Contains(running.voters, id)
	}
	// The step took effect between c.began and now. Each list gets the bounds that cannot report a false violation.
	// Like the times in the history, they follow the monotonic clock, so that a step of the wall clock moves neither.
	began, now := r.start.Add(c.began.Sub(r.start)), r.start.Add(time.Since(r.start))
	r.noCommit.update(!running.canCommit(), now, began)

	r.monitor.updateLocked(func() {
		r.noQuorum.update(!r.topology.hasVotingQuorum(func(id int) bool { return r.monitor.replicas[id].hasNewDisk }), began, now)
	})
}

func (r *runner) restartReplicas(ctx context.Context, step resolvedStep) error {
	for _, id := range step.ids {
		for _, action := range []scenario.Action{scenario.Stop, scenario.Start} {
			if err := r.signalReplicas(action, []int{id}, step.RejoinTarget.Duration); err != nil {
				return err
			}
		}
		if err := r.waitForCondition(ctx, scenario.Rejoined, step); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) changeDisk(step resolvedStep, id int) error {
	replicaPath := config.GetReplicaPath(r.cluster.Directory, id)
	dataPath, copyPath := filepath.Join(replicaPath, config.DataDirectoryName), replicaPath+"-saved"
	if step.Action == scenario.SaveDisk {
		// A copy of a paused process's files is what a crash-consistent volume snapshot holds.
		if r.topology.isUp[id] {
			r.monitor.roundMutex.Lock()
			defer r.monitor.roundMutex.Unlock()
			r.cluster.Pause(id)
			defer r.cluster.Resume(id)
		}
		r.diskSavedAt[id] = time.Now()
		return replaceDirectory(copyPath, dataPath)
	}
	if r.cluster.GetPID(id) != 0 {
		return fmt.Errorf("%s requires a replica that is stopped or killed", step.Action)
	}
	switch step.Action {
	case scenario.RestoreDisk:
		r.monitor.markNewDisk(id, r.diskSavedAt[id])
		if err := replaceDirectory(dataPath, copyPath); err != nil {
			return err
		}
		return syncFiles(dataPath)
	case scenario.EraseDisk:
		r.monitor.markNewDisk(id, r.start)
		return errors.Join(os.RemoveAll(dataPath), os.RemoveAll(filepath.Join(replicaPath, config.EpochsFileName)))
	case scenario.FlipBits:
		r.monitor.markNewDisk(id, r.start)
		return flipBits(filepath.Join(dataPath, step.Files), step.Count, r.random)
	default:
		r.monitor.markNewDisk(id, time.Now())
		return truncateLastFile(filepath.Join(dataPath, step.Files), step.Count)
	}
}

// applyStep updates the cuts for a step that acts on links.
func (t *topology) applyStep(step resolvedStep) {
	switch step.Action {
	case scenario.Isolate:
		t.cutLinks(step.ids, t.listOthers(step.ids), step.OneWay)
	case scenario.Partition:
		clear(t.cuts)
		for _, group := range step.groups {
			t.cutLinks(group, t.listOthers(group), "")
		}
	case scenario.Heal:
		maps.DeleteFunc(t.cuts, func(link network.Link, _ bool) bool {
			return step.ids == nil || slices.Contains(step.ids, link.From) || slices.Contains(step.ids, link.To)
		})
	default:
		t.cutLinks(step.ids, step.peers, step.OneWay)
	}
}

func (r *runner) changeLinks(ctx context.Context, step resolvedStep, updateCuts func()) error {
	c := change{began: time.Now(), kind: afterCut, target: step.RejoinTarget.Duration}
	updateCuts()
	if err := r.network.SetCuts(ctx, r.topology.cuts); err != nil {
		return err
	}
	r.publishTopology(c)
	return nil
}

func (r *runner) flapLinks(ctx context.Context, step resolvedStep) error {
	original := maps.Clone(r.topology.cuts)
	for index := range 2 * step.Count {
		updateCuts, duration := func() { r.topology.applyStep(step) }, step.Down.Duration
		if index%2 == 1 {
			updateCuts, duration = func() { r.topology.cuts = maps.Clone(original) }, step.Up.Duration
		}
		if err := r.changeLinks(ctx, step, updateCuts); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, duration); err != nil {
			return err
		}
	}
	return nil
}

// stallReplicas imitates a host that withholds the cores of a machine.
func (r *runner) stallReplicas(ctx context.Context, step resolvedStep) error {
	for range step.Count {
		r.cluster.Stall(step.Down.Duration, step.ids...)
		if err := wait.Sleep(ctx, step.Up.Duration); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) waitForCondition(ctx context.Context, condition scenario.Condition, step resolvedStep) error {
	m, timeout := r.monitor, conditionTimeout
	if condition == scenario.HistoryComplete {
		timeout = minBackfillTimeout + time.Since(r.start)
	}
	return m.waitUntil(ctx, timeout, func() error {
		switch condition {
		case scenario.Rejoined:
			return m.checkReplicas(m.listConnected(), func(r *replicaRecord) bool { return r.rejoining == nil })
		case scenario.HistoryComplete:
			return m.checkReplicas(m.listConnected(), func(r *replicaRecord) bool { return r.rejoining == nil && r.status.HistoryComplete })
		case scenario.NewView:
			if m.view <= step.view {
				return fmt.Errorf("the highest view is still %d", m.view)
			}
			return m.checkReplicas(m.listConnected(), func(r *replicaRecord) bool { return r.status.View == m.view && r.status.IsActive() })
		case scenario.InViewChange:
			return m.checkReplicas(step.ids, func(r *replicaRecord) bool { return r.status.State == "view_change" })
		default:
			return m.checkReplicas(step.ids, func(r *replicaRecord) bool { return r.status.StateTransfers > 0 && !r.status.IsActive() })
		}
	})
}

func (r *runner) checkViewCount(expected int) {
	views := map[uint64][]int{}
	r.monitor.updateLocked(func() {
		for id, replica := range r.monitor.replicas {
			if replica.isAnswering {
				views[replica.status.View] = append(views[replica.status.View], id)
			}
		}
	})
	r.addEvent(fmt.Sprint("replicas by view: ", views))
	if len(views) != expected {
		r.addViolation(violationExpectation, "replicas are in %d views, expected %d", len(views), expected)
	}
}
