package httpserver

import (
	"bufio"
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

// silenceRecorder measures the longest time between two flushes.
type silenceRecorder struct {
	*httptest.ResponseRecorder
	flushTime  time.Time
	maxSilence time.Duration
}

func (r *silenceRecorder) SetWriteDeadline(time.Time) error { return nil }

func (r *silenceRecorder) Flush() {
	r.maxSilence, r.flushTime = max(r.maxSilence, time.Since(r.flushTime)), time.Now()
}

func TestFollowedStreamTellsMissingHistoryFromIdleness(t *testing.T) {
	s := &Server{Config: Config{Committee: &protocol.Committee{}}}
	for _, isHistoryMissing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			head := protocol.Sequence(1)
			recorder := &silenceRecorder{ResponseRecorder: httptest.NewRecorder(), flushTime: time.Now()}
			buffer := bufio.NewWriter(recorder)
			followed := &stream{isFollowing: true, writer: recorder, buffer: buffer, encoder: jsontext.NewEncoder(buffer), selection: &selection{
				Server: s, checkCaller: func(context.Context) error { return nil }, start: api.Position{Sequence: head + 1}, existingSequence: head,
				checkLiveness: func(context.Context, protocol.Sequence, bool) error { return nil },
				readHead: func(context.Context) (protocol.Sequence, error) {
					head++
					return head, nil
				},
				readEntries: func(ctx context.Context, first, _ protocol.Sequence) ([]query.Entry, protocol.Sequence, error) {
					if first > head || isHistoryMissing {
						<-ctx.Done()
					}
					return nil, head + 1, ctx.Err()
				},
			}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorIs(t, followed.run(ctx), context.DeadlineExceeded)
			require.Equal(t, ctx.Err() == nil, isHistoryMissing)
			if recorder.maxSilence > 5*time.Second {
				t.Errorf("the longest time between two events is %v, expected at most 5s", recorder.maxSilence)
			}
		})
	}
}
