package network

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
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
	// ingressBlock numbers the tc filters that the loopback device and the delay lines share, so that
	// a delayed packet still passes the cap of its receiver.
	ingressBlock = "1"
	// A replica's filters have these priorities plus its number. Lower ones are applied first.
	firstDelayPriority, firstCapPriority = 1, 1000
	// delayLineQueueLength is the number of packets that may wait while this process is not scheduled.
	delayLineQueueLength = 20_000
)

// Conditions degrade the link between one replica and all of its peers.
type Conditions struct {
	// UploadMegabits and DownloadMegabits are per second; 0 is unlimited.
	UploadMegabits, DownloadMegabits float64
	// SharedUplink, unless it is 0, identifies an uplink of UploadMegabits that all replicas with this value share.
	SharedUplink int
	// LossPercent applies in each direction.
	LossPercent float64
	// RoundTrip and a random time of up to Jitter are added to each round trip, half in each direction.
	// A link between two replicas that both have a RoundTrip gets that of the lower-numbered replica.
	RoundTrip, Jitter time.Duration
}

// getDevice returns the name and the rate of the device that caps one direction of replica, or no name if that is unlimited.
func (c Conditions) getDevice(replica int, isIncoming bool) (name string, megabits float64) {
	switch {
	case isIncoming && c.DownloadMegabits > 0:
		return fmt.Sprint("ingress", replica), c.DownloadMegabits
	case isIncoming || c.UploadMegabits == 0:
		return "", 0
	case c.SharedUplink != 0:
		return fmt.Sprint("shared", c.SharedUplink), c.UploadMegabits
	}
	return fmt.Sprint("egress", replica), c.UploadMegabits
}

func (f *Firewall) listDevices() map[string]bool {
	names := map[string]bool{}
	for replica, conditions := range f.conditions {
		for _, isIncoming := range []bool{true, false} {
			name, _ := conditions.getDevice(replica, isIncoming)
			names[name] = true
		}
	}
	return names
}

// PrepareConditions must precede the first connection if SetConditions will be called, because TCP
// negotiates its segment size when it connects.
func (f *Firewall) PrepareConditions(ctx context.Context) error {
	if err := runCommand(ctx, "", "ip", "link", "set", "lo", "mtu", fmt.Sprint(ethernetMTU)); err != nil {
		return err
	}
	f.isPrepared = true
	return runCommand(ctx, "", "tc", "qdisc", "add", "dev", "lo", "ingress_block", ingressBlock, "clsact")
}

// Close implements Network. It removes the caps and delays, so that another Firewall can use the namespace.
func (f *Firewall) Close() (err error) {
	ctx := context.Background()
	if f.isPrepared {
		err = runCommand(ctx, "", "tc", "qdisc", "delete", "dev", "lo", "clsact")
	}
	for device := range f.listDevices() {
		if device != "" {
			err = errors.Join(err, runCommand(ctx, "", "ip", "link", "delete", device))
		}
	}
	for _, line := range f.delayLines {
		err = errors.Join(err, line.Close())
	}
	return err
}

// setDelay redirects the peer packets of replica through its delay line while conditions has a RoundTrip.
func (f *Firewall) setDelay(ctx context.Context, replica int, conditions Conditions) error {
	device := fmt.Sprint("delay", replica)
	filter := fmt.Sprintf("block %s protocol ip pref %d", ingressBlock, firstDelayPriority+replica)
	wasDelayed := f.conditions[replica].RoundTrip > 0
	if conditions.RoundTrip == 0 {
		if !wasDelayed {
			return nil
		}
		return runCommand(ctx, "filter delete "+filter, "tc", "-batch", "-")
	}
	if f.delayLines[replica] == nil {
		if err := f.addDelayLine(ctx, replica, device); err != nil {
			return err
		}
	}
	f.delayLines[replica].setDelay(conditions.RoundTrip/2, conditions.Jitter/2)
	if wasDelayed {
		return nil
	}
	var script strings.Builder
	for _, match := range slices.Concat(listMatches(replica, true), listMatches(replica, false)) {
		fmt.Fprintf(&script, "filter add %s u32 match u32 %#x %#x at %d indev lo action mirred egress redirect dev %s\n",
			filter, match.value, match.mask, match.offset, device)
	}
	return runCommand(ctx, script.String(), "tc", "-batch", "-")
}

func (f *Firewall) addDelayLine(ctx context.Context, replica int, device string) error {
	line, err := openDelayLine(device, uint64(replica))
	if err != nil {
		return err
	}
	f.delayLines[replica] = line
	// By default, the kernel drops a packet with loopback addresses that arrives on another device.
	settings := map[string]string{device + "/route_localnet": "1", device + "/accept_local": "1", device + "/rp_filter": "0", "all/rp_filter": "0"}
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	if err := runCommand(ctx, "", "ip", "link", "set", device, "txqueuelen", fmt.Sprint(delayLineQueueLength), "up"); err != nil {
		return err
	}
	return runCommand(ctx, fmt.Sprintf("qdisc replace dev %[1]s root noqueue\nqdisc add dev %[1]s ingress_block %s clsact", device, ingressBlock), "tc", "-batch", "-")
}

// SetConditions replaces the conditions of the link of replica.
func (f *Firewall) SetConditions(ctx context.Context, replica int, conditions Conditions) error {
	if err := f.setDelay(ctx, replica, conditions); err != nil {
		return err
	}
	if err := f.setCapacity(ctx, replica, conditions); err != nil {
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

// setCapacity stores conditions, and redirects each direction through a device with a token bucket. Incoming packets are
// redirected after the loopback device has detached them from their sockets, so that senders learn of
// that queue only by delay and loss, as they would of a router's.
func (f *Firewall) setCapacity(ctx context.Context, replica int, conditions Conditions) error {
	previous, previousDevices := f.conditions[replica], f.listDevices()
	f.conditions[replica] = conditions
	var create, configure, remove strings.Builder
	for isIncoming, parent := range map[bool]string{true: "block " + ingressBlock, false: "dev lo egress"} {
		filter := fmt.Sprintf("%s protocol ip pref %d", parent, firstCapPriority+replica)
		previousDevice, _ := previous.getDevice(replica, isIncoming)
		device, megabits := conditions.getDevice(replica, isIncoming)
		if previousDevice != "" && previousDevice != device {
			fmt.Fprintf(&configure, "filter delete %s\n", filter)
			if !f.listDevices()[previousDevice] {
				fmt.Fprintf(&remove, "link delete %s\n", previousDevice)
			}
		}
		if device == "" {
			continue
		}
		if !previousDevices[device] {
			fmt.Fprintf(&create, "link add %s up type ifb\n", device)
		}
		fmt.Fprintf(&configure, "qdisc replace dev %s root tbf rate %.0fbit burst %.0f latency %dms\n",
			device, megabits*1e6, max(minBurstSize, megabits*1e6/8*burstTime.Seconds()), queueTime.Milliseconds())
		if previousDevice != device {
			for _, match := range listMatches(replica, isIncoming) {
				fmt.Fprintf(&configure, "filter add %s u32 match u32 %#x %#x at %d action mirred egress redirect dev %s\n",
					filter, match.value, match.mask, match.offset, device)
			}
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
