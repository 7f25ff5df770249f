package statesync

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// savedSnapshotCount is the number of snapshots that the peers together may save up for, so that a third
// of them can serve one.
const savedSnapshotCount = 3

// RegisterServices makes server answer requests for snapshots.
func (c *Checkpoints) RegisterServices(server *fetch.Server) {
	getBudget := func() fetch.Budget {
		limit := server.GetSharedLimit(fetch.BurstBytes + savedSnapshotCount*float64(c.getStateSize()))
		return fetch.Budget{Class: fetch.ClassState, Limit: limit, Queue: environment.QueueBackground}
	}
	fetch.Register(server, fetch.Service[*protocol.ManifestRequest]{
		GetBudget: func(*protocol.ManifestRequest) fetch.Budget { return getBudget() }, Prepare: c.prepareManifest,
	})
	fetch.Register(server, fetch.Service[*protocol.ChunkRequest]{
		GetBudget: func(*protocol.ChunkRequest) fetch.Budget { return getBudget() }, Prepare: c.prepareChunks,
	})
}

func (c *Checkpoints) prepareManifest(from protocol.MemberID, request *protocol.ManifestRequest) fetch.Reader {
	response := &protocol.ManifestResponse{Manifest: c.pinSnapshot(from, request.Root)}
	return func() (protocol.FetchMessage, int) { return response, len(protocol.Encode(response)) }
}

func (c *Checkpoints) prepareChunks(from protocol.MemberID, request *protocol.ChunkRequest) fetch.Reader {
	c.pinSnapshot(from, request.Root)
	return func() (protocol.FetchMessage, int) {
		response, cost := &protocol.ChunkResponse{}, 0
		for _, hash := range request.Hashes {
			chunk, err := c.store.ReadChunk(hash)
			if err == nil {
				response.Chunks = append(response.Chunks, chunk)
			}
			if cost += fetch.ReadCost + len(chunk); cost >= fetch.MaxResponseSize {
				break
			}
		}
		return response, cost
	}
}
