package server

import (
	"context"
	"math"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
)

// logSource is the queryserver.Source that never waits for the archive.
type logSource struct{ history archive.History }

func (l logSource) ReadExecutedBlock(_ context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	block, err := archive.ReadLogBlock(l.history.Log, sequence)
	return block, l.convertError(sequence, err)
}

func (l logSource) ReadMemberBlock(_ context.Context, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	block, err := l.history.ReadLogMemberBlock(member, sequence)
	return block, l.convertError(sequence, err)
}

func (l logSource) convertError(sequence protocol.Sequence, err error) error {
	if l.history.NeedsArchive(sequence, err) {
		return query.ErrNeedsArchive
	}
	return err
}

func (s *server) newQueryHandler(n *node.Node) *queryserver.Handler {
	history := archive.History{Log: n.Store(), Archive: s.archive.Archive}
	config := queryserver.HandlerConfig{
		GetParticipants: n.Executor().GetParticipants, GetLastLinkedSequence: n.Executor().GetLastLinkedSequence,
		Identity: &s.identity, GetEpochs: s.epochs.Load, HasQuorum: s.monitor.HasQuorum,
		Source: logSource{history}, ArchiveSource: history,
		GetLastExecuted: s.getLastExecuted, ListState: s.ListState, QueryGovernance: n.Executor().QueryGovernance,
		IsVoting: func() (isVoting bool) {
			s.loop.runEvent(func() { isVoting = n.CanCompleteQuorum() })
			return isVoting
		},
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
	}
	if host, isHost := s.Application.(application.ParticipantHost); isHost {
		config.AppendLinks = host.AppendLinks
	}
	return queryserver.NewHandler(config)
}

func (s *server) runRetention(ctx context.Context) {
	defer s.archive.stopReads()
	go s.archive.watchDisk(ctx)
	retention.RunService(ctx, retention.ServiceConfig{
		Log: s.node.Load().Store(), Archive: s.archive.Archive, Genesis: s.archive.stored.Genesis, Self: s.identity.Self,
		KeepBytes: s.directory.Settings.History.GetKeepBytes(), IsLogFull: &s.archive.isLogFull, Health: s.Health, Logger: s.Logger,
		OfflineThrough: s.archive.stored.OfflineThrough, DelaysPruning: s.archive.stored.DelaysPruning, HasSpareSpace: s.hasSpareSpace,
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
