package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// maxRecoveryDuration is the longest stop after a lost disk that is no problem.
	maxRecoveryDuration = 2 * time.Minute
	statusInterval      = time.Second
)

// The sources of a recovery.
const (
	SourceCheckpoint = "checkpoint"
	SourceHistory    = "history"
)

// ErrNoLocation is the one risk of Monitor.CheckLocation that is not a failure.
var ErrNoLocation = errors.New("checkpoints need history.s3, or another volume as the archive or gateway.checkpoint_directory")

// DiskLoss says what the loss of the gateway's disk would cost.
type DiskLoss struct {
	// StopsPayments means that no other gateway of the member is known to have a complete outbox.
	StopsPayments bool `json:"stops_payments"`
	// RecoverySeconds estimates the time until a gateway with an empty disk pays at its full rate.
	RecoverySeconds int    `json:"recovery_seconds"`
	RecoverySource  string `json:"recovery_source"`
	// CheckpointSequence is the last block that the checkpoint covers, if that is the source.
	CheckpointSequence protocol.Sequence `json:"checkpoint_sequence"`
	// OfflineSequence, unless it is 0, is a block that the recovery needs and no replica serves. RecoverySeconds then
	// counts from its return.
	OfflineSequence protocol.Sequence `json:"offline_sequence,omitzero"`
}

// Gateway is what a Monitor knows of its gateway at one time.
type Gateway struct {
	// Outbox is nil until it is open.
	Outbox *outgoingindex.Outbox
	// IsCaughtUp means that Outbox lacks at most the payments of the last seconds, and HasCaughtUpPeer the same of
	// another gateway.
	IsCaughtUp, HasCaughtUpPeer bool
	IsPaying                    bool
}

// Monitor runs a Publisher, and reports what a lost disk would cost.
type Monitor struct {
	Publisher
	DescribeGateway func() Gateway
	// TakeIncomingSnapshot returns nil while there is no usable index of incoming payments.
	TakeIncomingSnapshot func() *Snapshot
	// CheckLocation says whether to publish, and why the store would be lost with the outbox, if it would.
	CheckLocation func(context.Context) (shouldPublish bool, risk error)
	// FindOfflineBlock returns a block that a rebuild from history needs and no replica serves, or 0. It may be nil.
	FindOfflineBlock func(context.Context) protocol.Sequence
	// FindOfflinePredecessorBlock is FindOfflineBlock for the indexes of former members that their checkpoints lack. It fails
	// while it cannot tell. Both or neither are nil.
	FindOfflinePredecessorBlock func(context.Context) (protocol.Sequence, error)
	Health                      *health.Registry

	latest atomic.Pointer[roundResult]
	// These are the latest results of FindOfflineBlock and FindOfflinePredecessorBlock.
	offlineSequence, offlinePredecessorSequence atomic.Uint64
	hasProbed                                   atomic.Bool
}

type roundResult struct {
	// published is the outbox that would survive the loss of the disk. If it is nil, cause may say why.
	published *Snapshot
	cause     error
}

// Run publishes until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	defer m.endLifetime()
	promauto.With(m.Health.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_recovery_seconds", Help: "Estimated time until a gateway with an empty disk pays at its full rate.",
	}, func() float64 { return float64(m.EstimateDiskLoss().RecoverySeconds) })
	promauto.With(m.Health.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_outbox_unverified_bytes", Help: "Part of the outbox that has yet to be downloaded or verified in the background.",
	}, func() float64 {
		if opened := m.DescribeGateway().Outbox; opened != nil {
			return float64(opened.GetStatistics().UnverifiedSize)
		}
		return 0
	})
	go m.reportDiskLoss(ctx)
	if m.FindOfflineBlock != nil {
		var probing sync.WaitGroup
		defer probing.Wait()
		probing.Go(func() { m.reportOfflineHistory(ctx) })
	}
	failing := m.Health.Register("gateway_checkpoint_failing", health.Warning, (takeoverRounds+2)*m.Interval)
	for delay := min(statusInterval, m.Interval); wait.Sleep(ctx, delay) == nil; delay = m.Interval {
		shouldPublish, risk := m.CheckLocation(ctx)
		published, err := m.runRound(ctx, shouldPublish)
		if risk != nil {
			published = nil
		}
		if m.latest.Store(&roundResult{published, cmp.Or(risk, err)}); !shouldPublish || errors.Is(err, errors.ErrUnsupported) {
			err = nil
		}
		if !errors.Is(risk, ErrNoLocation) {
			err = cmp.Or(risk, err)
		}
		failing.Report(err)
	}
}

