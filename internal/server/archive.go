package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// peerReadTimeout ends a read for a peer that has asked another replica by then.
	peerReadTimeout = 5 * time.Second
	// maxPeerReads bounds the groups that are decoded for peers at once.
	maxPeerReads      = 4
	diskCheckInterval = 10 * time.Second
)

// replicaArchive is the verified archive of the running replica. It implements backfill.Archive.
type replicaArchive struct {
	*archive.Archive
	directory *config.Directory
	stored    *retention.Replica
	peerReads *semaphore.Weighted
	// stopReads ends reading, and with it every read for a peer.
	reading   context.Context
	stopReads context.CancelFunc

	isLogFull, isOnOtherDisk atomic.Bool
}

func (s *server) openArchive() (err error) {
	a := &s.archive
	if a.stored, err = retention.NewReplica(s.directory); err != nil {
		return err
	}
	a.Archive = archive.New(archive.Config{
		Objects: a.stored.Archive, Catalog: a.stored.Catalog, Self: s.identity.Self, Signer: s.identity.Signer, GetEpochs: s.epochs.Load,
		OfflineThrough: a.stored.OfflineThrough,
	})
	a.directory, a.peerReads = s.directory, semaphore.NewWeighted(maxPeerReads)
	a.reading, a.stopReads = context.WithCancel(context.Background())
	return nil
}

func (a *replicaArchive) IsLogFull() bool { return a.isLogFull.Load() }

func (a *replicaArchive) IsOnDataDisk() bool {
	return a.directory.Settings.History.S3 == nil && !a.isOnOtherDisk.Load()
}

func (a *replicaArchive) GetOfflineThrough() protocol.Sequence {
	return protocol.Sequence(a.directory.Settings.History.OfflineThrough)
}

func (a *replicaArchive) ReadExecutedBlock(sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	ctx, cancel := context.WithTimeout(a.reading, peerReadTimeout)
	defer cancel()
	if err := a.peerReads.Acquire(ctx, 1); err != nil {
		return protocol.ExecutedBlock{}, err
	}
	defer a.peerReads.Release(1)
	return a.Archive.ReadExecutedBlock(ctx, sequence)
}

// watchDisk keeps IsOnDataDisk current until ctx ends. A stalled file system blocks it, so nothing may wait for it.
func (a *replicaArchive) watchDisk(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = diskCheckInterval {
		var archiveStatus, storeStatus syscall.Stat_t
		err := errors.Join(syscall.Stat(archive.GetPath(a.directory.Path), &archiveStatus), syscall.Stat(a.directory.GetStorePath(), &storeStatus))
		a.isOnOtherDisk.Store(err == nil && archiveStatus.Dev != storeStatus.Dev)
	}
}

func checkArchive(status *admin.Status) error {
	if missing := status.History.Missing; missing.BlockCount > 0 {
		return fmt.Errorf("%d pruned blocks from %d to %d are in no readable archive file; restore the files, or set history.offline_through if they are in offline storage",
			missing.BlockCount, missing.FirstSequence, missing.LastSequence)
	}
	return nil
}
