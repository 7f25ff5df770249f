package client

import (
	"testing"

	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/testing/require"
)

func TestIncompleteResponsesOfOneReplicaShareOneLimit(t *testing.T) {
	const queryCount = 16
	current, part := &connection{}, make([]byte, clientapi.MaxResponsePartSize)
	var queries []*query
	for range queryCount {
		pending := &query{done: make(chan struct{})}
		id := current.addQuery(pending)
		for range 2 * clientapi.MaxResponseSize / queryCount / len(part) {
			current.handleResponse(&clientapi.Response{ID: id, Data: part})
		}
		queries = append(queries, pending)
	}
	bufferedSize := 0
	for _, pending := range queries {
		bufferedSize += len(pending.data)
	}
	require.Equal(t, bufferedSize, clientapi.MaxResponseSize)

	current.handleResponse(&clientapi.Response{ID: 1, IsLast: true})
	require.NoError(t, queries[0].err)
	next := &query{done: make(chan struct{})}
	current.handleResponse(&clientapi.Response{ID: current.addQuery(next), Data: part, IsLast: true})
	require.NoError(t, next.err)
	require.Equal(t, len(next.data), len(part))
}
