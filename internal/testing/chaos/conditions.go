package chaos

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/testing/chaos/slowdisk"
)

// conditions holds what degrades links, disks and name resolution. A field is nil unless the scenario uses it.
type conditions struct {
	firewall          *network.Firewall
	nameServers       *network.NameServers
	disks             []*slowdisk.Disk
	sharedUplinkCount int
}

// openConditions must precede the start of the replicas. Call closeConditions even if it fails.
func (r *runner) openConditions(ctx context.Context) (err error) {
	s := r.scenario
	if (s.HostNames || s.HasAction(scenario.SetLink)) && r.options.Network != Namespace {
		return fmt.Errorf("host_names and %s require --network %s", scenario.SetLink, Namespace)
	}
	if s.HasAction(scenario.SetLink) {
		r.firewall = r.network.(*network.Firewall)
		if err := r.firewall.PrepareConditions(ctx); err != nil {
			return err
		}
	}
	if s.HostNames {
		if r.nameServers, err = network.StartNameServers(r.options.Directory); err != nil {
			return err
		}
	}
	if s.HasAction(scenario.SlowDisk) || s.HasAction(scenario.HangDisk) || s.HasAction(scenario.ResumeDisk) {
		for range s.GetMemberCount() {
			disk, err := slowdisk.New()
			if err != nil {
				return err
			}
			r.disks = append(r.disks, disk)
		}
	}
	return nil
}

// closeConditions releases sockets and a mount, which the kernel also releases when the process exits.
func (r *runner) closeConditions() {
	if r.nameServers != nil {
		_ = r.nameServers.Close()
	}
	for _, disk := range r.disks {
		_ = disk.Close()
	}
}

func (r *runner) setLinkConditions(ctx context.Context, step resolvedStep) error {
	link := network.Conditions{
		UploadMegabits: cmp.Or(step.UploadMegabitsPerSecond, step.MegabitsPerSecond), DownloadMegabits: cmp.Or(step.DownloadMegabitsPerSecond, step.MegabitsPerSecond),
		LossPercent: step.LossPercent, RoundTrip: step.RoundTrip.Duration, Jitter: step.Jitter.Duration,
	}
	if step.IsUplinkShared {
		r.sharedUplinkCount++
		link.SharedUplink = r.sharedUplinkCount
	}
	for _, id := range step.ids {
		if err := r.firewall.SetConditions(ctx, id, link); err != nil {
			return err
		}
	}
	return nil
}

// setDiskDelay delays each sync call of the replicas in ids. A replica whose disk hangs leaves the connected quorum.
func (r *runner) setDiskDelay(ids []int, delay, rejoinTarget time.Duration) {
	c := change{began: time.Now(), kind: afterHungDisk, ids: ids, target: rejoinTarget}
	for _, id := range ids {
		r.disks[id].SetDelay(delay)
		if delete(r.topology.hungDisks, id); delay == slowdisk.Forever {
			r.topology.hungDisks[id] = true
		}
	}
	r.publishTopology(c)
}

func (r *runner) resumeHungDisks() {
	r.setDiskDelay(slices.Sorted(maps.Keys(r.topology.hungDisks)), 0, 0)
}
