package statesync

import (
	"bytes"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chunkcodec"
	"mirova.example/viewsync/internal/core/follower/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// Until responses say otherwise, a whole chunk is assumed to shrink to guessedRatio of its size, and differences
// to be guessedPayloadShare of the payload that caused them.
const (
	guessedRatio        = 0.4
	guessedPayloadShare = 0.06
)

// missingChunk is the chunk at index of the target's manifest.
type missingChunk struct {
	index int
	ref   protocol.ChunkRef
	// rank counts the tracked chunks before it. base is the version to which a difference applies, if any.
	rank int
	base chunkVersion
}

// download fetches the missing chunks of one target into a chunkSet.
type download struct {
	Config
	target     protocol.Checkpoint
	chunks     *chunkSet
	onProgress func()

	unrequested  []missingChunk
	missingCount int
	isCanceled   bool
	// whole and differences are for the chunks without and with a base.
	whole, differences ratioEstimate
	// mismatchedPeers sent a difference that did not give the certified chunk.
	mismatchedPeers map[protocol.MemberID]bool
}

func newDownload(config Config, target protocol.Checkpoint, manifest *protocol.Manifest, chunks *chunkSet, onProgress func()) *download {
	d := &download{Config: config, target: target, chunks: chunks, onProgress: onProgress, mismatchedPeers: map[protocol.MemberID]bool{}}
	isListed, rank, oldestBytes := map[protocol.Hash]bool{}, 0, target.TotalBytes
	for index, ref := range manifest.Chunks {
		chunk := missingChunk{index: index, ref: ref, rank: rank}
		if ref.IsTracked {
			if base := chunks.versions[rank]; base.source != nil && base.position.sequence <= target.Sequence {
				chunk.base, oldestBytes = base, min(oldestBytes, base.position.totalBytes)
			}
			rank++
		}
		if !isListed[ref.Hash] && !chunks.hasChunk(ref.Hash) {
			isListed[ref.Hash], d.unrequested = true, append(d.unrequested, chunk)
			d.getEstimate(chunk).addChunk(ref)
		}
	}
	// Changes may be concentrated in the first chunks, which would then mislead the estimates.
	slices.SortFunc(d.unrequested, func(a, b missingChunk) int { return bytes.Compare(a.ref.Hash[:], b.ref.Hash[:]) })
	d.missingCount = len(d.unrequested)
	d.whole.setGuess(guessedRatio)
	d.differences.setGuess(min(guessedRatio, guessedPayloadShare*float64(target.TotalBytes-oldestBytes)/float64(d.differences.remainingSize+1)))
	return d
}

func (d *download) getEstimate(chunk missingChunk) *ratioEstimate {
	if chunk.base.source != nil {
		return &d.differences
	}
	return &d.whole
}

// cancel ends the requests. Responses that are being verified still reach the chunkSet.
func (d *download) cancel() { d.isCanceled = true }

func (d *download) isComplete() bool { return d.missingCount == 0 }

func (d *download) estimateRemainingSize(kind ratioKind) uint64 {
	return uint64(d.whole.ratios[kind]*float64(d.whole.remainingSize) + d.differences.ratios[kind]*float64(d.differences.remainingSize))
}

// areBasesUsable is false once a correct peer's difference has not fitted, so this replica's own state is wrong.
func (d *download) areBasesUsable() bool {
	return len(d.mismatchedPeers) <= d.Peers.Committee().MaxFaulty()
}

func (d *download) estimateSize(chunks ...missingChunk) (size int) {
	for _, chunk := range chunks {
		size += 1 + int(d.getEstimate(chunk).ratios[typicalRatio]*float64(chunk.ref.Size))
	}
	return size
}

func (d *download) startJobs() {
	for len(d.unrequested) > 0 && d.Scheduler.HasRoom(fetch.PriorityState) {
		count, size, decodedSize := 0, 0, 0
		for ; count < min(len(d.unrequested), protocol.MaxFetchItems) && decodedSize < maxDecodedSize; count++ {
			if size += d.estimateSize(d.unrequested[count]); count > 0 && size > d.Scheduler.GetRequestSize() {
				break
			}
			decodedSize += int(d.unrequested[count].ref.Size)
		}
		job := &chunkJob{download: d, chunks: d.unrequested[:count]}
		d.unrequested = d.unrequested[count:]
		d.Scheduler.StartJob(&fetch.Job{
			Priority: fetch.PriorityState, NewRequest: job.newRequest, HandleResponse: job.handleResponse, IsLikelyHolder: job.isLikelyHolder,
		})
	}
}

func (d *download) addChunk(from protocol.MemberID, chunk missingChunk, data []byte, encodedSize int) {
	d.missingCount--
	d.chunks.addChunk(chunk, getPosition(d.target), data, encodedSize)
	d.getEstimate(chunk).recordChunk(from, encodedSize, len(data), d.Peers.Committee().MaxFaulty())
	d.onProgress()
}

func (d *download) handleInvalidChunk(from protocol.MemberID, encoded []byte, cause error) {
	if !chunkcodec.IsDifference(encoded) {
		d.Verifier.Quarantine(from, cause)
	} else if d.Peers.Committee().IsVoter(from) {
		d.Runtime.Mark("difference_mismatched")
		d.mismatchedPeers[from] = true
	}
}

// chunkJob fetches a list of chunks, of which it has the first heldCount.
type chunkJob struct {
	download  *download
	chunks    []missingChunk
	heldCount int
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
	var decoded [][]byte
	var err error
	j.download.Runtime.Submit(environment.QueueVerify, func() { decoded, err = decodeChunks(response.Chunks, j.chunks[first:]) }, func() {
		size := 0
		for index, data := range decoded {
			if size += len(response.Chunks[index]); first+index == j.heldCount {
				j.download.addChunk(from, j.chunks[j.heldCount], data, len(response.Chunks[index]))
				j.heldCount++
			}
		}
		if err != nil {
			j.download.handleInvalidChunk(from, response.Chunks[len(decoded)], err)
		}
		done(fetch.Outcome{Size: size, IsPartial: first+len(decoded) < len(j.chunks) && size < fetch.MaxResponseSize})
	})
}

// decodeChunks returns the valid prefix of encoded.
func decodeChunks(encoded [][]byte, chunks []missingChunk) (decoded [][]byte, err error) {
	for index, chunk := range chunks[:len(encoded)] {
		var data []byte
		if chunkcodec.IsDifference(encoded[index]) && chunk.base.source != nil {
			if data, err = chunk.base.source(nil); err != nil {
				return decoded, err
			}
		}
		if data, err = chunkcodec.Decode(encoded[index], data, chunk.ref); err != nil {
			return decoded, err
		}
		decoded = append(decoded, data)
	}
	return decoded, nil
}