func (m *Monitor) runRound(ctx context.Context, shouldPublish bool) (*Snapshot, error) {
	scrubErr := m.scrubExtents(ctx)
	var local [partCount]*Snapshot
	gateway := m.DescribeGateway()
	if shouldPublish && gateway.IsCaughtUp {
		// An unusable outbox has a problem of its own.
		if snapshot, err := gateway.Outbox.TakeSnapshot(); err == nil {
			defer snapshot.Release()
			progress, _ := outgoingindex.DescribeSnapshot(snapshot)
			local[PartOutbox] = &Snapshot{snapshot, progress.Cursor}
		}
		if local[PartIncoming] = m.TakeIncomingSnapshot(); local[PartIncoming] != nil {
			defer local[PartIncoming].Release()
		}
	}
	published, err := m.PublishRound(ctx, local, gateway.IsPaying)
	return published, cmp.Or(err, scrubErr)
}

// EstimateDiskLoss is safe for concurrent use.
func (m *Monitor) EstimateDiskLoss() DiskLoss {
	gateway := m.DescribeGateway()
	loss := DiskLoss{StopsPayments: !gateway.HasCaughtUpPeer, RecoverySource: SourceHistory}
	var held []*outgoingindex.Summary
	var duration time.Duration
	if latest := m.latest.Load(); latest != nil && latest.published != nil {
		_, held = outgoingindex.DescribeSnapshot(latest.published.Snapshot)
		loss.RecoverySource, loss.CheckpointSequence = SourceCheckpoint, latest.published.Cursor
		duration = outgoingindex.EstimateFilterDownload(latest.published.GetStatistics())
	} else {
		loss.OfflineSequence = protocol.Sequence(m.offlineSequence.Load())
	}
	loss.OfflineSequence = cmp.Or(protocol.Sequence(m.offlinePredecessorSequence.Load()), loss.OfflineSequence)
	if gateway.Outbox != nil {
		duration += outgoingindex.EstimateRebuild(held, gateway.Outbox.ListSummaries())
	}
	loss.RecoverySeconds = int(math.Ceil(duration.Seconds()))
	return loss
}

func (m *Monitor) reportDiskLoss(ctx context.Context) {
	condition := m.Health.Register("gateway_recovery_slow", health.Warning, m.Interval)
	for wait.Sleep(ctx, statusInterval) == nil {
		if opened := m.DescribeGateway().Outbox; opened != nil {
			duration := outgoingindex.EstimateRebuild(nil, opened.ListSummaries())
			m.mutex.Lock()
			m.rebuildDuration = duration
			m.mutex.Unlock()
		}
		condition.Report(m.checkDiskLoss())
	}
}

func (m *Monitor) checkDiskLoss() error {
	loss, latest := m.EstimateDiskLoss(), m.latest.Load()
	duration := time.Duration(loss.RecoverySeconds) * time.Second
	if !loss.StopsPayments || duration <= maxRecoveryDuration || latest == nil {
		return nil
	}
	return errors.Join(fmt.Errorf("the loss of the gateway's disk would stop the member's payments for about %v: it has no standby, and would recover from %s",
		duration, loss.RecoverySource), latest.cause)
}
