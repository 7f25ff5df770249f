package network

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// queueTime is the length of the drop-tail queue before a capped link.
	queueTime = 100 * time.Millisecond
	// burstTime is how far a capped link may exceed its rate, which absorbs the timer's jitter.
	burstTime    = 2 * time.Millisecond
	ethernetMTU  = 1500
	minBurstSize = 4 * ethernetMTU
)

// Conditions degrade the link between one replica and all of its peers, in each direction.
type Conditions struct {
	MegabitsPerSecond float64 // 0 is unlimited
	LossPercent       float64
}

// PrepareConditions must precede the first connection if SetConditions will be called, because TCP
// negotiates its segment size when it connects.
func (f *Firewall) PrepareConditions(ctx context.Context) error {
	if err := runCommand(ctx, "", "ip", "link", "set", "lo", "mtu", fmt.Sprint(ethernetMTU)); err != nil {
		return err
	}
	return runCommand(ctx, "", "tc", "qdisc", "replace", "dev", "lo", "clsact")
}

// SetConditions replaces the conditions of the link of replica.
func (f *Firewall) SetConditions(ctx context.Context, replica int, conditions Conditions) error {
	previous := f.conditions[replica]
	f.conditions[replica] = conditions
	if err := setCapacity(ctx, replica, previous.MegabitsPerSecond, conditions.MegabitsPerSecond); err != nil {
		return err
	}
	var script strings.Builder
	script.WriteString("flush chain ip viewsync_chaos loss\n")
	for _, id := range slices.Sorted(maps.Keys(f.conditions)) {
		if perMillion := int(f.conditions[id].LossPercent * 10_000); perMillion > 0 {
			for _, match := range slices.Concat(listMatches(id, true), listMatches(id, false)) {
				fmt.Fprintf(&script, "add rule ip viewsync_chaos loss @nh,%d,32 & %#x == %#x numgen random mod 1000000 <= %d drop\n",
					8*match.offset, match.mask, match.value, perMillion-1)
			}
		}
	}
	return runCommand(ctx, script.String(), "nft", "-f", "-")
}

// addressMatch selects packets by 32 bits of their IPv4 header.
type addressMatch struct {
	offset      int
	value, mask uint32
}

// listMatches selects the peer packets that replica receives, or those that it sends.
func listMatches(replica int, isIncoming bool) []addressMatch {
	const sourceOffset, destinationOffset, linkPrefix = 12, 16, 127<<24 | 1<<16
	asListener, asDialer := sourceOffset, destinationOffset
	if isIncoming {
		asListener, asDialer = asDialer, asListener
	}
	return []addressMatch{{asListener, linkPrefix | uint32(replica), 0xffff00ff}, {asDialer, linkPrefix | uint32(replica)<<8, 0xffffff00}}
}

// setCapacity redirects each direction through a device with a token bucket. Incoming packets are
// redirected after the loopback device has detached them from their sockets, so that senders learn of
// that queue only by delay and loss, as they would of a router's.
func setCapacity(ctx context.Context, replica int, previousMegabits, megabits float64) error {
	var create, configure, remove strings.Builder
	for _, direction := range []string{"ingress", "egress"} {
		device := fmt.Sprint(direction, replica)
		filter := fmt.Sprintf("dev lo %s protocol ip pref %d", direction, replica+1)
		if megabits > 0 {
			fmt.Fprintf(&configure, "qdisc replace dev %s root tbf rate %.0fbit burst %.0f latency %dms\n",
				device, megabits*1e6, max(minBurstSize, megabits*1e6/8*burstTime.Seconds()), queueTime.Milliseconds())
		}
		switch {
		case previousMegabits == 0 && megabits > 0:
			fmt.Fprintf(&create, "link add %s up type ifb\n", device)
			for _, match := range listMatches(replica, direction == "ingress") {
				fmt.Fprintf(&configure, "filter add %s u32 match u32 %#x %#x at %d action mirred egress redirect dev %s\n",
					filter, match.value, match.mask, match.offset, device)
			}
		case previousMegabits > 0 && megabits == 0:
			fmt.Fprintf(&configure, "filter delete %s\n", filter)
			fmt.Fprintf(&remove, "link delete %s\n", device)
		}
	}
	for _, batch := range []struct{ program, script string }{{"ip", create.String()}, {"tc", configure.String()}, {"ip", remove.String()}} {
		if batch.script == "" {
			continue
		}
		if err := runCommand(ctx, batch.script, batch.program, "-batch", "-"); err != nil {
			return err
		}
	}
	return nil
}
