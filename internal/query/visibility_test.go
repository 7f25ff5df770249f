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
		heights                      []protocol.Sequence
		isVisible, isStrictlyVisible bool
	}{
		"idle quorum":              {4, []protocol.Sequence{9, 9, 9}, true, true},
		"idle quorum of six":       {6, []protocol.Sequence{9, 9, 9, 9}, true, true},
		"false height of all":      {4, []protocol.Sequence{1000, 9, 9, 9}, true, true},
		"halt":                     {4, []protocol.Sequence{9, 9}, true, false},
		"new block":                {4, []protocol.Sequence{10, 11}, true, true},
		"one replica":              {4, []protocol.Sequence{9}, false, false},
		"stale replica":            {4, []protocol.Sequence{10, 9}, false, false},
		"false height":             {4, []protocol.Sequence{1000, 9, 9}, true, false},
		"minority of six":          {6, []protocol.Sequence{9, 9}, false, false},
		"half of six":              {6, []protocol.Sequence{9, 9, 9}, true, false},
		"new block at two of six":  {6, []protocol.Sequence{10, 10}, true, true},
		"two stale of three":       {6, []protocol.Sequence{9, 9, 10}, false, false},
		"two stale beside a block": {6, []protocol.Sequence{9, 9, 10, 10}, true, true},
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
				require.Equal(t, reader.CheckBlockVisibility(ctx, next, nil, false) == nil, test.isVisible)
				ctx, cancel = context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				require.Equal(t, reader.CheckBlockVisibility(ctx, next, nil, true) == nil, test.isStrictlyVisible)
			})
		})
	}
}
