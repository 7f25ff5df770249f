package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// removalFileName names an empty file that records node.Node.IsRemovalKnownToQuorum. If it is lost, the next start asks the peers again.
	removalFileName      = "removed"
	removalCheckInterval = 100 * time.Millisecond
)

func getRemovalPath(directory *config.Directory) string {
	return filepath.Join(directory.GetDataPath(), removalFileName)
}

func isRemovalRecorded(directory *config.Directory) bool {
	_, err := os.Stat(getRemovalPath(directory))
	return err == nil && !directory.Cluster.GetEpochs().Latest().IsActive(protocol.MemberID(directory.Self.ID))
}

func newRemovalError(directory *config.Directory) error {
	return fmt.Errorf("member %d: %w", directory.Self.ID, config.ErrMemberRemoved)
}

// watchRemoval waits until a quorum of the remaining voters has the proof of this member's removal. It then stops a
// process that started after the removal. An older process keeps running, to serve the state to its successors.
func (s *server) watchRemoval(ctx context.Context) {
	var isKnown, wasMember bool
	for n := s.node.Load(); !isKnown; {
		if wait.Sleep(ctx, removalCheckInterval) != nil {
			return
		}
		if !s.epochs.Load().Latest().IsActive(s.identity.Self) {
			s.loop.runEvent(func() { isKnown, wasMember = n.IsRemovalKnownToQuorum(), n.WasMembershipConfirmed() })
		}
	}
	if err := os.WriteFile(getRemovalPath(s.directory), nil, 0o600); err != nil {
		s.Logger.Warn("cannot record the removal, so the next start will ask the peers again", "error", err)
	}
	if !wasMember {
		s.reportFailure(newRemovalError(s.directory))
	}
}
