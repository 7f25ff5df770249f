package mempool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/cadence"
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
	lanes        *Availability
	lane         *lane
	disseminator *Disseminator
	schedule     *cadence.Schedule

	// queued holds admitted requests that are in no batch yet. It has not been empty since queuedAt.
	queued   []*protocol.Request
	queuedAt time.Duration
	// unordered holds the sealed batches that have not committed, in order.
	unordered []sealedBatch
	// last is the position of the last sealed batch; zero if the next one starts an incarnation.
	last protocol.Position
	// weight and memberWeights count queued and unordered requests.
	weight        int
	memberWeights []int
	headroom      headroom

	// credit, which is 0 before the first delivery, bounds the weight that no quorum has acknowledged, so no leader can
	// lower it. The first deliveredCount of unordered are acknowledged, and weigh deliveredWeight.
	credit, deliveredCount, deliveredWeight int
}

type sealedBatch struct {
	*Item
	// undeliveredWeight is that of the lane when the batch was sealed.
	undeliveredWeight int
}

func (b sealedBatch) getRequestWeight() int { return int(b.Weight) - protocol.EmptyBatchWeight }

// NewOrigin returns an origin with no requests.
func NewOrigin(identity *protocol.Identity, schedule *cadence.Schedule, lanes *Availability, disseminator *Disseminator) *Origin {
	return &Origin{
		runtime: lanes.runtime, identity: identity, timing: lanes.timing, tuning: lanes.tuning, lanes: lanes, lane: &lanes.lanes[identity.Self],
		disseminator: disseminator, schedule: schedule, memberWeights: make([]int, identity.Committee.QuotaCount()),
		headroom: newHeadroom(lanes.runtime, identity.Committee, identity.Self),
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
	if !o.identity.Committee.IsKeyRetired(request.Key) {
		if len(o.queued) == 0 {
			o.queuedAt = o.runtime.Now()
		}
		o.queued = append(o.queued, request)
		o.countRequest(request, 1)
	}
}

// AdmitRequests admits a prefix of whole runs of requests, whose signatures the caller has checked, and returns its length.
// It counts and drops a run that is not valid in this epoch, such as one whose key was retired after that check.
func (o *Origin) AdmitRequests(requests []*protocol.Request) (int, error) {
	credit := cmp.Or(o.credit, idleCredit*o.timing.GetWindowFactor())
	quota := min((credit+o.deliveredWeight)*3/2, o.timing.GetOwnLaneWeight())
	admittedCount, isCongested := 0, o.isCongested()
	for run := range protocol.ListRuns(requests) {
		if o.identity.Committee.CheckRuns(run) != nil {
			o.runtime.Mark("invalid_run_dropped")
			admittedCount += len(run)
			continue
		}
		isHeld, isCommitted := o.lanes.findDuplicates(run)
		if isCommitted {
			o.lanes.refundHoldTime(run)
			o.runtime.Mark("duplicate_request_dropped")
			admittedCount += len(run)
			continue
		}
		// A member may hold a multiple of the free quota, so flooding members never use all of it. One with
		// nothing pending is admitted regardless, within what receivers keep.
		member := o.getQuotaIndex(run[0])
		held, total := o.memberWeights[member], o.weight+run.Weight()
		exceedsQuota := total > o.timing.GetOwnLaneWeight()*3/2 && o.weight > 0 || held > 0 && held+run.Weight() > o.getQuotaFactor(member)*(quota-total)
		if isCongested || isHeld || exceedsQuota || o.headroom.isExhausted(member) {
			o.runtime.Mark("request_refused")
			return admittedCount, ErrOverloaded
		}
		for _, request := range run {
			o.queueRequest(request)
			o.headroom.recordAdmission(member, request)
		}
		admittedCount += len(run)
	}
	return admittedCount, nil
}

// getQuotaFactor returns the multiple of the free quota that member may hold. Other members use this lane only while their own fails.
func (o *Origin) getQuotaFactor(member int) int {
	const ownFactor, otherFactor = 6, 2
	if member == int(o.identity.Self) {
		return ownFactor
	}
	return otherFactor
}

// getDeliveryTarget includes the status interval for which acknowledgments may wait.
func (o *Origin) getDeliveryTarget() time.Duration {
	return o.timing.GetTargetLatency() + o.timing.StatusInterval()
}

// isCongested reports whether a batch has not reached a quorum within the target. The credit is then outdated.
func (o *Origin) isCongested() bool {
	return o.deliveredCount < len(o.unordered) && o.runtime.Now()-o.unordered[o.deliveredCount].receivedAt > o.getDeliveryTarget()
}

func (o *Origin) getQuotaIndex(request *protocol.Request) int {
	return o.identity.Committee.GetQuotaIndex(request.Key)
}

func (o *Origin) countRequest(request *protocol.Request, sign int) {
	o.weight += sign * request.Weight()
	o.memberWeights[o.getQuotaIndex(request)] += sign * request.Weight()
}

// getUnorderedLimit returns the number of its unordered batches from which an origin seals only full
// ones, so that it can resend them all several times within the budget of its peers.
func (o *Origin) getUnorderedLimit() int {
	return int(burstTimeouts * o.timing.NetworkTimeout() / 4 / max(o.tuning.BatchInterval, 1))
}

// measureNextBatch returns the size of the longest prefix of queued runs within the target, or of the first run.
func (o *Origin) measureNextBatch() (requestCount, weight int) {
	targetWeight := getTargetBatchWeight(o.identity.Committee, o.timing.GetWeightPerBaseTimeout())
	for run := range protocol.ListRuns(o.queued) {
		if requestCount > 0 && weight+run.Weight() > targetWeight {
			break
		}
		requestCount, weight = requestCount+len(run), weight+run.Weight()
	}
	return requestCount, weight
}

// Advance seals each full batch at once, and the remaining requests when the schedule says so.
func (o *Origin) Advance() {
	for len(o.queued) > 0 && o.lane.weight < o.timing.GetOwnLaneWeight()*3/2 {
		count, weight := o.measureNextBatch()
		if err := o.identity.Committee.CheckRuns(o.queued[:count]); err != nil {
			o.runtime.FailInvariant(fmt.Errorf("peers would refuse the next batch of %d requests: %w", count, err))
			return
		}
		if count < len(o.queued) {
			o.sealBatch(count)
			continue
		}
		isOverLimit := weight < getMinFullWeight(o.identity.Committee) && len(o.unordered) > o.getUnorderedLimit()
		if isOverLimit || !o.schedule.IsSealDue(o.queuedAt) {
			return
		}
		batch := o.sealBatch(count)
		o.schedule.RecordSeal(int(batch.Size))
	}
}

// sealBatch signs and sends the first requestCount queued requests.
func (o *Origin) sealBatch(requestCount int) *protocol.Batch {
	if o.last.Incarnation == 0 {
		// The random offset keeps clear of the unordered batches of a process that crashed.
		nonce := o.runtime.NewNonce()
		o.last.Incarnation = o.lane.committed.Incarnation + 1 + uint64(binary.BigEndian.Uint16(nonce[:]))
	}
	o.last.Number++
	o.runtime.RecordStage(environment.StageBatching, o.queuedAt)
	item := &Item{Batch: o.identity.NewBatch(o.last, o.queued[:requestCount]), verification: verified}
	clear(o.queued[:requestCount])
	o.queued = o.queued[requestCount:]
	o.unordered = append(o.unordered, sealedBatch{Item: item, undeliveredWeight: o.weight - o.deliveredWeight})
	item.isRelayed = o.disseminator.SendBatch(item.Batch)
	o.lanes.insert(item)
	return item.Batch
}

// GetSubmitTime is cadence.Schedule.GetSubmitTime.
func (o *Origin) GetSubmitTime() (delay, interval time.Duration) { return o.schedule.GetSubmitTime() }

// HandleCommit takes a committed batch of any lane.
func (o *Origin) HandleCommit(ref *protocol.BatchRef) {
	if o.lanes.state == protocol.ReceiverCurrent { // The rate of a replay is not that of the cluster.
		o.headroom.recordCommit(ref)
	}
	switch {
	case ref.Origin != o.identity.Self:
	case len(o.unordered) > 0 && o.unordered[0].Digest == ref.Digest:
		o.timing.RecordOwnCommit(int(ref.Weight))
		o.runtime.RecordStage(environment.StageOrdering, o.unordered[0].receivedAt)
		if o.deliveredCount == 0 {
			o.recordDelivery()
		}
		o.removeOldestBatch()
	case o.last.Incarnation > 0 && ref.Position.Incarnation >= o.last.Incarnation:
		o.runtime.Mark("own_lane_superseded")
		o.AbandonBatches()
	}
}

// HandleSnapshot follows Lanes.Reset. It removes the batches that the skipped blocks have ordered and keeps the later ones,
// as a replay would. Sending them again would add load to the full links that made this replica skip blocks.
func (o *Origin) HandleSnapshot() {
	committed := o.lane.committed
	if committed.Compare(o.last) > 0 {
		o.AbandonBatches()
		return
	}
	for len(o.unordered) > 0 && o.unordered[0].Position.Compare(committed) <= 0 {
		o.removeOldestBatch()
	}
}

// removeOldestBatch releases the quota of the first unordered batch, which has been committed.
func (o *Origin) removeOldestBatch() {
	batch := o.unordered[0]
	for index := range batch.Requests {
		o.countRequest(&batch.Requests[index], -1)
	}
	if o.deliveredCount > 0 {
		o.deliveredCount, o.deliveredWeight = o.deliveredCount-1, o.deliveredWeight-batch.getRequestWeight()
	}
	o.unordered[0] = sealedBatch{}
	o.unordered = o.unordered[1:]
}

// HandleReplies takes the replies of an executed block.
func (o *Origin) HandleReplies(replies []protocol.Reply) { o.lanes.expireEarlyRequests(replies) }

// AbandonBatches queues the requests of the unordered batches again, for a new incarnation. A request
// that is ordered twice executes once.
func (o *Origin) AbandonBatches() {
	var requests []*protocol.Request
	for _, item := range o.unordered {
		o.lane.remove(item.Item)
		requests = append(requests, item.ListRequests()...)
	}
	o.queued = append(requests, o.queued...)
	o.unordered, o.last, o.deliveredCount, o.deliveredWeight = nil, protocol.Position{}, 0, 0
}

// ResendBatches sends this origin's unordered batches to a peer that has just connected.
func (o *Origin) ResendBatches(peer protocol.MemberID) {
	for _, item := range o.unordered {
		o.runtime.Send(peer, item.Batch)
	}
}

// Tick renews the credit by the batches that a quorum has acknowledged.
func (o *Origin) Tick() {
	for o.deliveredCount < len(o.unordered) && o.lanes.isAvailable(o.unordered[o.deliveredCount].Item) {
		o.recordDelivery()
	}
	o.timing.SetOwnHeldWeight(o.lane.weight)
	o.headroom.updateLimit(o.lanes.peers.UpdateLoadShare(o.headroom.isLoadHeavy(), o.headroom.getProtectedShare()))
	o.lanes.updateCongestion(o.isCongested() || o.timing.GetLinkBacklog() > o.timing.GetTargetLatency())
	if len(o.unordered) > 0 && o.unordered[0].isConflicting {
		// An earlier process has used this incarnation.
		o.AbandonBatches()
	}
}

// recordDelivery takes the first undelivered batch.
func (o *Origin) recordDelivery() {
	batch := o.unordered[o.deliveredCount]
	o.credit = computeCredit(batch.undeliveredWeight, o.runtime.Now()-batch.receivedAt, o.getDeliveryTarget(), o.timing.GetWindowFactor())
	o.deliveredCount, o.deliveredWeight = o.deliveredCount+1, o.deliveredWeight+batch.getRequestWeight()
}

// HasOwnRequests reports whether requests that this origin admitted have yet to commit.
func (o *Origin) HasOwnRequests() bool { return o.weight > 0 }
