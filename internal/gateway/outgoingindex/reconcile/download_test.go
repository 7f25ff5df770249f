package reconcile

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestSourceOfSlowUselessPagesDoesNotKeepTheDownload(t *testing.T) {
	const faultySource, correctSource, lastSequence = 1, 2, 1_000_000
	synctest.Test(t, func(t *testing.T) {
		transport := func(ctx context.Context, replica int, payload []byte) (_ []byte, err error) {
			var request query.Request
			page := query.KeyHistory{Entries: make([]query.Entry, 1)}
			if err = protocol.Decode(payload, &request); replica == faultySource {
				page.Next, err = request.Last-1, wait.Sleep(ctx, singleSourceTimeout-time.Second)
			} else if replica != correctSource {
				err = errors.New("the block is pruned")
			}
			return protocol.Encode(&query.Response{Answer: protocol.Encode(&page)}), err
		}
		d := &download{
			Reconciler: &Reconciler{Reader: query.NewReader(fixture.NewCommittee(4), transport, 0), ReportDelay: func(error) {}},
			state:      &State{keys: map[protocol.KeyID]payment.Result{0: {LastSequence: lastSequence}}},
			sources:    []protocol.MemberID{0, faultySource, correctSource, 3}, missingCount: 1,
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		require.NoError(t, errors.Join(d.fillSpool(ctx), ctx.Err()))
	})
}
