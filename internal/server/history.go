package server

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/retention"
	"mirova.example/viewsync/internal/storage/archive"
)

// replicaArchive is the verified archive of the running replica. It implements backfill.Archive.
type replicaArchive struct {
	*archive.Archive
	stored    *retention.Replica
	isLogFull atomic.Bool
}

func (a *replicaArchive) IsLogFull() bool { return a.isLogFull.Load() }

func (a *replicaArchive) ReadExecutedBlock(sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	const readTimeout = 5 * time.Second // The peer has asked another replica by then.
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	return a.Archive.ReadExecutedBlock(ctx, sequence)
}

func (s *server) openArchive() (err error) {
	if s.archive.stored, err = retention.NewReplica(s.directory); err != nil {
		return err
	}
	s.archive.Archive = archive.New(archive.Config{
		Objects: s.archive.stored.Archive, Catalog: s.archive.stored.Catalog,
		Self: s.identity.Self, Signer: s.identity.Signer, GetEpochs: s.epochs.Load,
	})
	return nil
}

func (s *server) newQueryHandler(n *node.Node) *queryserver.Handler {
	return queryserver.NewHandler(queryserver.HandlerConfig{
		Identity: &s.identity, GetEpochs: s.epochs.Load, HasQuorum: s.monitor.HasQuorum,
		Source:          archive.History{Log: n.Store(), Archive: s.archive.Archive},
		GetLastExecuted: s.getLastExecuted, ListState: s.ListState, QueryGovernance: n.Executor().QueryGovernance,
		HasDiverged: func() (hasDiverged bool) {
			s.loop.runEvent(func() { hasDiverged = n.HasDiverged() })
			return hasDiverged
		},
		QueryApplication: func(key protocol.KeyID, payload []byte) query.StateAnswer {
			answer, sequence, err := n.Executor().Query(key, payload)
			if err != nil {
				answer = []byte(err.Error())
			}
			return query.StateAnswer{Sequence: sequence, IsError: err != nil, Data: answer}
		},
	})
}

func (s *server) runRetention(ctx context.Context) {
	retention.RunService(ctx, retention.ServiceConfig{
		Log: s.node.Load().Store(), Archive: s.archive.Archive, Genesis: s.archive.stored.Genesis, Self: s.identity.Self,
		KeepBytes: s.directory.Settings.History.GetKeepBytes(), IsLogFull: &s.archive.isLogFull, Health: s.Health, Logger: s.Logger,
		HasCaughtUp: func() bool { return s.getNodeStatus().State == node.StateActive },
	})
}

// freeFullDisk lets a replica with a retention setting start again after a full disk has stopped it. It prunes
// before it archives, because the archive may be on the same disk.
func (s *server) freeFullDisk(ctx context.Context) {
	if s.directory.Settings.History.GetKeepBytes() == 0 || s.archive.stored == nil {
		return
	}
	before, _ := s.archive.stored.PruneLog(ctx, math.MaxInt64) // This only measures. The last call repeats any error.
	after, err := s.archive.stored.PruneLog(ctx, before.LogSize/2)
	if after.SegmentCount == 0 {
		if _, err = s.archive.stored.ExportArchive(ctx, math.MaxInt64, retention.DefaultFileWeight, func(archive.FileRange) {}); err == nil {
			after, err = s.archive.stored.PruneLog(ctx, before.LogSize/2)
		}
	}
	s.Logger.Warn("pruned the log of a full disk", "log_bytes", after.LogSize, "deleted_segments", after.SegmentCount, "error", err)
}
