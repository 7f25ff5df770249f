package incomingindex

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// idleInterval is the mean time between steps that no lookup needs. Each sends about five queries to f+1 replicas.
	idleInterval = 5 * time.Second
	// statementIndexTimeout is how long such steps wait at a gap of the statement index.
	statementIndexTimeout = 5 * time.Minute
)

var errStatementIndexGap = errors.New("the statement index does not hold the next blocks yet")

// limitToStatementIndex returns the last of the blocks first through last that a step reads. Unless a lookup waits, it
// ends before a gap of the statement index: whole blocks would take the link of the member's replica while that rejoins.
func (x *Index) limitToStatementIndex(first, last protocol.Sequence) protocol.Sequence {
	x.mutex.Lock()
	isDemanded := x.target > x.cursor
	x.mutex.Unlock()
	missing, isMissing := x.StatementIndex.FindUnfilledBlock(first, last)
	if isDemanded || !isMissing || x.Reader.IsParticipant() {
		return last
	}
	if x.backlog.waitStartTime.IsZero() {
		x.backlog.waitStartTime = time.Now()
	}
	if time.Since(x.backlog.waitStartTime) > statementIndexTimeout {
		return last
	}
	return missing - 1
}
