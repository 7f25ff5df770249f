package query

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// matchSize is the size of the pieces of a proof that are searched for in the next proof.
	matchSize = 32
	// maxProofSize exceeds two headers and a certificate at all limits of package protocol.
	maxProofSize = 4 << 20
)

// proofDelta describes an encoded epoch proof by the previous one. Each proof repeats every client key of the
// cluster's life, so whole proofs grow with the square of the key changes.
type proofDelta []deltaPart

// deltaPart stands for Literal, followed by Size bytes of the previous proof from Offset on.
type deltaPart struct {
	Literal      []byte
	Offset, Size uint32
}

// Code implements protocol.Codable.
func (p *deltaPart) Code(c *protocol.Codec) {
	c.Bytes(&p.Literal, maxProofSize)
	protocol.Uint32(c, &p.Offset)
	protocol.Uint32(c, &p.Size)
}

// Code implements protocol.Codable.
func (d *proofDelta) Code(c *protocol.Codec) {
	protocol.List(c, (*[]deltaPart)(d), maxProofSize/matchSize)
}

func newProofDelta(previous, proof []byte) (delta proofDelta) {
	offsets := make(map[[matchSize]byte]int, len(previous)/matchSize)
	for offset := len(previous) - matchSize; offset >= 0; offset -= matchSize {
		offsets[[matchSize]byte(previous[offset:])] = offset
	}
	literalStart := 0
	for position := 0; position+matchSize <= len(proof); {
		offset, found := offsets[[matchSize]byte(proof[position:])]
		if !found {
			position++
			continue
		}
		for position > literalStart && offset > 0 && proof[position-1] == previous[offset-1] {
			position, offset = position-1, offset-1
		}
		size := 0
		for position+size < len(proof) && offset+size < len(previous) && proof[position+size] == previous[offset+size] {
			size++
		}
		delta = append(delta, deltaPart{Literal: proof[literalStart:position], Offset: uint32(offset), Size: uint32(size)})
		position += size
		literalStart = position
	}
	return append(delta, deltaPart{Literal: proof[literalStart:]})
}

func (d proofDelta) restoreProof(previous []byte) (proof []byte, err error) {
	for index, part := range d {
		end := uint64(part.Offset) + uint64(part.Size)
		if end > uint64(len(previous)) {
			return nil, fmt.Errorf("part %d copies up to offset %d, but the previous proof has %d bytes", index, end, len(previous))
		}
		if len(proof)+len(part.Literal)+int(part.Size) > maxProofSize {
			return nil, fmt.Errorf("the proof exceeds %d bytes", maxProofSize)
		}
		proof = append(append(proof, part.Literal...), previous[part.Offset:end]...)
	}
	return proof, nil
}
