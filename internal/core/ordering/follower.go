package ordering

import (
	"slices"

	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// FindBatch implements chain.BatchSource.
func (i *Instance) FindBatch(ref *protocol.BatchRef) *protocol.Batch { return i.lanes.FindBatch(ref) }

// HandleRetainedBatch implements chain.BatchSource.
func (i *Instance) HandleRetainedBatch(ref *protocol.BatchRef) { i.lanes.RefundBatch(ref) }

// HandleCommit implements chain.BatchSource. The block may be of an earlier epoch.
func (i *Instance) HandleCommit(block *protocol.Block) {
	for index := range block.Batches {
		ref := &block.Batches[index]
		i.lanes.HandleCommit(ref)
		i.disseminator.HandleCommit(ref)
		i.origin.HandleCommit(ref)
	}
	i.requests.SetTip(block)
}

// HandleSnapshot implements chain.BatchSource.
func (i *Instance) HandleSnapshot() {
	i.lanes.Reset(i.config.Chain.Lanes())
	i.requests.SetTip(i.config.Chain.Tip())
	i.origin.HandleSnapshot()
}

// MayArrive implements repair.Ordering.
func (i *Instance) MayArrive(ref *protocol.BatchRef) bool {
	status := i.config.Peers.GetStatus(i.GetLeader())
	return i.lanes.MayArrive(ref, status != nil && slices.Contains(status.AwaitedLanes, ref.Origin))
}

// ReportLateBatches implements repair.Ordering.
func (i *Instance) ReportLateBatches(refs []*protocol.BatchRef) {
	for _, ref := range refs {
		if i.identity.IsVoter() && i.GetLeader() != i.identity.Self {
			i.config.Runtime.Send(i.GetLeader(), &protocol.LateBatch{LanePosition: ref.LanePosition})
		}
	}
}

// ListLaneSources returns the peers from which unordered batches of origin are due.
func (i *Instance) ListLaneSources(origin protocol.MemberID) []fetch.LaneSource {
	return i.availability.ListLaneSources(origin)
}
