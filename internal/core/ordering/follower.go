package ordering

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// deliveryTimeouts is the number of base timeouts for which a delivered batch suggests that its origin sends the next one too.
const deliveryTimeouts = 4

// FindBatch implements chain.BatchSource.
func (i *Instance) FindBatch(ref *protocol.BatchRef) *protocol.Batch { return i.lanes.FindBatch(ref) }

// HandleRetainedBatch implements chain.BatchSource.
func (i *Instance) HandleRetainedBatch(ref *protocol.BatchRef) { i.lanes.RefundBatch(ref) }

// HandleCommit implements chain.BatchSource. The block may be of an earlier epoch.
func (i *Instance) HandleCommit(block *protocol.Block) {
	for index := range block.Batches {
		ref := &block.Batches[index]
		i.throttling.HandleCommit(ref)
		i.lanes.HandleCommit(ref)
		i.disseminator.HandleCommit(ref)
		if ref.Origin == i.identity.Self {
			i.origin.HandleCommit(ref)
		}
	}
	i.requests.SetTip(block)
}

// HandleSnapshot implements chain.BatchSource.
func (i *Instance) HandleSnapshot() {
	i.lanes.Reset(i.config.Chain.Lanes())
	i.requests.SetTip(i.config.Chain.Tip())
	i.origin.AbandonBatches()
}

// MayArrive implements repair.Ordering. A batch is not expected from an origin that the leader has seen
// withhold, unless the links are loaded or that origin's batches have recently arrived here.
func (i *Instance) MayArrive(ref *protocol.BatchRef) bool {
	deliveredAt, _ := i.lanes.GetEarlierDelivery(ref)
	isDelivering := deliveredAt > 0 && i.config.Runtime.Now()-deliveredAt < deliveryTimeouts*i.identity.Committee.BaseTimeout
	return (!i.acknowledger.IsWithheld(ref.Origin) || isDelivering || i.config.Peers.Timing().IsLoaded()) && i.lanes.MayArrive(ref)
}

// GetEarlierDelivery implements repair.Ordering.
func (i *Instance) GetEarlierDelivery(ref *protocol.BatchRef) (time.Duration, bool) {
	return i.lanes.GetEarlierDelivery(ref)
}

// RecordFetch implements repair.Ordering.
func (i *Instance) RecordFetch(peer protocol.MemberID, location protocol.LanePosition) {
	if committee := i.identity.Committee; i.selector != nil && committee.IsVoter(peer) && committee.IsVoter(location.Origin) {
		i.selector.RecordFetch(peer, location)
	}
}
