package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/singleflight"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/support/durablefile"
)

// newCheckpointMonitor locates the member's checkpoints in gateway.checkpoint_directory, or else beside the archive.
func (g *Gateway) newCheckpointMonitor(directory *config.Directory, identity outgoingindex.Identity) (*checkpoint.Monitor, error) {
	settings, prefix := &directory.Settings, fmt.Sprintf("checkpoints-%x-%d", identity.Cluster[:8], identity.Member)
	monitor := &checkpoint.Monitor{DescribeGateway: g.describeGateway, TakeIncomingSnapshot: g.takeIncomingSnapshot, FindOfflineBlock: g.findOfflineBlock, Health: g.health}
	// createIndexes sets g.returns later.
	monitor.FindOfflinePredecessorBlock = func(ctx context.Context) (protocol.Sequence, error) {
		return g.returns.Predecessors.FindOfflineBlock(ctx)
	}
	if settings.History.S3 != nil && settings.Gateway.CheckpointDirectory == "" {
		g.openCheckpointStore = func(suffix string) (archive.MutableStore, error) {
			bucket := *settings.History.S3
			bucket.Prefix = path.Join(bucket.Prefix, prefix+suffix)
			return retention.NewS3Store(&bucket)
		}
		monitor.CheckLocation = func(context.Context) (bool, error) { return true, nil }
	} else {
		parent := cmp.Or(settings.Gateway.CheckpointDirectory, archive.GetPath(directory.Path))
		g.openCheckpointStore = func(suffix string) (archive.MutableStore, error) {
			return archive.NewMutableDirectory(storage.NewDirectory(filepath.Join(parent, prefix+suffix)), rand.Text()), nil
		}
		volumes := &volumeChecker{checkpointPath: parent, outboxPath: directory.GetGatewayPath()}
		monitor.CheckLocation = func(ctx context.Context) (bool, error) {
			risk := volumes.checkWithTimeout(ctx)
			return risk == nil || settings.Gateway.CheckpointDirectory != "", risk
		}
	}
	objects, err := g.openCheckpointStore("")
	if err != nil {
		return nil, fmt.Errorf("history.s3: %w", err)
	}
	monitor.Service = checkpoint.New(checkpoint.Config{Objects: objects, Ledger: checkpoint.NewLedger(g.client), Identity: identity, GetKey: g.client.GetPrivateKey, Logger: g.logger})
	monitor.Interval = settings.Gateway.CheckpointInterval.Duration
	return monitor, nil
}

// volumeMarkerName is an empty file beside the outbox's directory. It keeps volumeChecker.wasSeparate across restarts.
const volumeMarkerName = "checkpoint-volume"

// volumeChecker finds out whether checkpoints would survive the loss of the outbox's disk.
type volumeChecker struct {
	checkpointPath, outboxPath string
	// calls keeps a stalled file system from holding more than one thread.
	calls singleflight.Group
	// wasSeparate means that checkVolumes, which alone uses it, has once succeeded.
	wasSeparate bool
}

