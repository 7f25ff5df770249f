package gateway

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// blockProbeTimeout bounds the read of one block at one replica, which may have to fetch it from its archive.
const blockProbeTimeout = 15 * time.Second

// findOfflineBlock implements checkpoint.Monitor.FindOfflineBlock. History goes offline from its start, and the duplicate
// window stays online, so it probes only the block of the oldest undated record, once that is older than a business day.
func (g *Gateway) findOfflineBlock(ctx context.Context) protocol.Sequence {
	opened, _ := g.elector.GetOutbox()
	if opened == nil {
		return 0
	}
	sequence, blockTime := opened.LocateOldestUndatedRecord(ctx)
	if sequence == 0 || time.Since(blockTime) < g.dayLength {
		return 0
	}
	committee := g.client.GetEpochs().Latest()
	key := committee.ListMemberKeys(g.member)[0]
	for _, replica := range committee.ListActive() {
		probeContext, cancel := context.WithTimeout(ctx, blockProbeTimeout)
		_, err := g.reader.ReadKeyPageFrom(probeContext, replica, key, sequence, sequence)
		cancel()
		if err == nil || ctx.Err() != nil {
			return 0
		}
	}
	return sequence
}

// CheckRecovery is checkpoint.Monitor.CheckRecovery.
func (g *Gateway) CheckRecovery() error { return g.checkpoints.CheckRecovery() }
