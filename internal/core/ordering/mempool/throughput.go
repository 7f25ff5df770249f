package mempool

import "time"

// busyWeight is the weight committed within one timeout above which a backlog is put down to load
// rather than to the leader.
const busyWeight = 4 << 20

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

// GetRecentWeight returns the weight committed within the last timeout.
func (p *Pool) GetRecentWeight() int {
	p.throughput.expire(p.Now(), p.Timeout)
	return p.throughput.weight
}

// IsLoaded reports whether the cluster is committing enough for links and CPUs to have queues.
func (p *Pool) IsLoaded() bool { return p.GetRecentWeight() >= busyWeight }

// IsBusy reports whether the cluster is committing enough, or its disks are slow enough, to
// explain a backlog.
func (p *Pool) IsBusy() bool { return p.IsLoaded() || p.WriteDelay > p.Timeout/16 }
