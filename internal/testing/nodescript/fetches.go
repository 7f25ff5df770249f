package nodescript

import (
	"fmt"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/core/sync/chunkcodec"
	"mirova.example/viewsync/internal/protocol"
)

// fetchMode is how a peer responds to fetch requests. With any other value, it serves what it holds.
type fetchMode string

const (
	// fetchesStalled keeps every response until the peer has another mode.
	fetchesStalled          fetchMode = "stall"
	fetchesCorruptManifests fetchMode = "corrupt-manifests"
	fetchesCorruptChunks    fetchMode = "corrupt-chunks"
)

// fetchSummary is what the node has requested. It omits the recipients, sizes and order of the requests, which are
// choices of the fetcher.
type fetchSummary struct {
	// snapshotParts holds descriptions of manifests and chunks.
	snapshotParts map[string]bool
	// batchSequences lists the blocks of the requested batches.
	batchSequences []protocol.Sequence
}

func (f *fetchSummary) addSnapshotPart(part string, manifest *protocol.Manifest) {
	if f.snapshotParts == nil {
		f.snapshotParts = map[string]bool{}
	}
	f.snapshotParts[fmt.Sprintf("snapshot H%d: %s", manifest.Block.Sequence, part)] = true
}

// printFetches prints the requests since its last call.
func (s *script) printFetches() {
	for _, part := range slices.Sorted(maps.Keys(s.fetches.snapshotParts)) {
		s.transcript.addLine(part)
	}
	if sequences := s.fetches.batchSequences; len(sequences) > 0 {
		s.transcript.addLine(fmt.Sprintf("batches of H%d to H%d", slices.Min(sequences), slices.Max(sequences)))
	}
	s.fetches = fetchSummary{}
}

// holdsSnapshot reports whether the peer keeps the snapshot at sequence. It drops those below its checkpoint.
func (p *peer) holdsSnapshot(sequence protocol.Sequence) bool {
	return sequence >= p.progress.Checkpoint
}

// serveFetch responds to request as member. Every peer refuses the requests of a backfill.
func (s *script) serveFetch(member protocol.MemberID, request protocol.FetchMessage) {
	p := &s.peers[member]
	var response protocol.FetchMessage
	switch r := request.(type) {
	case *protocol.HeaderRequest:
		response = s.serveHeaders(r)
	case *protocol.BatchRequest:
		response = s.serveBatches(r)
	case *protocol.ManifestRequest:
		response = s.serveManifest(p, r)
	case *protocol.ChunkRequest:
		response = s.serveChunks(p, r)
	case *protocol.HistoryRequest:
		response = &protocol.HistoryResponse{}
	default:
		return
	}
	*response.GetFetchID() = *request.GetFetchID()
	p.queuedResponses = append(p.queuedResponses, response)
	s.flushResponses(member)
}

func (s *script) flushResponses(member protocol.MemberID) {
	p := &s.peers[member]
	if p.fetchMode == fetchesStalled {
		return
	}
	for _, response := range p.queuedResponses {
		s.process.deliverMessage(member, response)
	}
	p.queuedResponses = nil
}

func (s *script) serveHeaders(request *protocol.HeaderRequest) *protocol.HeaderResponse {
	response := &protocol.HeaderResponse{}
	block := s.blocks.findBlock(request.Hash)
	for block != nil && block.Sequence > 0 && len(response.Headers) < int(request.Count) {
		response.Headers = append(response.Headers, block)
		block = s.blocks.findBlock(block.Parent)
	}
	return response
}

func (s *script) serveBatches(request *protocol.BatchRequest) *protocol.BatchResponse {
	response := &protocol.BatchResponse{}
	for _, location := range request.Locations {
		s.fetches.batchSequences = append(s.fetches.batchSequences, location.Sequence)
		if batch := s.blocks.batches[location.Digest]; batch != nil {
			response.Batches = append(response.Batches, batch)
		}
	}
	return response
}

// getRequestedManifest ends the test if root is not in the history, because no correct voter has certified it.
func (s *script) getRequestedManifest(root protocol.Hash) *protocol.Manifest {
	manifest := s.findManifest(root)
	if manifest == nil {
		s.t.Fatalf("the node requests the snapshot with root %s, which is not in the history", root)
	}
	return manifest
}

func (s *script) serveManifest(p *peer, request *protocol.ManifestRequest) *protocol.ManifestResponse {
	manifest := *s.getRequestedManifest(request.Root)
	s.fetches.addSnapshotPart("manifest", &manifest)
	if !p.holdsSnapshot(manifest.Block.Sequence) {
		return &protocol.ManifestResponse{}
	}
	if p.fetchMode == fetchesCorruptManifests {
		manifest.Chunks = manifest.Chunks[1:]
	}
	return &protocol.ManifestResponse{Manifest: &manifest}
}

func (s *script) serveChunks(p *peer, request *protocol.ChunkRequest) *protocol.ChunkResponse {
	manifest := s.getRequestedManifest(request.Root)
	s.fetches.addSnapshotPart("chunks", manifest)
	if !p.holdsSnapshot(manifest.Block.Sequence) {
		return &protocol.ChunkResponse{}
	}
	response := &protocol.ChunkResponse{FirstIndex: request.Chunks[0].Index}
	for _, selector := range request.Chunks {
		ref := manifest.Chunks[selector.Index]
		data := slices.Clone(s.history.Chunks[ref.Hash])
		if p.fetchMode == fetchesCorruptChunks {
			data[0] ^= 1
		}
		response.Chunks = append(response.Chunks, chunkcodec.EncodeWhole(data, ref.IsTracked))
	}
	return response
}
