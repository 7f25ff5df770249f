package statesync

import (
	"bytes"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/sync/chunkcodec"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// chunkJob fetches a list of chunks, of which it has the first heldCount.
type chunkJob struct {
	fetch.Job
	download  *download
	chunks    []missingChunk
	heldCount int
}

func newChunkJob(d *download, chunks []missingChunk) *chunkJob {
	j := &chunkJob{download: d, chunks: chunks}
	j.Job = fetch.Job{
		Priority: fetch.PriorityState, NewRequest: j.newRequest, HandleResponse: j.handleResponse,
		IsResponseUseful: j.isResponseUseful, IsLikelyHolder: j.isLikelyHolder,
		IsExcluded: func(peer protocol.MemberID) bool { return lacksCheckpoint(d.Peers, peer, d.target.Sequence) },
	}
	return j
}

// isResponseUseful holds after a change of target too, since a chunk of the earlier one is a base for the next.
func (j *chunkJob) isResponseUseful() bool {
	return j.heldCount < len(j.chunks) && !j.download.chunks.isReleased
}

func (j *chunkJob) isLikelyHolder(status *protocol.Status) bool {
	base := j.chunks[0].base
	return mayHoldTarget(status, j.download.target.Sequence) && (base.source == nil || status.Offer.OldestBase <= base.position.sequence)
}

func (j *chunkJob) newRequest() (protocol.FetchMessage, int) {
	d, missing := j.download, j.chunks[j.heldCount:]
	if d.isCanceled || len(missing) == 0 {
		return nil, 0
	}
	request := &protocol.ChunkRequest{Root: d.target.Root, Chunks: make([]protocol.ChunkSelector, len(missing))}
	for index, chunk := range missing {
		request.Chunks[index] = protocol.ChunkSelector{
			Index: uint32(chunk.index), HasBase: chunk.base.source != nil && d.areBasesUsable(), Base: chunk.base.position.sequence,
		}
	}
	return request, d.estimateSize(missing...)
}

func (j *chunkJob) handleResponse(from protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
	response, isExpected := message.(*protocol.ChunkResponse)
	first := slices.IndexFunc(j.chunks, func(chunk missingChunk) bool { return isExpected && chunk.index == int(response.FirstIndex) })
	if first < 0 || first > j.heldCount || len(response.Chunks) == 0 || first+len(response.Chunks) > len(j.chunks) {
		done(fetch.Outcome{})
		return
	}
	var decoded []chunkSource
	var err error
	j.download.Runtime.Submit(environment.QueueVerify, func() { decoded, err = decodeChunks(response.Chunks, j.chunks[first:]) }, func() {
		size := 0
		for index, source := range decoded {
			if size += len(response.Chunks[index]); first+index == j.heldCount {
				j.download.addChunk(from, j.chunks[j.heldCount], source, len(response.Chunks[index]))
				j.heldCount++
			}
		}
		if len(decoded) > 0 {
			j.download.onProgress()
		}
		if err != nil {
			j.download.handleInvalidChunk(from, response.Chunks[len(decoded)], err)
		}
		done(fetch.Outcome{Size: size, IsPartial: first+len(decoded) < len(j.chunks) && size < fetch.MaxResponseSize})
	})
}

// decodeChunks returns the valid prefix of encoded.
func decodeChunks(encoded [][]byte, chunks []missingChunk) (decoded []chunkSource, err error) {
	buffer := execution.ChunkBuffers.Get().(*execution.ChunkBuffer)
	defer execution.ChunkBuffers.Put(buffer)
	for index := range encoded {
		source, err := decodeChunk(buffer[:0], encoded[index], chunks[index])
		if err != nil {
			return decoded, err
		}
		decoded = append(decoded, source)
	}
	return decoded, nil
}

// decodeChunk keeps a difference from the replica's own state as it is, which saves a copy of the state in memory.
func decodeChunk(buffer, encoded []byte, chunk missingChunk) (_ chunkSource, err error) {
	hasBase := chunkcodec.IsDifference(encoded) && chunk.base.source != nil
	if hasBase {
		if buffer, err = chunk.base.source(buffer); err != nil {
			return nil, err
		}
	}
	data, err := chunkcodec.Decode(encoded, buffer, chunk.ref)
	if err != nil || !hasBase || !chunk.base.isOwn || len(encoded) > len(data) {
		return newDataSource(bytes.Clone(data)), err
	}
	encoded = bytes.Clone(encoded) // The message may be far larger.
	return func(buffer []byte) ([]byte, error) {
		extended, err := chunk.base.source(buffer)
		if err != nil {
			return nil, err
		}
		data, err := chunkcodec.DecodeUnverified(encoded, extended[len(buffer):], chunk.ref)
		return append(extended[:len(buffer)], data...), err
	}, nil
}
