package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	minWindowSize     = 32 << 10
	initialWindowSize = 256 << 10
	maxWindowSize     = 16 << 20
	// maxGrowthFactor bounds the growth of the window in one measurement.
	maxGrowthFactor = 4
	// queueTarget is how long a response should wait for the link while the window is full.
	queueTarget = 100 * time.Millisecond
	// targetRoundTrips leaves time for TCP's slow start on a connection that was idle.
	targetRoundTrips = 4

	minRequestSize = 16 << 10
	// MaxRequestSize bounds GetRequestSize.
	MaxRequestSize = 1 << 20
	// MaxSerialRequestSize bounds GetSerialRequestSize.
	MaxSerialRequestSize = 5 << 20
	// TCP shares a link by connection, so few requests leave more of it to the origins' live batches. A
	// distant replica needs more, because each connection starts slowly.
	minRequestCount     = 8
	maxRequestCount     = 32
	roundTripPerRequest = 4 * time.Millisecond
	// minConnectionWindowSize is what a connection delivers per round trip at about 5% packet loss, including timeouts.
	minConnectionWindowSize = 4 << 10
)

// window bounds the bytes that are requested and not yet received. It converges to the measured delivery
// rate times the target latency. Only delivered bytes raise it, and it falls only while more than f peers
// are slow, so faulty peers can neither flood nor starve the link.
type window struct {
	peers *peers.Table
	size  int
	// rate is the mean delivery rate of the last rateSeconds, in bytes per second.
	rate, rateSeconds float64
	// samples has one element per member.
	samples []latencySample
	// serviceTime is the latency of a response that waits for no other.
	serviceTime time.Duration
	measurement measurement
}

// latencySample is zero until the peer has answered or timed out.
type latencySample struct{ latest, lowest time.Duration }

type measurement struct {
	deliveredSize int
	// busyTime is how long requests were outstanding, and byteSeconds the sum of size times latency.
	busyTime    time.Duration
	byteSeconds float64
}

func newWindow(table *peers.Table) window {
	return window{peers: table, size: initialWindowSize, samples: make([]latencySample, table.Committee().MemberCount())}
}

// getDistance uses the current round trip until the base round trip has enough samples.
func (w *window) getDistance() time.Duration {
	return cmp.Or(w.peers.Timing().Distance(), w.peers.Timing().RoundTrip())
}

// getTargetLatency returns the time from request to response at which the window stops growing.
func (w *window) getTargetLatency() time.Duration {
	return max(queueTarget+targetRoundTrips*w.getDistance(), min(w.serviceTime*3/2, w.peers.Committee().BaseTimeout))
}

// getConnectionTime returns how long slow start and packet loss may make one connection take for size bytes on an idle link.
func (w *window) getConnectionTime(size int) time.Duration {
	return w.getDistance() * time.Duration(size) / minConnectionWindowSize
}

// getConnectionCount returns how many such connections the window's rate needs. That many requests may be outstanding
// whatever their size, because a chunk is indivisible, and its latency may be that of its connection and not of a queue.
func (w *window) getConnectionCount() int {
	return min(int(math.Ceil(w.getConnectionTime(w.size).Seconds()/w.getTargetLatency().Seconds())), w.getRequestCount())
}

// getCapacity returns the bytes that may be outstanding in responses of responseSize.
func (w *window) getCapacity(responseSize int) int {
	return max(w.size, responseSize*max(w.getConnectionCount(), 1))
}

func (w *window) getRequestCount() int {
	return min(minRequestCount+int(w.getDistance()/roundTripPerRequest), maxRequestCount)
}

// getTransferTime returns how long the link needs for size bytes.
func (w *window) getTransferTime(size int) time.Duration {
	return time.Duration(float64(w.getTargetLatency()) * float64(size) / float64(w.size))
}

func (w *window) getRequestSize() int {
	return min(max(w.size/w.getRequestCount(), minRequestSize), MaxRequestSize)
}

// recordDelivery adds a response to the measurement, which ends after one window, after one target latency or the
// longer time of a slow connection, or after half a window if nothing else is outstanding.
func (w *window) recordDelivery(peer protocol.MemberID, size int, latency time.Duration, isLinkIdle bool) {
	latency = max(latency, time.Microsecond)
	sample := &w.samples[peer]
	sample.latest, sample.lowest = latency, min(latency, cmp.Or(sample.lowest, latency))
	m := &w.measurement
	m.deliveredSize += size
	m.byteSeconds += float64(size) * latency.Seconds()
	if m.deliveredSize < w.getCapacity(size) && m.busyTime < max(w.getTargetLatency(), min(latency, w.getConnectionTime(size))) &&
		(!isLinkIdle || m.deliveredSize < w.size/2) {
		return
	}
	w.updateServiceTime()
	// Responses that share the link complete together, so their bytes may have begun to arrive before the measurement.
	rate := float64(m.deliveredSize) / max(m.busyTime.Seconds(), m.byteSeconds/float64(m.deliveredSize))
	seconds := w.rateSeconds + max(m.busyTime, time.Microsecond).Seconds()
	w.rate, w.rateSeconds = (w.rate*w.rateSeconds+float64(m.deliveredSize))/seconds, min(seconds, w.peers.Committee().BaseTimeout.Seconds())
	w.measurement = measurement{}
	w.resize(int(rate * w.getTargetLatency().Seconds()))
}

// recordSilence notes that peer has not answered for wait.
func (w *window) recordSilence(peer protocol.MemberID, wait time.Duration) {
	w.samples[peer].latest = wait
}

func (w *window) resize(size int) {
	if size > w.size || w.isLatencyAbove(w.getTargetLatency()) {
		w.size = min(max(size, w.size/2, minWindowSize), maxGrowthFactor*w.size, maxWindowSize)
	}
}

// isLatencyAbove reports whether the last responses of more than f peers, one of them correct, exceeded limit.
func (w *window) isLatencyAbove(limit time.Duration) bool {
	slowCount := 0
	for _, voter := range w.peers.Committee().ListVoters() {
		if w.samples[voter].latest > limit {
			slowCount++
		}
	}
	return slowCount > w.peers.Committee().MaxFaulty()
}

// updateServiceTime takes the (f+1)-th lowest sample, but no more than the (f+1)-th highest, which a
// correct peer's sample reaches.
func (w *window) updateServiceTime() {
	var latencies []time.Duration
	for _, voter := range w.peers.Committee().ListVoters() {
		if lowest := w.samples[voter].lowest; lowest > 0 {
			latencies = append(latencies, lowest)
		}
	}
	if maxFaulty := w.peers.Committee().MaxFaulty(); len(latencies) > maxFaulty {
		slices.Sort(latencies)
		w.serviceTime = latencies[min(maxFaulty, len(latencies)-1-maxFaulty)]
	}
}
