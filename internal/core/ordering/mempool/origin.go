package mempool

import (
	"encoding/binary"
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// ErrOverloaded is the retryable refusal of a request that exceeds the origin's quota.
var ErrOverloaded = errors.New("the replica's quota of unordered requests is full")

// fullBatchesPerTimeout divides the cluster's recent weight into the weight that ends a batch.
const fullBatchesPerTimeout = 96

// getTargetBatchWeight returns the weight that ends a batch. One uplink sends all copies of a batch, so it
// grows to the committee's target only with recentWeight, which shows what the links can carry.
func getTargetBatchWeight(committee *protocol.Committee, recentWeight int) int {
	return min(committee.TargetBatchWeight(), max(recentWeight/fullBatchesPerTimeout, 512<<10/committee.VoterCount(), 16<<10))
}

// getMinFullWeight returns the least mean weight of the batches that end at the target.
func getMinFullWeight(committee *protocol.Committee) int {
	return getTargetBatchWeight(committee, 0) / 2
}

// Origin packs the requests of this replica's clients into the batches of its lane.
type Origin struct {
	runtime      environment.Runtime
	identity     *protocol.Identity
	timing       *peers.Timing
	tuning       *environment.Tuning
	lanes        *Lanes
	lane         *lane
	disseminator *Disseminator

	// queued holds admitted requests that are in no batch yet.
	queued []*protocol.Request
	// unordered holds the sealed batches that have not committed, in order.
	unordered []*Item
	// last is the position of the last sealed batch; zero if the next one starts an incarnation.
	last protocol.Position
	// weight and memberWeights count queued and unordered requests.
	weight        int
	memberWeights []int
	pacer         *environment.Pacer
	latency       peers.Latency
	resentAt      time.Duration
}

// NewOrigin returns an origin with no requests.
func NewOrigin(runtime environment.Runtime, identity *protocol.Identity, timing *peers.Timing, tuning *environment.Tuning, lanes *Lanes, disseminator *Disseminator) *Origin {
	return &Origin{
		runtime: runtime, identity: identity, timing: timing, tuning: tuning, lanes: lanes, lane: &lanes.lanes[identity.Self],
		disseminator: disseminator, pacer: environment.NewPacer(runtime), memberWeights: make([]int, identity.Committee.MemberCount()),
	}
}

// InheritRequests queues the unordered requests of the previous epoch's origin whose keys are still valid.
func (o *Origin) InheritRequests(previous *Origin) {
	previous.AbandonBatches()
	for _, request := range previous.queued {
		if o.identity.IsVoter() {
			o.queueRequest(request)
		}
	}
}

// queueRequest drops a request whose key has been retired since it was checked.
func (o *Origin) queueRequest(request *protocol.Request) {
	if !o.identity.Committee.ClientKeys[request.Key].IsRetired {
		o.queued = append(o.queued, request)
		o.countRequest(request, 1)
	}
}

// AdmitRequests admits a prefix of whole runs of requests, whose signatures the caller has checked, and returns its length.
func (o *Origin) AdmitRequests(requests []*protocol.Request) (int, error) {
	quota := o.timing.GetLaneWeight()
	if len(o.unordered) > 0 && o.runtime.Now()-o.unordered[0].receivedAt > getOverdueAge(o.timing) && o.timing.IsBusy() {
		// A longer backlog would add only latency, except for what long round trips keep in transit.
		quota = quota * o.timing.GetWindowFactor() / peers.MaxWindowFactor
	}
	admittedCount := 0
	for run := range protocol.ListRuns(requests) {
		// A member may hold twice the free quota, so flooding members never use all of it. One with
		// nothing pending is admitted regardless, within what receivers keep.
		held, total := o.memberWeights[o.getMember(run[0])], o.weight+run.Weight()
		if total > o.timing.GetLaneWeight()*3/2 && o.weight > 0 || held > 0 && held+run.Weight() > 2*(quota-total) {
			o.runtime.Mark("request_refused")
			return admittedCount, ErrOverloaded
		}
		for _, request := range run {
			o.queueRequest(request)
		}
		admittedCount += len(run)
	}
	return admittedCount, nil
}

func (o *Origin) getMember(request *protocol.Request) protocol.MemberID {
	return o.identity.Committee.ClientKeys[request.Key].Member
}

func (o *Origin) countRequest(request *protocol.Request, sign int) {
	o.weight += sign * request.Weight()
	o.memberWeights[o.getMember(request)] += sign * request.Weight()
}

// getUnorderedLimit returns the number of its unordered batches from which an origin seals only full
// ones, so that it can resend them all several times within the budget of its peers.
func (o *Origin) getUnorderedLimit() int {
	return int(burstTimeouts * o.timing.NetworkTimeout() / 4 / max(o.tuning.BatchInterval, 1))
}

// measureNextBatch returns the size of the longest prefix of queued runs within the target, or of the first run.
func (o *Origin) measureNextBatch() (requestCount, weight int) {
	targetWeight := getTargetBatchWeight(o.identity.Committee, o.timing.GetRecentWeight())
	for run := range protocol.ListRuns(o.queued) {
		if requestCount > 0 && weight+run.Weight() > targetWeight {
			break
		}
		requestCount, weight = requestCount+len(run), weight+run.Weight()
	}
	return requestCount, weight
}

// Advance seals the queued requests, as the batch interval allows.
func (o *Origin) Advance() {
	if len(o.queued) == 0 || !o.pacer.IsReady() {
		return
	}
	o.pacer.StartInterval(o.timing.GetPacedInterval(o.tuning.BatchInterval, &o.latency, 3, o.tuning.PacingPercent))
	if o.last.Incarnation == 0 {
		// The random offset keeps clear of the unordered batches of a process that crashed.
		nonce := o.runtime.NewNonce()
		o.last.Incarnation = o.lane.committed.Incarnation + 1 + uint64(binary.BigEndian.Uint16(nonce[:]))
	}
	for len(o.queued) > 0 && o.lane.weight < o.timing.GetLaneWeight()*3/2 {
		count, weight := o.measureNextBatch()
		if count == len(o.queued) && weight < getMinFullWeight(o.identity.Committee) && len(o.unordered) > o.getUnorderedLimit() {
			return
		}
		o.last.Number++
		item := &Item{Batch: o.identity.NewBatch(o.last, o.queued[:count]), verification: verified}
		clear(o.queued[:count])
		o.queued = o.queued[count:]
		o.unordered = append(o.unordered, item)
		if o.disseminator.SendBatch(item.Batch) {
			o.lane.relayedAt = o.runtime.Now()
		}
		o.lanes.insert(item)
	}
}

// HandleCommit takes a committed batch of this origin's lane.
func (o *Origin) HandleCommit(ref *protocol.BatchRef) {
	switch {
	case len(o.unordered) > 0 && o.unordered[0].Digest == ref.Digest:
		for index := range o.unordered[0].Requests {
			o.countRequest(&o.unordered[0].Requests[index], -1)
		}
		o.latency.AddSample(o.runtime.Now() - o.unordered[0].receivedAt)
		o.unordered[0] = nil
		o.unordered = o.unordered[1:]
	case o.last.Incarnation > 0 && ref.Position.Incarnation >= o.last.Incarnation:
		o.runtime.Mark("own_lane_superseded")
		o.AbandonBatches()
	}
}

// AbandonBatches queues the requests of the unordered batches again, for a new incarnation. A request
// that is ordered twice executes once.
func (o *Origin) AbandonBatches() {
	var requests []*protocol.Request
	for _, item := range o.unordered {
		o.lane.remove(item)
		requests = append(requests, item.ListRequests()...)
	}
	o.queued = append(requests, o.queued...)
	o.unordered, o.last = nil, protocol.Position{}
}

// ResendBatches sends this origin's unordered batches to a peer that has just connected.
func (o *Origin) ResendBatches(peer protocol.MemberID) {
	for _, item := range o.unordered {
		o.runtime.Send(peer, item.Batch)
	}
}

// ResendOldestBatch makes sure that every replica can report a lane that does not advance.
func (o *Origin) ResendOldestBatch() {
	if len(o.unordered) == 0 {
		return
	}
	// Resends must leave a thin uplink room to drain.
	interval := 2*getOverdueAge(o.timing) + min(4*o.timing.GetBroadcastTime(int(o.unordered[0].Size)), 4*o.timing.NetworkTimeout())
	if o.runtime.Now()-max(o.unordered[0].receivedAt, o.resentAt, o.lane.servedAt) < interval {
		return
	}
	o.runtime.Mark("batch_resent")
	o.resentAt = o.runtime.Now()
	o.disseminator.ResendBatch(o.unordered[0].Batch)
}

// HasOwnRequests reports whether requests that this origin admitted have yet to commit.
func (o *Origin) HasOwnRequests() bool { return o.weight > 0 }
