package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// promisedRejoinTime is the bound of the rejoin promise. Exceeding it fails the run.
const promisedRejoinTime = 10 * time.Second

// outageKind names a rejoin time and gives its target.
type outageKind struct {
	name   string
	target time.Duration
}

var (
	afterCut      = outageKind{"Rejoin after a cut", 500 * time.Millisecond}
	afterPause    = outageKind{"Rejoin after a pause", 500 * time.Millisecond}
	afterHungDisk = outageKind{"Rejoin after a hung disk", time.Second}
	afterRestart  = outageKind{"Rejoin after a restart", time.Second}
	afterNewDisk  = outageKind{"Rejoin from a replaced or damaged disk", 3 * time.Second}
	afterSplit    = outageKind{"One view and a commit after a quorum returns", 1500 * time.Millisecond}
)

// outage holds the measurements of the replicas that one step returned to the connected quorum.
type outage struct {
	outageKind
	ended time.Time
	// length is the longest time for which one of the replicas was stale.
	length time.Duration
	// minSequence is the block that a replica must execute to show that a returned quorum commits.
	minSequence uint64
	isReported  bool // as a violation

	ids []int
	// rejoinTimes has no entry for a replica that left again, or had not rejoined when the run ended.
	rejoinTimes   map[int]time.Duration
	backfillTimes []time.Duration
}

// change describes a step that may have altered the connected quorum.
type change struct {
	began     time.Time
	connected []int
	quorum    int
	// kind applies to the replicas in ids, and to any that return to an existing quorum.
	kind      outageKind
	ids       []int
	target    time.Duration // overrides the kind's target unless 0
	isLoading bool
}

// applyChange starts timing each replica that entered the connected quorum, and stops timing each that left.
func (m *monitor) applyChange(c change) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A replica that may have lost its votes can rejoin only if the others form a quorum without it.
	quorum := c.quorum
	if voters := slices.DeleteFunc(slices.Clone(c.connected), func(id int) bool { return m.replicas[id].hasNewDisk }); len(voters) < quorum {
		c.connected = nil
	}
	// Unless a quorum stays connected across the change, commits depend on the replicas that return.
	stillConnected := slices.DeleteFunc(m.listConnected(), func(id int) bool { return !slices.Contains(c.connected, id) })
	hadQuorum := len(stillConnected) >= quorum
	outages := map[outageKind]*outage{}
	for id := range m.replicas {
		replica := &m.replicas[id]
		wasConnected := replica.isConnected
		replica.isConnected = slices.Contains(c.connected, id)
		if wasConnected && !replica.isConnected {
			if replica.rejoining == nil && replica.backfilling == nil {
				replica.staleSince = c.began
			}
			replica.rejoining, replica.backfilling = nil, nil
		}
		if wasConnected || !replica.isConnected {
			continue
		}
		kind := c.kind
		switch {
		case replica.hasNewDisk:
			kind = afterNewDisk
		case !hadQuorum && !slices.Contains(c.ids, id):
			kind = afterSplit
		}
		if outages[kind] == nil {
			outages[kind] = &outage{outageKind: outageKind{kind.name, cmp.Or(c.target, kind.target)}, ended: c.began, rejoinTimes: map[int]time.Duration{}}
			if !hadQuorum && c.isLoading {
				outages[kind].minSequence = m.committed + 1
			}
			m.outages = append(m.outages, outages[kind])
		}
		outages[kind].ids = append(outages[kind].ids, id)
		outages[kind].length = max(outages[kind].length, c.began.Sub(replica.staleSince))
		replica.rejoining, replica.returnedAt = outages[kind], c.began
	}
}

// markNewDisk records that the disk of replica id is now complete only up to staleSince.
func (m *monitor) markNewDisk(id int, staleSince time.Time) {
	m.updateLocked(func() { m.replicas[id].hasNewDisk, m.replicas[id].staleSince = true, staleSince })
}

