package frontend

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyIdleStreamsAreTruncated(t *testing.T) {
	cutoff, first, second := time.Unix(10, 0), &connection{}, &connection{}
	newSubmission := func(c *connection, stream, attempt uint32, number uint64, queuedAt int64) submission {
		header := clientapi.SubmitHeader{Stream: stream, Attempt: attempt, FirstNumber: number}
		return submission{connection: c, Submit: &clientapi.Submit{SubmitHeader: header}, weight: 1, queuedAt: time.Unix(queuedAt, 0)}
	}
	activeOld, activeNew := newSubmission(first, 1, 0, 1, 1), newSubmission(first, 1, 0, 3, 10)
	idleFirst, idleOnly := newSubmission(first, 2, 3, 6, 2), newSubmission(second, 1, 0, 1, 9)
	activeMiddle := newSubmission(first, 1, 0, 2, 4)
	m := &member{queue: memberQueue{weight: 4, submissions: []submission{newSubmission(first, 2, 4, 8, 3), activeMiddle, idleOnly, activeNew}}}
	deferred := &turn{member: m, submissions: []submission{activeOld, idleFirst, newSubmission(first, 2, 3, 7, 2)}}

	headers := new(admission).truncateIdleStreams(deferred, cutoff)

	require.Equal(t, len(headers), 1)
	require.Equal(t, headers[streamID{first, 2}], clientapi.SubmitHeader{Stream: 2, Attempt: 4, FirstNumber: 7})
	require.Equal(t, slices.Equal(deferred.submissions, []submission{activeOld, idleFirst}), true)
	require.Equal(t, slices.Equal(m.queue.submissions, []submission{activeMiddle, idleOnly, activeNew}), true)
	require.Equal(t, m.queue.weight, 3)
}
