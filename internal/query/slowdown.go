package query

import (
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// toleratedQueueDelay is the time in queues up to which nothing slows down. The slowdown is the multiple of it.
	toleratedQueueDelay = 25 * time.Millisecond
	// maxSlowdown keeps a hedge within the 2 s of the shortest timeouts of a gateway's polls.
	maxSlowdown = 4
	// A hedge waits for hedgeDelay and hedgeQueueFactor times the time in queues.
	hedgeQueueFactor = 4
	// sampleLifetime ends the effect of a voter that is no longer asked.
	sampleLifetime = 10 * time.Second
	// A voter's fastest response time rises by the elapsed time over baselineDriftDivisor, so a longer route is no queue for good.
	baselineDriftDivisor = 1000
)

// queueMeter measures for how long a participant's queries wait in queues. Thousands of participants share the voters, and
// polls and hedges at fixed intervals would keep them saturated. See journal/bugs/r2043-polls-of-participants.md.
//
// A nil queueMeter measures nothing. It is safe for concurrent use.
type queueMeter struct {
	mutex   sync.Mutex
	samples map[protocol.MemberID]responseSample
	// queueDelay is what the latest responses of f+1 voters took beyond their baselines. Faulty voters alone cannot raise it.
	queueDelay time.Duration
}

// responseSample describes the latest response of one voter.
type responseSample struct {
	time            time.Time
	delay, baseline time.Duration
}

// isImmediate reports whether a correct replica that has caught up answers the request without waiting for a block.
func (r *Request) isImmediate() bool {
	return r.Kind == KindQuorum || r.Kind == KindApplication && r.First == 0 || r.Kind == KindLinkedHistory && r.Last == HeadSequence
}

func (m *queueMeter) recordResponse(committee *protocol.Committee, replica protocol.MemberID, delay time.Duration) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, baseline := time.Now(), delay
	if previous, exists := m.samples[replica]; exists {
		baseline = min(delay, previous.baseline+now.Sub(previous.time)/baselineDriftDivisor)
	}
	m.samples[replica] = responseSample{now, delay, baseline}
	var queueDelays []time.Duration
	for voter, sample := range m.samples {
		if excess := sample.delay - sample.baseline; excess > toleratedQueueDelay && committee.IsVoter(voter) && now.Sub(sample.time) < sampleLifetime {
			queueDelays = append(queueDelays, excess)
		}
	}
	m.queueDelay = 0
	if index := len(queueDelays) - committee.WeakQuorum(); index >= 0 {
		slices.Sort(queueDelays)
		m.queueDelay = queueDelays[index]
	}
}

func (m *queueMeter) getQueueDelay() time.Duration {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.queueDelay
}

// getHedgeDelay does not grow with the slowdown of polls, since jitter would then make each silent voter cost the maximum.
func (m *queueMeter) getHedgeDelay() time.Duration {
	return min(hedgeDelay+hedgeQueueFactor*m.getQueueDelay(), maxSlowdown*hedgeDelay)
}

// ScalePollInterval lengthens interval, up to fourfold, while the queries of a participant wait in queues.
func (r *Reader) ScalePollInterval(interval time.Duration) time.Duration {
	slowdown := float64(r.ranking.queues.getQueueDelay()) / float64(toleratedQueueDelay)
	return time.Duration(float64(interval) * min(max(slowdown, 1), maxSlowdown))
}
