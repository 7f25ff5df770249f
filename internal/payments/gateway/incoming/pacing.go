package incoming

import (
	"context"
	"errors"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// idleInterval is the mean time between steps that no lookup needs. Each sends about five queries to f+1 replicas.
	idleInterval = 5 * time.Second
	// statementIndexDelay exceeds the time in which a replica adds an executed block to the statement index.
	statementIndexDelay = 200 * time.Millisecond
	// minBacklogAge is the time without a complete step from which the unread blocks are a bulk transfer.
	minBacklogAge = 2 * idleInterval
	// ownReplicaTimeout is how long such a transfer waits for the member's replica to hold the blocks.
	ownReplicaTimeout = 5 * time.Minute
)

var errWaitingForOwnReplica = errors.New("the member's replica does not hold the next blocks yet")

// waitForStatementIndex lets a step without a lookup read only the member's entries, and no whole block.
func (x *Index) waitForStatementIndex(ctx context.Context) {
	select {
	case <-x.demands:
		x.signalDemand()
	case <-time.After(statementIndexDelay):
	case <-ctx.Done():
	}
}

// checkOwnReplica keeps a backlog that no lookup needs from taking the link of the member's replica while that rejoins.
func (x *Index) checkOwnReplica(ctx context.Context, first, last protocol.Sequence) error {
	x.mutex.Lock()
	isDemanded := x.target > x.cursor
	if x.mutex.Unlock(); isDemanded || first > last || x.HasOwnBlock == nil || time.Since(x.caughtUpTime) < minBacklogAge {
		return nil
	}
	if x.backlog.waitStartTime.IsZero() {
		x.backlog.waitStartTime = time.Now()
	}
	if time.Since(x.backlog.waitStartTime) > ownReplicaTimeout || x.HasOwnBlock(ctx, first) && x.HasOwnBlock(ctx, last) {
		return nil
	}
	return errWaitingForOwnReplica
}
