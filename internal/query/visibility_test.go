package query_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func TestBlockVisibilityNeedsItsHoldersOrAMemberOfEveryQuorum(t *testing.T) {
	const next = 10
	for name, test := range map[string]struct {
		voterCount int
		// heights are the last executed blocks of the first replicas. The others are unreachable.
		heights   []protocol.Sequence
		isVisible bool
	}{
		"halt":                     {4, []protocol.Sequence{9, 9}, true},
		"new block":                {4, []protocol.Sequence{10, 11}, true},
		"one replica":              {4, []protocol.Sequence{9}, false},
		"stale replica":            {4, []protocol.Sequence{10, 9}, false},
		"false height":             {4, []protocol.Sequence{1000, 9, 9}, true},
		"minority of six":          {6, []protocol.Sequence{9, 9}, false},
		"half of six":              {6, []protocol.Sequence{9, 9, 9}, true},
		"new block at two of six":  {6, []protocol.Sequence{10, 10}, true},
		"two stale of three":       {6, []protocol.Sequence{9, 9, 10}, false},
		"two stale beside a block": {6, []protocol.Sequence{9, 9, 10, 10}, true},
	} {
		t.Run(name, func(t *testing.T) {
			committee := fixture.NewCommittee(test.voterCount)
			synctest.Test(t, func(t *testing.T) {
				reader := query.NewReader(committee, func(ctx context.Context, replica int, _ []byte) ([]byte, error) {
					if replica >= len(test.heights) {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					answer := protocol.Encode(&query.StateAnswer{Sequence: test.heights[replica]})
					return protocol.Encode(&query.Response{Answer: answer}), nil
				}, 0)
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				require.Equal(t, reader.CheckBlockVisibility(ctx, next, nil) == nil, test.isVisible)
			})
		})
	}
}
