package checkpoint

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

// ProblemHistoryOffline means that the member could not pay after the loss of the gateway's disk.
const ProblemHistoryOffline = "gateway_recovery_history_offline"

// reportOfflineHistory probes once in each Interval. It omits FindOfflineBlock while a checkpoint would survive the disk.
func (m *Monitor) reportOfflineHistory(ctx context.Context) {
	condition := m.Health.Register(ProblemHistoryOffline, health.Warning, 0)
	for delay := statusInterval; wait.Sleep(ctx, delay) == nil; {
		if m.latest.Load() == nil || !m.DescribeGateway().IsCaughtUp {
			continue
		}
		delay = m.Interval
		if m.EstimateDiskLoss().RecoverySource == SourceHistory {
			m.offlineSequence.Store(uint64(m.FindOfflineBlock(ctx)))
		}
		m.offlinePredecessorSequence.Store(uint64(m.FindOfflinePredecessorBlock(ctx)))
		condition.Report(m.checkOfflineHistory())
	}
}

func (m *Monitor) checkOfflineHistory() error {
	loss := m.EstimateDiskLoss()
	if !loss.StopsPayments || loss.OfflineSequence == 0 {
		return nil
	}
	if m.offlinePredecessorSequence.Load() != 0 {
		return fmt.Errorf("the loss of the gateway's disk would stop the member's undated payments and its lookups of unknown IDs until f+1 replicas have block %d online: "+
			"it holds an undated record of a former owner of the accounts; run a standby, or bring the block back", loss.OfflineSequence)
	}
	return fmt.Errorf("the loss of the gateway's disk would stop the member's payments until block %d is online: it holds a record that never expires, "+
		"and no replica serves it; publish checkpoints, run a standby, or bring the block back", loss.OfflineSequence)
}
