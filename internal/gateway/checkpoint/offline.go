package checkpoint

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

// ProblemHistoryOffline means that the member could not pay after the loss of the gateway's disk.
const ProblemHistoryOffline = "gateway_recovery_history_offline"

// reportOfflineHistory calls FindOfflineBlock once in each Interval while no checkpoint would survive the disk.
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
		condition.Report(m.checkOfflineHistory())
	}
}

func (m *Monitor) checkOfflineHistory() error {
	loss := m.EstimateDiskLoss()
	if !loss.StopsPayments || loss.OfflineSequence == 0 {
		return nil
	}
	return fmt.Errorf("the loss of the gateway's disk would stop the member's payments until block %d is online: it holds a record that never expires, "+
		"and no replica serves it; publish checkpoints, run a standby, or bring the block back", loss.OfflineSequence)
}