func (v *volumeChecker) checkWithTimeout(ctx context.Context) error {
	return archive.RunWithStallTimeout(ctx, func(ctx context.Context, _ func()) error {
		select {
		case result := <-v.calls.DoChan("", func() (any, error) { return nil, v.checkVolumes() }):
			return result.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (v *volumeChecker) checkVolumes() error {
	checkpointInfo, checkpointErr := os.Stat(v.checkpointPath)
	outboxInfo, outboxErr := os.Stat(v.outboxPath)
	err := cmp.Or(checkpointErr, outboxErr)
	// A link without a target is a volume that has gone.
	_, linkErr := os.Lstat(v.checkpointPath)
	isUnconfigured := errors.Is(linkErr, os.ErrNotExist)
	if err == nil && checkpointInfo.Sys().(*syscall.Stat_t).Dev == outboxInfo.Sys().(*syscall.Stat_t).Dev {
		isUnconfigured, err = true, fmt.Errorf("%s is on the file system of the outbox", v.checkpointPath)
	}
	markerPath := filepath.Join(filepath.Dir(v.outboxPath), volumeMarkerName)
	_, markerErr := os.Stat(markerPath)
	switch {
	case err == nil:
		if v.wasSeparate = true; markerErr != nil {
			// A full disk must not stop checkpoints, and the next round tries again.
			_ = durablefile.Replace(markerPath, 0o600, func(io.Writer) error { return nil })
		}
		return nil
	case isUnconfigured && !v.wasSeparate && markerErr == nil:
		return fmt.Errorf("the volume of the checkpoints is unmounted: %w; if it was removed on purpose, delete %s", err, markerPath)
	case isUnconfigured && !v.wasSeparate:
		return fmt.Errorf("%w: %w", checkpoint.ErrNoLocation, err)
	}
	return fmt.Errorf("the volume of the checkpoints is unmounted or has failed: %w", err)
}

// newSnapshotFinder binds service.FindSnapshot to part.
func newSnapshotFinder(service *checkpoint.Service, part checkpoint.Part) recordstore.SnapshotFinder {
	return func(ctx context.Context, isUseful func(*recordstore.Snapshot) bool) *recordstore.Snapshot {
		return service.FindSnapshot(ctx, part, isUseful)
	}
}

// formerMemberPublisher implements incomingindex.Publisher.
type formerMemberPublisher struct {
	*checkpoint.FormerMemberPublisher
	indexes map[checkpoint.Part]*incomingindex.Index
}

func (p *formerMemberPublisher) Run(ctx context.Context, reportFailure func(error)) {
	p.FormerMemberPublisher.Run(ctx, func(part checkpoint.Part) *checkpoint.Snapshot { return takeIndexSnapshot(p.indexes[part]) }, reportFailure)
}

// connectFormerMember implements incomingindex.Config.ConnectCheckpoints.
func (g *Gateway) connectFormerMember(window, undated *incomingindex.Index) incomingindex.Publisher {
	objects, err := g.openCheckpointStore(fmt.Sprint("-former-", window.Identity.Member))
	if err != nil {
		g.logger.Warn("gateway cannot open the checkpoints of a former member", "error", err)
		return nil
	}
	publisher := &formerMemberPublisher{
		FormerMemberPublisher: g.checkpoints.NewFormerMemberPublisher(objects, window.Identity.Member),
		indexes:               map[checkpoint.Part]*incomingindex.Index{checkpoint.PartWindow: window, checkpoint.PartUndated: undated},
	}
	for part, index := range publisher.indexes {
		index.Source, index.FindSnapshot = publisher.Service, newSnapshotFinder(publisher.Service, part)
	}
	return publisher
}

func (g *Gateway) describeGateway() (described checkpoint.Gateway) {
	described.Outbox, described.IsCaughtUp = g.elector.GetOutbox()
	described.HasCaughtUpPeer, described.IsPaying = g.elector.HasCaughtUpPeer(), g.elector.GetStatus().Role == election.RolePaying
	return described
}

func (g *Gateway) takeIncomingSnapshot() *checkpoint.Snapshot { return takeIndexSnapshot(g.incoming) }

func takeIndexSnapshot(index *incomingindex.Index) *checkpoint.Snapshot {
	if snapshot, cursor := index.TakeSnapshot(); snapshot != nil {
		return &checkpoint.Snapshot{Snapshot: snapshot, Cursor: cursor}
	}
	return nil
}

// isOutboxLoadingFilters keeps the download of the incoming index from delaying payments.
func (g *Gateway) isOutboxLoadingFilters() bool {
	opened, _ := g.elector.GetOutbox()
	return opened != nil && opened.IsLoadingFilters()
}

// removeUnsignedIncomingIndex deletes the index of format 2. It is a cache of history that nothing can prove.
func removeUnsignedIncomingIndex(directory *config.Directory, logger *slog.Logger) {
	if err := os.RemoveAll(filepath.Join(directory.GetDataPath(), "incoming")); err != nil {
		logger.Warn("gateway cannot delete its unused index", "error", err)
	}
}
