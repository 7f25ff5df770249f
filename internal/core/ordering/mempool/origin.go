package mempool

import (
	"encoding/binary"
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// ErrOverloaded is the retryable refusal of a request that exceeds the origin's quota.
var ErrOverloaded = errors.New("the replica's quota of unordered requests is full")

// targetBatchWeight ends a batch. Small batches let the leader share a block among many lanes.
const targetBatchWeight = 128 << 10

// origin is this replica's own lane.
type origin struct {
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
	latency       environment.Latency
	resentAt      time.Duration
}

// AdmitRequests admits a prefix of requests, whose signatures the caller has checked, and returns its length.
func (p *Pool) AdmitRequests(requests []*protocol.Request) (int, error) {
	o := &p.origin
	quota := p.GetLaneWeight()
	if len(o.unordered) > 0 && p.Now()-o.unordered[0].receivedAt > p.getOverdueAge() && p.IsBusy() {
		// A longer backlog would add only latency, except for what long round trips keep in transit.
		quota = quota * p.GetWindowFactor() / environment.MaxWindowFactor
	}
	for index, request := range requests {
		// A member may hold twice the free quota, so flooding members never use all of it. One with
		// nothing pending is admitted regardless, within what receivers keep.
		held, total := o.memberWeights[p.getMember(request)], o.weight+request.Weight()
		if total > p.GetLaneWeight()*3/2 && o.weight > 0 || held > 0 && held+request.Weight() > 2*(quota-total) || !p.spendHeadroom(request) {
			p.Mark("request_refused")
			return index, ErrOverloaded
		}
		o.queued = append(o.queued, request)
		p.countRequest(request, 1)
	}
	return len(requests), nil
}

func (p *Pool) getMember(request *protocol.Request) protocol.MemberID {
	return p.Committee.ClientKeys[request.Key].Member
}

func (p *Pool) countRequest(request *protocol.Request, sign int) {
	p.origin.weight += sign * request.Weight()
	p.origin.memberWeights[p.getMember(request)] += sign * request.Weight()
}

func (p *Pool) sealBatches() {
	o := &p.origin
	if len(o.queued) == 0 || !o.pacer.IsReady() {
		return
	}
	o.pacer.StartInterval(p.GetPacedInterval(p.Tuning.BatchInterval, &o.latency, 3, p.Tuning.PacingPercent))
	if o.last.Incarnation == 0 {
		// The random offset keeps clear of the unordered batches of a process that crashed.
		nonce := p.NewNonce()
		o.last.Incarnation = p.lanes[p.Self].committed.Incarnation + 1 + uint64(binary.BigEndian.Uint16(nonce[:]))
	}
	for len(o.queued) > 0 && p.lanes[p.Self].weight < p.GetLaneWeight()*3/2 {
		count, weight := 1, o.queued[0].Weight()
		for ; count < len(o.queued) && weight+o.queued[count].Weight() <= targetBatchWeight; count++ {
			weight += o.queued[count].Weight()
		}
		if count == len(o.queued) && weight < minFullWeight && len(o.unordered) > p.getUnorderedLimit() {
			return
		}
		o.last.Number++
		item := &Item{Batch: p.NewBatch(o.last, o.queued[:count]), verification: verified}
		clear(o.queued[:count])
		o.queued = o.queued[count:]
		o.unordered = append(o.unordered, item)
		p.Broadcast(item.Batch)
		p.insert(item)
	}
}

func (p *Pool) commitOwnBatch(ref *protocol.BatchRef) {
	o := &p.origin
	switch {
	case len(o.unordered) > 0 && o.unordered[0].Digest == ref.Digest:
		for index := range o.unordered[0].Requests {
			p.countRequest(&o.unordered[0].Requests[index], -1)
		}
		o.latency.AddSample(p.Now() - o.unordered[0].receivedAt)
		o.unordered[0] = nil
		o.unordered = o.unordered[1:]
	case o.last.Incarnation > 0 && ref.Position.Incarnation >= o.last.Incarnation:
		p.Mark("own_lane_superseded")
		p.abandonBatches()
	}
}

// abandonBatches queues the requests of the unordered batches again, for a new incarnation. A request
// that is ordered twice executes once.
func (p *Pool) abandonBatches() {
	o := &p.origin
	var requests []*protocol.Request
	for _, item := range o.unordered {
		p.lanes[p.Self].remove(item)
		for index := range item.Requests {
			requests = append(requests, &item.Requests[index])
		}
	}
	o.queued = append(requests, o.queued...)
	o.unordered, o.last = nil, protocol.Position{}
}

// ResendBatches sends this origin's unordered batches to a peer that has just connected.
func (p *Pool) ResendBatches(peer protocol.MemberID) {
	for _, item := range p.origin.unordered {
		p.Send(peer, item.Batch)
	}
}

// resendOldestBatch makes sure that every replica can report a lane that does not advance.
func (p *Pool) resendOldestBatch() {
	o := &p.origin
	if len(o.unordered) == 0 || p.Now()-max(o.unordered[0].receivedAt, o.resentAt, p.lanes[p.Self].servedAt) < 2*p.getOverdueAge() {
		return
	}
	p.Mark("batch_resent")
	o.resentAt = p.Now()
	p.Broadcast(o.unordered[0].Batch)
}

// HasOwnRequests reports whether requests that this origin admitted have yet to commit.
func (p *Pool) HasOwnRequests() bool { return p.origin.weight > 0 }
