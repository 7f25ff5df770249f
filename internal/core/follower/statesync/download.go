package statesync

import (
	"bytes"
	"slices"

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

func (d *download) addChunk(from protocol.MemberID, chunk missingChunk, source chunkSource, encodedSize int) {
	d.missingCount--
	d.chunks.addChunk(chunk, getPosition(d.target), source, encodedSize)
	d.getEstimate(chunk).recordChunk(from, encodedSize, int(chunk.ref.Size), d.Peers.Committee().MaxFaulty())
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
