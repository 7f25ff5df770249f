package statesync

import (
	"bytes"
	"cmp"
	"slices"

	"mirova.example/viewsync/internal/core/sync/chunkcodec"
	"mirova.example/viewsync/internal/core/sync/fetch"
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

// baseKind separates the chunks whose encoded sizes may differ by orders of magnitude.
type baseKind uint8

const (
	noBase baseKind = iota
	// ownBase is from the replica's own state, and fetchedBase from an earlier target.
	ownBase
	fetchedBase
	baseKindCount
)

func (c *missingChunk) getBaseKind() baseKind {
	switch {
	case c.base.source == nil:
		return noBase
	case c.base.isOwn:
		return ownBase
	}
	return fetchedBase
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
	// estimates has one element per baseKind.
	estimates [baseKindCount]ratioEstimate
	// mismatchedPeers sent a difference that did not give the certified chunk.
	mismatchedPeers map[protocol.MemberID]bool
}

func newDownload(config Config, target protocol.Checkpoint, manifest *protocol.Manifest, chunks *chunkSet, onProgress func()) *download {
	d := &download{Config: config, target: target, chunks: chunks, onProgress: onProgress, mismatchedPeers: map[protocol.MemberID]bool{}}
	isListed, rank := map[protocol.Hash]bool{}, 0
	for index, ref := range manifest.Chunks {
		chunk := missingChunk{index: index, ref: ref, rank: rank}
		if ref.IsTracked {
			rank++
		}
		if !isListed[ref.Hash] {
			isListed[ref.Hash], d.unrequested = true, append(d.unrequested, chunk)
			d.getEstimate(chunk).addChunk(ref)
		}
	}
	d.missingCount = len(d.unrequested)
	d.updateBases()
	// The small differences from an earlier target come late, and last the chunks that are in transit, or whose base is.
	awaitedHashes := chunks.listAwaitedHashes()
	getOrder := func(chunk missingChunk) int {
		switch hash, isAwaited := awaitedHashes[chunk.index]; {
		case isAwaited && (chunk.ref.IsTracked || hash == chunk.ref.Hash):
			return 2
		case chunk.getBaseKind() == fetchedBase:
			return 1
		}
		return 0
	}
	// Changes may be concentrated in the first chunks, which would then mislead the estimates.
	slices.SortFunc(d.unrequested, func(a, b missingChunk) int {
		return cmp.Or(cmp.Compare(getOrder(a), getOrder(b)), bytes.Compare(a.ref.Hash[:], b.ref.Hash[:]))
	})
	return d
}

// updateBases drops the unrequested chunks that the chunkSet has, and gives the others their latest base.
func (d *download) updateBases() {
	var payloadSizes [baseKindCount]uint64
	missing := d.unrequested[:0]
	for _, chunk := range d.unrequested {
		if d.getEstimate(chunk).removeChunk(chunk.ref); d.chunks.hasChunk(chunk.ref.Hash) {
			d.missingCount--
			continue
		}
		if base := d.chunks.versions[chunk.rank]; chunk.ref.IsTracked && base.source != nil && base.position.sequence <= d.target.Sequence {
			chunk.base = base
			kind := chunk.getBaseKind()
			payloadSizes[kind] = max(payloadSizes[kind], d.target.TotalBytes-min(base.position.totalBytes, d.target.TotalBytes))
		}
		d.getEstimate(chunk).addChunk(chunk.ref)
		missing = append(missing, chunk)
	}
	d.unrequested = missing
	d.estimates[noBase].setGuess(guessedRatio)
	changedSize := d.estimates[ownBase].remainingSize + d.estimates[fetchedBase].remainingSize
	for _, kind := range []baseKind{ownBase, fetchedBase} {
		if payloadSizes[kind] > 0 || d.estimates[kind].samples == nil {
			d.estimates[kind].setGuess(min(guessedRatio, guessedPayloadShare*float64(payloadSizes[kind])/float64(changedSize+1)))
		}
	}
}

func (d *download) getEstimate(chunk missingChunk) *ratioEstimate {
	return &d.estimates[chunk.getBaseKind()]
}

// cancel ends the requests. Responses that are in transit still reach the chunkSet.
func (d *download) cancel() { d.isCanceled = true }

func (d *download) isComplete() bool { return d.missingCount == 0 }

func (d *download) estimateRemainingSize(kind ratioKind) uint64 {
	size := 0.0
	for _, estimate := range d.estimates {
		size += estimate.ratios[kind] * float64(estimate.remainingSize)
	}
	return uint64(size)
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
		job := newChunkJob(d, d.unrequested[:count])
		d.unrequested = d.unrequested[count:]
		d.chunks.addJob(job)
		d.Scheduler.StartJob(&job.Job)
	}
}

func (d *download) addChunk(from protocol.MemberID, chunk missingChunk, source chunkSource, encodedSize int) {
	d.missingCount--
	d.chunks.addChunk(chunk, getPosition(d.target), source, encodedSize)
	d.getEstimate(chunk).recordChunk(from, encodedSize, int(chunk.ref.Size), d.Peers.Committee().MaxFaulty())
}

func (d *download) handleInvalidChunk(from protocol.MemberID, encoded []byte, cause error) {
	if !chunkcodec.IsDifference(encoded) {
		d.Verifier.Quarantine(from, cause)
	} else if d.Peers.Committee().IsVoter(from) {
		d.Runtime.Mark("difference_mismatched")
		d.mismatchedPeers[from] = true
	}
}
