package query

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// ReplicaReader reads what one replica holds, and trusts it. It serves exports of a member's own replica.
type ReplicaReader struct {
	*Reader
}

// NewReplicaReader returns a reader of replica.
func NewReplicaReader(committee *protocol.Committee, transport Transport, replica protocol.MemberID) ReplicaReader {
	return ReplicaReader{newSingleReader(committee, transport, replica)}
}

// ReadLastExecuted waits until the replica has caught up, and returns its last executed sequence.
func (r ReplicaReader) ReadLastExecuted(ctx context.Context) (protocol.Sequence, error) {
	return fetchAnswer(ctx, r.Reader, request{Kind: kindLastExecuted}, func(_ context.Context, answer []byte) (protocol.Sequence, error) {
		var decoded sequenceAnswer
		err := protocol.Decode(answer, &decoded)
		return decoded.Sequence, err
	})
}

// ReadState calls emit with each page of records of one consistent version of the application's
// state. The records stay valid. It does not retry.
func (r ReplicaReader) ReadState(ctx context.Context, emit func(records [][]byte) error) error {
	for query := (request{Kind: kindState, Listing: uint64(time.Now().UnixNano())}); ; query.Index++ {
		pageContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		answer, err := r.transport(pageContext, int(r.ranking.preferred), protocol.Encode(&query))
		cancel()
		if err != nil {
			return err
		}
		var page statePage
		if err := protocol.Decode(answer, &page); err != nil || len(page.Records) == 0 {
			return err
		}
		if err := emit(page.Records); err != nil {
			return err
		}
	}
}
