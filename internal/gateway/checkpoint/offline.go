package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

// ProblemHistoryOffline means that the member could not pay after the loss of the gateway's disk.
const ProblemHistoryOffline = "gateway_recovery_history_offline"

// laggingProbeInterval separates the probes of a gateway that has not caught up, which may not reach every replica yet.
const laggingProbeInterval = 10 * time.Second

// ErrRecoveryUnchecked is the result of CheckRecovery until the first probe of history has ended.
var ErrRecoveryUnchecked = errors.New("the gateway has not yet checked that the history for a rebuild of its outbox is online; that needs its outbox and f+1 replicas")

// CheckRecovery returns nil only if the member is known to be able to pay again after the loss of the gateway's disk.
func (m *Monitor) CheckRecovery() error {
	if !m.hasProbed.Load() && !m.DescribeGateway().HasCaughtUpPeer {
		return ErrRecoveryUnchecked
	}
	return m.checkOfflineHistory()
}

// reportOfflineHistory probes once in each Interval.
func (m *Monitor) reportOfflineHistory(ctx context.Context) {
	condition := m.Health.Register(ProblemHistoryOffline, health.Warning, 0)
	var probeTime time.Time
	for wait.Sleep(ctx, min(statusInterval, m.Interval)) == nil {
		gateway := m.DescribeGateway()
		if gateway.Outbox != nil && time.Now().After(probeTime) && m.probeHistory(ctx) == nil {
			probeTime = time.Now().Add(m.Interval)
			if !gateway.IsCaughtUp {
				probeTime = time.Now().Add(min(laggingProbeInterval, m.Interval))
			}
		}
		// Until the first round, a checkpoint may still turn out to cover the block.
		if m.latest.Load() != nil {
			condition.Report(m.checkOfflineHistory())
		}
	}
}

// probeHistory believes that a further block is offline only after a second search. A read also fails if the replicas
// become unreachable or busy during it, and each search begins with a query that fails while they are.
func (m *Monitor) probeHistory(ctx context.Context) error {
	own, predecessor, err := m.findOfflineBlocks(ctx)
	isNew := own != 0 && own != m.offlineSequence.Load() || predecessor != 0 && predecessor != m.offlinePredecessorSequence.Load()
	if err == nil && isNew {
		own, predecessor, err = m.findOfflineBlocks(ctx)
	}
	if err != nil {
		return err
	}
	m.offlineSequence.Store(own)
	m.offlinePredecessorSequence.Store(predecessor)
	m.hasProbed.Store(true)
	return nil
}

// findOfflineBlocks keeps the latest result of FindOfflineBlock while a checkpoint would survive the disk.
func (m *Monitor) findOfflineBlocks(ctx context.Context) (own, predecessor uint64, _ error) {
	predecessorSequence, err := m.FindOfflinePredecessorBlock(ctx)
	if err != nil {
		return 0, 0, err
	}
	own = m.offlineSequence.Load()
	if m.EstimateDiskLoss().RecoverySource == SourceHistory {
		own = uint64(m.FindOfflineBlock(ctx))
	}
	// A probe that ctx has ended finds no block.
	return own, uint64(predecessorSequence), ctx.Err()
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
