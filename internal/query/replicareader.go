package query

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// ReplicaReader reads what one replica holds, and trusts it. It serves exports of a member's own replica.
type ReplicaReader struct {
	*Reader
}

// NewReplicaReader returns a reader of replica.
func NewReplicaReader(known *protocol.Epochs, transport Transport, replica protocol.MemberID) ReplicaReader {
	reader := NewReader(known.GetCommittee(0), transport, replica)
	reader.AdoptEpochs(known)
	reader.ranking.isExclusive = true
	return ReplicaReader{reader}
}

// ReadLastExecuted waits until the replica has caught up, and returns its last executed sequence.
func (r ReplicaReader) ReadLastExecuted(ctx context.Context) (protocol.Sequence, error) {
	answer, err := r.fetchStateAnswer(ctx, Request{Kind: KindLastExecuted})
	return answer.Sequence, err
}

// WaitUntilVoting waits until the replica has caught up and votes.
func (r ReplicaReader) WaitUntilVoting(ctx context.Context) error {
	for {
		answer, err := r.fetchStateAnswer(ctx, Request{Kind: KindLastExecuted})
		if err != nil || !answer.IsError {
			return err
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// HasBlock reports whether the replica answers one query for block sequence.
func (r ReplicaReader) HasBlock(ctx context.Context, sequence protocol.Sequence) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		_, err := r.sendQuery(ctx, committee, r.ranking.preferred, Request{Kind: KindChain, Last: sequence})
		return err
	}) == nil
}

// ReadState calls emit with each page of records of one consistent version of the application's
// state. The records stay valid. It does not retry.
func (r ReplicaReader) ReadState(ctx context.Context, emit func(records [][]byte) error) error {
	for query := (Request{Kind: KindState, Listing: uint64(time.Now().UnixNano())}); ; query.Index++ {
		pageContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		var answer []byte
		err := r.retryAcrossEpochs(func(committee *protocol.Committee) (err error) {
			answer, err = r.sendQuery(pageContext, committee, r.ranking.preferred, query)
			return err
		})
		cancel()
		if err != nil {
			return err
		}
		var page StatePage
		if err := protocol.Decode(answer, &page); err != nil || len(page.Records) == 0 {
			return err
		}
		if err := emit(page.Records); err != nil {
			return err
		}
	}
}
