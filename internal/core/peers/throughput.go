package peers

import "time"

// busyWeight is the weight committed within one timeout above which a backlog is put down to load
// rather than to the leader.
const busyWeight = 4 << 20

// minSpareUplinkRate is the rate, in bytes per second, at which a correct replica is assumed to send the copies of
// a batch. Repairing them sooner would congest a thin link further. See journal/congestion-collapse.md.
const minSpareUplinkRate = 4_000_000

// throughput sums the committed weight over a sliding window.
type throughput struct {
	samples []throughputSample
	weight  int
}

type throughputSample struct {
	at     time.Duration
	weight int
}

func (t *throughput) add(now, window time.Duration, weight int) {
	t.samples = append(t.samples, throughputSample{at: now, weight: weight})
	t.weight += weight
	t.expire(now, window)
}

func (t *throughput) expire(now, window time.Duration) {
	for len(t.samples) > 0 && now-t.samples[0].at > window {
		t.weight -= t.samples[0].weight
		t.samples = t.samples[1:]
	}
}

// RecordCommit counts the weight of a committed block.
func (t *Timing) RecordCommit(weight int) {
	t.throughput.add(t.runtime.Now(), t.NetworkTimeout(), weight)
}

// GetRecentWeight returns the weight committed within the last timeout.
func (t *Timing) GetRecentWeight() int {
	t.throughput.expire(t.runtime.Now(), t.NetworkTimeout())
	return t.throughput.weight
}

// IsLoaded reports whether the cluster is committing enough for links and CPUs to have queues.
func (t *Timing) IsLoaded() bool { return t.GetRecentWeight() >= busyWeight }

// IsSaturated reports whether the cluster is committing so much that the leader may be at its limit.
func (t *Timing) IsSaturated() bool { return t.GetRecentWeight() >= 4*busyWeight }

// IsBusy reports whether the cluster is committing enough, or its disks are slow enough, to
// explain a backlog.
func (t *Timing) IsBusy() bool { return t.IsLoaded() || t.WriteDelay() > t.NetworkTimeout()/16 }

// GetBroadcastTime returns the time that a correct replica may need to send size bytes to every other voter.
func (t *Timing) GetBroadcastTime(size int) time.Duration {
	return time.Duration(size) * time.Duration(t.committee.VoterCount()-1) * (time.Second / minSpareUplinkRate)
}
