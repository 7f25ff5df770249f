package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"mirova.example/viewsync/internal/protocol"
)

func (s *Simulation) tracef(format string, arguments ...any) {
	if s.config.Trace != nil {
		// A failed trace write must not change the run.
		_, _ = fmt.Fprintf(s.config.Trace, "%10.6f %s\n", s.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *Simulation) traceMessage(sender, receiver *process, message protocol.Message) {
	if s.config.Trace != nil {
		s.tracef("%d>%d %s %s", sender.address, receiver.address, message.Kind(), describeMessage(message))
	}
}

func describeBlock(id protocol.BlockID) string {
	return fmt.Sprintf("v%d/s%d/%x", id.View, id.Sequence, id.Hash[:2])
}

func describeProgress(p protocol.Progress) string {
	return fmt.Sprintf("epoch=%d installed=%d entered=%d highest=%s certified=%d checkpoint=%d",
		p.Epoch, p.InstalledView, p.EnteredView, describeBlock(p.Highest), p.Certified, p.Checkpoint)
}

func describePhase(phase protocol.Phase) string {
	if phase == protocol.PhasePrepare {
		return "prepare"
	}
	return "commit"
}

func describeMessage(message protocol.Message) string {
	switch m := message.(type) {
	case *protocol.Batch:
		return fmt.Sprintf("%v %x requests=%d", m.LanePosition, m.Digest[:2], len(m.Requests))
	case *protocol.Acknowledgment, *protocol.LaneRequest, *protocol.HistoryRequest:
		return fmt.Sprint(m)
	case *protocol.Overdue:
		return fmt.Sprintf("%v recoveries=%d", m.Lanes, len(m.Recoveries))
	case *protocol.LaneResponse:
		return fmt.Sprintf("batches=%d", len(m.Batches))
	case *protocol.Proposal:
		lanes := make([]protocol.LanePosition, len(m.Block.Batches))
		for index := range lanes {
			lanes[index] = m.Block.Batches[index].LanePosition
		}
		return fmt.Sprintf("%s parent=%x %v recoveries=%d readings=%d change=%t",
			describeBlock(m.Block.ID()), m.Block.Parent[:2], lanes, len(m.Block.RecoveryRequests), len(m.Block.ClockReadings), m.Block.Change != nil)
	case *protocol.Vote:
		return describePhase(m.Phase) + " " + describeBlock(m.Block)
	case *protocol.Certificate:
		return describePhase(m.Phase) + " " + describeBlock(m.Block)
	case *protocol.Suspect:
		return fmt.Sprintf("v%d", m.View)
	case *protocol.TimeoutCertificate:
		return fmt.Sprintf("v%d", m.View)
	case *protocol.ViewChange:
		return fmt.Sprintf("v%d highest=%s recovery=%d", m.Claim.View, describeBlock(m.Claim.Highest), m.Claim.Recovery)
	case *protocol.NewView:
		return fmt.Sprintf("v%d anchor=%s", m.View, describeBlock(m.Anchor.ID()))
	case *protocol.Status:
		return fmt.Sprintf("%s committed=%d executed=%d voting=%t counter=%v",
			describeProgress(m.Progress), m.LastCommitted, m.LastExecuted, m.Voting, m.Counter.Counter)
	case *protocol.CertificateRequest:
		return describeProgress(m.Progress)
	case *protocol.ProbeResponse:
		return fmt.Sprintf("counter=%v", m.Counter.Counter)
	case *protocol.RecoveryRequest:
		return fmt.Sprintf("replica=%d previous=%d", m.Signer, m.Previous)
	case *protocol.CheckpointVote:
		return fmt.Sprintf("s%d/%x", m.Checkpoint.Sequence, m.Checkpoint.Root[:2])
	case *protocol.CheckpointCertificate:
		return fmt.Sprintf("s%d/%x", m.Checkpoint.Sequence, m.Checkpoint.Root[:2])
	case protocol.FetchMessage:
		return fmt.Sprintf("id=%d %s", m.GetFetchID().ID, describeFetch(m))
	}
	return ""
}

func describeFetch(message protocol.FetchMessage) string {
	switch m := message.(type) {
	case *protocol.HeaderRequest:
		return fmt.Sprintf("s%d/%x count=%d", m.Sequence, m.Hash[:2], m.Count)
	case *protocol.HeaderResponse:
		return fmt.Sprintf("headers=%d", len(m.Headers))
	case *protocol.BatchRequest:
		if len(m.Locations) > 0 {
			return fmt.Sprintf("from s%d batches=%d", m.Locations[0].Sequence, len(m.Locations))
		}
	case *protocol.BatchResponse:
		return fmt.Sprintf("batches=%d", len(m.Batches))
	case *protocol.ManifestResponse:
		return fmt.Sprintf("found=%t", m.Manifest != nil)
	case *protocol.ChunkRequest:
		return fmt.Sprintf("chunks=%d", len(m.Chunks))
	case *protocol.ChunkResponse:
		return fmt.Sprintf("chunks=%d", len(m.Chunks))
	case *protocol.HistoryResponse:
		return fmt.Sprintf("blocks=%d", len(m.Blocks))
	}
	return ""
}

func (s *Simulation) describeProcesses() string {
	lines := []string{fmt.Sprintf("  highest executed sequence %d, %d unsaved requests, epoch %d after sequence %d with voters %v of %v",
		s.GetLastExecuted(), s.CountUnsavedRequests(), s.Committee.Epoch, s.Committee.Base.Sequence, s.Committee.ListVoters(), s.Committee.ListActive())}
	for _, p := range s.processes {
		state := "stopped"
		if s.IsRunning(p.address) {
			status := s.GetStatus(p.address)
			state = fmt.Sprintf("%s, epoch %d, view %d, entered %d, certified %d, committed %d, executed %d, checkpoint %d, transfer %v, history complete %t, timeout %.0f ms",
				status.State, status.Epoch, status.View, status.EnteredView, status.LastCertified, status.LastCommitted, status.LastExecuted,
				status.Checkpoint, status.Transfer, status.HistoryComplete, status.TimeoutMs)
		}
		lines = append(lines, fmt.Sprintf("  process %d (faulty %t): %s", p.address, p.isFaulty, state))
	}
	return strings.Join(lines, "\n")
}

func (s *Simulation) newLogger(p *process) *slog.Logger {
	if s.config.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(traceHandler{Handler: slog.DiscardHandler, process: p})
}

// traceHandler writes log records to the trace, with simulated time.
type traceHandler struct {
	slog.Handler
	process *process
}

func (traceHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h traceHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	line := record.Message
	record.Attrs(func(attribute slog.Attr) bool {
		line += " " + attribute.String()
		return true
	})
	h.process.simulation.tracef("log %d %s", h.process.address, line)
	return nil
}
