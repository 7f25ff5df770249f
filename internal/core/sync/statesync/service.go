package statesync

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/sync/chunkcodec"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// savedSnapshotCount is the number of snapshots that the peers together may save up for, so that a third
	// of them can serve one.
	savedSnapshotCount = 3
	// maxDecodedSize is the size of the chunks from which a request or a response takes no further one.
	maxDecodedSize = 4 << 20
	// scansPerSend bytes that are searched for changes count as one byte that is sent.
	scansPerSend = 8
)

// service answers requests for manifests and chunks.
type service struct {
	Config
	capturer     *capturer
	pins         *pinTable
	findSnapshot func(matches func(*snapshot) bool) *snapshot
}

func (s *service) register() {
	fetch.Register(s.Server, fetch.Service[*protocol.ManifestRequest]{
		GetBudget: func(*protocol.ManifestRequest) fetch.Budget { return s.getBudget() }, Prepare: s.prepareManifest,
	})
	fetch.Register(s.Server, fetch.Service[*protocol.ChunkRequest]{
		GetBudget: func(*protocol.ChunkRequest) fetch.Budget { return s.getBudget() }, Prepare: s.prepareChunks,
	})
}

func (s *service) getBudget() fetch.Budget {
	return fetch.Budget{Class: fetch.ClassState, ExtraBurstBytes: savedSnapshotCount * int(s.capturer.stateSize), Queue: environment.QueueBackground}
}

// pinSnapshot returns the snapshot with root, or nil, and keeps it for peer instead of the one that peer pinned before.
func (s *service) pinSnapshot(peer protocol.MemberID, root protocol.Hash) *snapshot {
	held := s.findSnapshot(func(held *snapshot) bool { return held.checkpoint.Root == root })
	if held != nil {
		s.pins.setPin(peer, held.checkpoint.Sequence)
	}
	return held
}

func (s *service) prepareManifest(from protocol.MemberID, request *protocol.ManifestRequest) fetch.Reader {
	response := &protocol.ManifestResponse{}
	if held := s.pinSnapshot(from, request.Root); held != nil {
		response.Manifest = held.manifest
	}
	return func() (protocol.FetchMessage, int) { return response, len(protocol.Encode(response)) }
}

func (s *service) prepareChunks(from protocol.MemberID, request *protocol.ChunkRequest) fetch.Reader {
	held, oldestBase := s.pinSnapshot(from, request.Root), s.capturer.oldestBase
	return func() (protocol.FetchMessage, int) {
		response, cost, encodedSize, decodedSize := &protocol.ChunkResponse{}, 0, 0, 0
		for _, selector := range request.Chunks {
			if held == nil || int(selector.Index) >= len(held.manifest.Chunks) || encodedSize >= fetch.MaxResponseSize || decodedSize >= maxDecodedSize {
				break
			}
			selector.HasBase = selector.HasBase && selector.Base >= oldestBase
			encoded, err := s.encodeChunk(held, selector)
			size := int(held.manifest.Chunks[selector.Index].Size)
			if decodedSize += size; chunkcodec.IsDifference(encoded) {
				size = size/scansPerSend + len(encoded)
			}
			if cost += fetch.ReadCost + size; err != nil {
				break
			}
			response.FirstIndex = request.Chunks[0].Index
			response.Chunks, encodedSize = append(response.Chunks, encoded), encodedSize+len(encoded)
		}
		return response, cost
	}
}

func (s *service) encodeChunk(held *snapshot, selector protocol.ChunkSelector) ([]byte, error) {
	index, ref := int(selector.Index), held.manifest.Chunks[selector.Index]
	if held.capture == nil {
		data, err := s.Store.Snapshots().ReadChunk(ref.Hash)
		return chunkcodec.EncodeWhole(data, ref.IsTracked), err
	}
	buffer := execution.ChunkBuffers.Get().(*execution.ChunkBuffer)
	defer execution.ChunkBuffers.Put(buffer)
	data, err := held.capture.AppendChunk(buffer[:0], index)
	if err != nil || !ref.IsTracked || !selector.HasBase {
		return chunkcodec.EncodeWhole(data, ref.IsTracked), err
	}
	words, err := held.capture.ListChangedWords(index, selector.Base)
	if err != nil {
		return nil, err
	}
	return chunkcodec.EncodeDifference(data, words), nil
}