func (m *monitor) timeRejoin(sample *localcluster.Sample) {
	replica := &m.replicas[sample.ID]
	if o := replica.rejoining; o != nil && sample.RequestTime.After(o.ended) && m.tracker.HasRejoined(sample) && sample.LastExecuted >= o.minSequence {
		o.rejoinTimes[sample.ID] = sample.ResponseTime.Sub(o.ended)
		replica.rejoining, replica.hasNewDisk = nil, false
		if !sample.HistoryComplete {
			replica.backfilling = o
		}
	}
	if o := replica.backfilling; o != nil && sample.HistoryComplete {
		o.backfillTimes = append(o.backfillTimes, sample.ResponseTime.Sub(o.ended))
		replica.backfilling = nil
	}
}

// recordLag shows whether a replica that has rejoined stays caught up.
func (m *monitor) recordLag(sample *localcluster.Sample) {
	replica := &m.replicas[sample.ID]
	if sample.Voting {
		replica.lastVotingTime = sample.ResponseTime
	}
	hasRejoined := replica.isConnected && replica.rejoining == nil && !replica.returnedAt.IsZero()
	if hasRejoined {
		replica.longestLag = max(replica.longestLag, m.tracker.GetLag(sample), sample.ResponseTime.Sub(replica.lastVotingTime))
	}
}

func (m *monitor) getLongestLag() time.Duration {
	return slices.MaxFunc(m.replicas, func(a, b replicaRecord) int { return cmp.Compare(a.longestLag, b.longestLag) }).longestLag
}

func (m *monitor) measureLag() report.Measurement {
	return report.Measurement{
		Name: "Lag after a rejoin", Detail: "longest time behind or not voting",
		Value: m.getLongestLag().Seconds(), Target: report.LagTarget.Seconds(), Unit: "s",
	}
}

func (m *monitor) checkRejoinDeadlines() {
	for id := range m.replicas {
		if o := m.replicas[id].rejoining; o != nil && !o.isReported && time.Since(o.ended) > promisedRejoinTime {
			o.isReported = true
			m.violations.Add(violationSlowRejoin, "%s after its return at %.1f s, %s", promisedRejoinTime, o.ended.Sub(m.start).Seconds(), m.describeReplica(id))
		}
	}
}

func (m *monitor) listConnected() []int {
	var ids []int
	for id := range m.replicas {
		if m.replicas[id].isConnected {
			ids = append(ids, id)
		}
	}
	return ids
}

func (m *monitor) listRejoins() (rejoins []report.Rejoin) {
	for _, o := range m.outages {
		for _, id := range o.ids {
			duration, isComplete := o.rejoinTimes[id]
			rejoins = append(rejoins, report.Rejoin{
				Replica: id, Name: o.name, Start: o.ended.Sub(m.start).Seconds(), IsComplete: isComplete, Duration: duration.Seconds(), Target: o.target.Seconds(),
			})
		}
	}
	return rejoins
}

// measureOutages returns the worst rejoin time of each kind and target, and the backfill time of each outage.
func (m *monitor) measureOutages() []report.Measurement {
	var kinds []outageKind
	var rejoins, backfills []report.Measurement
	timesByKind := map[outageKind][]time.Duration{}
	for _, o := range m.outages {
		if len(o.rejoinTimes) > 0 && timesByKind[o.outageKind] == nil {
			kinds = append(kinds, o.outageKind)
		}
		timesByKind[o.outageKind] = slices.AppendSeq(timesByKind[o.outageKind], maps.Values(o.rejoinTimes))
		if len(o.backfillTimes) > 0 {
			backfill := summarizeTimes(outageKind{"Backfill", o.length/4 + 5*time.Second}, o.backfillTimes)
			backfill.Detail += fmt.Sprintf("; %.0f s of history", o.length.Seconds())
			backfills = append(backfills, backfill)
		}
	}
	for _, kind := range kinds {
		rejoins = append(rejoins, summarizeTimes(kind, timesByKind[kind]))
	}
	return append(rejoins, backfills...)
}

func summarizeTimes(kind outageKind, times []time.Duration) report.Measurement {
	slices.Sort(times)
	return report.Measurement{
		Name: kind.name, Value: times[len(times)-1].Seconds(), Target: kind.target.Seconds(), Unit: "s",
		Detail: fmt.Sprintf("worst of %d; median %.3f s", len(times), times[len(times)/2].Seconds()),
	}
}
