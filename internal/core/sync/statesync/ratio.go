package statesync

import (
	"maps"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

type ratioKind uint8

const (
	// typicalRatio is the median over the peers.
	typicalRatio ratioKind = iota
	// lowestRatio cannot be raised by faulty peers once a correct one has answered, nor lowered below the truth.
	lowestRatio
)

type ratioSample struct{ encodedSize, size int }

// ratioEstimate predicts the encoded size of one kind of chunk, from one sample of each peer.
type ratioEstimate struct {
	samples map[protocol.MemberID]ratioSample
	ratios  [lowestRatio + 1]float64
	// remainingSize is the size of the missing chunks of this kind.
	remainingSize uint64
}

// setGuess has no effect once there is a sample.
func (e *ratioEstimate) setGuess(ratio float64) {
	if len(e.samples) == 0 {
		e.samples, e.ratios = map[protocol.MemberID]ratioSample{}, [...]float64{ratio, ratio}
	}
}

func (e *ratioEstimate) addChunk(ref protocol.ChunkRef) { e.remainingSize += uint64(ref.Size) }

func (e *ratioEstimate) removeChunk(ref protocol.ChunkRef) { e.remainingSize -= uint64(ref.Size) }

// recordChunk takes a verified chunk from peer.
func (e *ratioEstimate) recordChunk(peer protocol.MemberID, encodedSize, size, maxFaulty int) {
	e.remainingSize -= uint64(size)
	e.samples[peer] = ratioSample{e.samples[peer].encodedSize + encodedSize, e.samples[peer].size + size}
	ratios := make([]float64, 0, len(e.samples))
	for sample := range maps.Values(e.samples) {
		ratios = append(ratios, float64(sample.encodedSize)/float64(sample.size))
	}
	slices.Sort(ratios)
	if e.ratios[typicalRatio] = ratios[(len(ratios)-1)/2]; len(ratios) > maxFaulty || ratios[0] < e.ratios[lowestRatio] {
		e.ratios[lowestRatio] = ratios[0]
	}
}
