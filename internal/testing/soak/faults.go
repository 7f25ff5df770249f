package soak

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// stepTimeout bounds one call or one recovery.
	stepTimeout  = 10 * time.Minute
	pollInterval = 20 * time.Millisecond
)

func waitUntil(ctx context.Context, description string, isDone func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for !isDone(ctx) {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		}
	}
	return nil
}

// injectFaults calls inject at the fraction phase of each round, for the members but stableMember in turn.
// A recovery that outlasts its round delays the next one.
func (r *runner) injectFaults(ctx context.Context, phase float64, inject func(ctx context.Context, round, member int) error) error {
	for round := 0; round < r.RoundCount && time.Since(r.startTime) < r.Duration; round++ {
		if err := r.sleepUntil(ctx, time.Duration((float64(round)+phase)*float64(r.getRoundDuration()))); err != nil {
			return err
		}
		member := stableMember + 1 + round%(memberCount-1)
		if err := inject(ctx, round, member); err != nil {
			return fmt.Errorf("round %d, member %d: %w", round, member, err)
		}
	}
	return nil
}

func (r *runner) getRoundDuration() time.Duration {
	return r.Duration / time.Duration(max(r.RoundCount, 1))
}

func (r *runner) addRecovery(measure *measure, member int, start time.Time, duration time.Duration) {
	r.recorder.addPoint(measure, fmt.Sprint("member ", member), start.Sub(r.startTime), duration.Seconds())
	r.Logger.Info(measure.name, "member", member, "duration", duration.Round(time.Millisecond))
}

// failReplica kills and restarts a replica, and a third of a round later replaces its disk.
func (r *runner) failReplica(ctx context.Context, _, member int) error {
	r.replicas.Kill(member)
	if err := r.startReplica(ctx, member, restartTime); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, r.getRoundDuration()/3); err != nil {
		return err
	}
	r.replicas.Kill(member)
	settingsPath := filepath.Join(config.GetReplicaPath(r.replicas.Directory, member), config.SettingsFileName)
	if err := errors.Join(os.RemoveAll(getDataPath(r.replicas.Cluster, member)), os.WriteFile(settingsPath, []byte(formatReplicaSettings(r.offlineThrough.Load())), 0o600)); err != nil {
		return err
	}
	start := time.Now()
	if err := r.startReplica(ctx, member, rejoinTime); err != nil {
		return err
	}
	return r.measureRecovery(ctx, historyTime, member, start, func(ctx context.Context) bool {
		return r.replicas.GetSamples(ctx, []int{member})[0].HistoryComplete
	})
}

func (r *runner) measureRecovery(ctx context.Context, measure *measure, member int, start time.Time, isDone func(context.Context) bool) error {
	err := waitUntil(ctx, measure.name+" ends", isDone)
	if err == nil {
		r.addRecovery(measure, member, start, time.Since(start))
	}
	return err
}

func (r *runner) startReplica(ctx context.Context, member int, measure *measure) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	start := time.Now()
	if err := r.replicas.Start(member); err != nil {
		return err
	}
	durations, err := r.replicas.MeasureRejoin(ctx, start, member)
	if err == nil {
		r.addRecovery(measure, member, start, durations[0])
	}
	return err
}

// failGateway kills the member's paying gateway, and starts it again after the takeover. In every
// diskLossPeriod-th round it has lost its disk, and two rounds later both gateways then lose theirs.
func (r *runner) failGateway(ctx context.Context, round, member int) error {
	const diskLossPeriod = 4
	paying, standby := r.gateways[member][0], r.gateways[member][1]
	err := waitUntil(ctx, "a gateway pays", func(ctx context.Context) bool {
		paying, standby = standby, paying
		return paying.getStatus(ctx).Role == election.RolePaying
	})
	if err != nil {
		return err
	}
	start, measure := time.Now(), gatewayRestartTime
	paying.site.Kill(member)
	err = r.measureRecovery(ctx, takeoverTime, member, start, func(ctx context.Context) bool {
		// A gateway without calls does not claim the session.
		return standby.getStatus(ctx).Role == election.RolePaying || time.Since(r.startTime) > r.Duration
	})
	if err == nil && round%diskLossPeriod == 1 {
		measure, err = rebuildTime, os.RemoveAll(getDataPath(paying.site, member))
	}
	if start = time.Now(); err == nil {
		err = paying.site.Start(member)
	}
	if err != nil {
		return err
	}
	err = r.measureRecovery(ctx, measure, member, start, func(ctx context.Context) bool { return paying.getStatus(ctx).ReconciledSequence > 0 })
	if err == nil && round%diskLossPeriod == 3 {
		return r.loseAllGateways(ctx, member)
	}
	return err
}

// loseAllGateways kills the member's gateways at once, and starts them with empty disks.
func (r *runner) loseAllGateways(ctx context.Context, member int) (err error) {
	for _, gateway := range r.gateways[member] {
		gateway.site.Kill(member)
	}
	start := time.Now()
	for _, gateway := range r.gateways[member] {
		// The files are deleted afterwards, so that the time of that is no part of the outage.
		path := getDataPath(gateway.site, member)
		err = errors.Join(err, os.Rename(path, path+".lost"), gateway.site.Start(member))
		defer func() { err = errors.Join(err, os.RemoveAll(path+".lost")) }()
	}
	if err == nil {
		err = r.payNewBatch(ctx, r.addBatch(member))
	}
	if err == nil {
		r.addRecovery(allGatewaysLostTime, member, start, time.Since(start))
	}
	return err
}

// removeOldArchives stands for the move to offline storage. It deletes the files that are older than the
// duplicate window and that no log can still hold. A replica reads offline_through only at its start, so a file is
// declared a round before its deletion, which may then fall into that replica's backfill.
func (r *runner) removeOldArchives() error {
	paths, err := filepath.Glob(filepath.Join(r.archivePath, "*.archive"))
	if err != nil {
		return err
	}
	files := make([]fs.FileInfo, len(paths))
	for index, path := range paths {
		if files[index], err = os.Stat(path); err != nil {
			return err
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	maxAge, newerBytes := r.Duration/dayCount*(heldDays+1), int64(0)
	for _, file := range files {
		age := time.Since(file.ModTime())
		if age > maxAge-r.getRoundDuration() {
			var first, last uint64
			if _, err := fmt.Sscanf(file.Name(), "%d-%d", &first, &last); err != nil {
				return fmt.Errorf("archive file %s: %w", file.Name(), err)
			}
			r.offlineThrough.Store(max(r.offlineThrough.Load(), last))
		}
		if newerBytes > 2*keepGiB*(1<<30) && age > maxAge {
			if err := os.Remove(filepath.Join(r.archivePath, file.Name())); err != nil {
				return err
			}
		}
		newerBytes += file.Size()
	}
	return nil
}
