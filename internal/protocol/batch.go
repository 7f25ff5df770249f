package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Position locates a batch in its origin's lane. The zero value precedes every batch.
type Position struct {
	Incarnation uint64
	Number      uint64
}

// Code implements Codable.
func (p *Position) Code(c *Codec) {
	Uint64(c, &p.Incarnation)
	Uint64(c, &p.Number)
}

// Compare orders positions by incarnation, then number.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Number, other.Number))
}

// Follows reports whether a batch at p may be ordered directly after one at previous.
func (p Position) Follows(previous Position) bool {
	if p.Incarnation == previous.Incarnation {
		return p.Number == previous.Number+1
	}
	return p.Incarnation > previous.Incarnation && p.Number == 1
}

// LanePosition is a position in the lane of Origin.
type LanePosition struct {
	Origin   MemberID
	Position Position
}

// Code implements Codable.
func (l *LanePosition) Code(c *Codec) {
	Uint16(c, &l.Origin)
	l.Position.Code(c)
}

// BatchRef stands for a batch in a block.
type BatchRef struct {
	LanePosition
	Digest Hash
	Size   uint32
	Weight uint32
}

// Code implements Codable.
func (r *BatchRef) Code(c *Codec) {
	r.LanePosition.Code(c)
	c.Fixed(r.Digest[:])
	Uint32(c, &r.Size)
	Uint32(c, &r.Weight)
}

// Batch is a list of requests that an origin signed for one position of its lane. NewBatch and
// decoding set every field.
type Batch struct {
	BatchRef
	Requests  []Request
	Signature Signature
	// Encoded is the encoding of the batch. Request payloads alias it.
	Encoded []byte

	contentDigest Hash
}

const (
	batchOverhead    = 2 + 16 + 4 + len(Signature{})
	maxBatchRequests = MaxBatchWeight / minRequestWeight
	// EmptyBatchWeight is the weight of a batch apart from its requests.
	EmptyBatchWeight = batchOverhead + signatureWeight
)

// TargetBatchWeight returns the weight that ends a batch. Small batches let the leader share a block among
// many lanes. In a large cluster they are smaller still, because one uplink sends all copies of a batch.
func (c *Committee) TargetBatchWeight() int { return min(2*MaxRunWeight, 4<<20/c.VoterCount()) }

// NewBatch signs requests for a position of the replica's own lane.
func (i *Identity) NewBatch(position Position, requests []*Request) *Batch {
	return AssembleBatch(LanePosition{Origin: i.Self, Position: position}, requests, func(contentDigest Hash) Signature {
		return i.Signer.Sign(i.Committee.Statement(TagBatch, contentDigest))
	})
}

// AssembleBatch returns the batch of requests at position, with the origin's signature from sign.
func AssembleBatch(position LanePosition, requests []*Request, sign func(contentDigest Hash) Signature) *Batch {
	batch := &Batch{Requests: make([]Request, len(requests))}
	batch.LanePosition = position
	size := batchOverhead
	for _, request := range requests {
		size += request.Size()
	}
	c := Codec{buffer: make([]byte, 0, size)}
	batch.LanePosition.Code(&c)
	c.codeLength(len(requests), maxBatchRequests)
	for index, request := range requests {
		request.codeContent(&c)
		payloadEnd := len(c.buffer)
		request.codeSignature(&c)
		batch.Requests[index] = *request
		batch.Requests[index].Payload = c.buffer[payloadEnd-len(request.Payload) : payloadEnd : payloadEnd]
	}
	batch.hashContent()
	batch.Signature = sign(batch.contentDigest)
	c.Fixed(batch.Signature[:])
	batch.completeRef(c.buffer)
	return batch
}

// hashContent hashes request digests, not payloads, so that each payload is hashed once.
func (b *Batch) hashContent() {
	hasher := sha256.New()
	hasher.Write(Append(make([]byte, 0, 18), &b.LanePosition))
	var digest Hash
	for index := range b.Requests {
		request := &b.Requests[index]
		if digest = request.Digest; request.OmitsSignature {
			digest[0] ^= omitsSignatureFlag // An omitted signature must hash differently from one of zeros.
		}
		hasher.Write(digest[:])
		hasher.Write(request.Signature[:])
	}
	hasher.Sum(b.contentDigest[:0])
}

// completeRef covers the origin's signature too, so that one digest names exactly one encoding.
func (b *Batch) completeRef(encoded []byte) {
	b.Encoded = encoded
	b.Digest = sha256.Sum256(append(append(make([]byte, 0, 96), b.contentDigest[:]...), b.Signature[:]...))
	b.Size = uint32(len(encoded))
	weight := EmptyBatchWeight
	for index := range b.Requests {
		weight += b.Requests[index].Weight()
	}
	b.Weight = uint32(weight)
}

// Code implements Codable.
func (b *Batch) Code(c *Codec) {
	if !c.decoding {
		c.Fixed(b.Encoded)
		return
	}
	start := c.buffer
	b.LanePosition.Code(c)
	List(c, &b.Requests, min(maxBatchRequests, len(c.buffer)/requestHeaderSize))
	c.Fixed(b.Signature[:])
	if !c.IsDecoding() {
		return
	}
	b.hashContent()
	b.completeRef(c.getConsumed(start))
	if b.Weight > MaxBatchWeight || b.Position.Incarnation == 0 || b.Position.Number == 0 {
		c.Fail("batch at %v has weight %d, expected a positive position and at most %d", b.Position, b.Weight, MaxBatchWeight)
	}
}

// codeDetachedBatch codes a batch that the receiver may keep without the rest of its message. The decoded batch has
// its own copy of its encoding, because quotas count its weight, and an alias would retain the whole frame.
func codeDetachedBatch(c *Codec, pointer **Batch) {
	if Pointer(c, pointer); !c.IsDecoding() {
		return
	}
	batch, offset := *pointer, batchOverhead-len(Signature{})
	batch.Encoded = bytes.Clone(batch.Encoded)
	for index := range batch.Requests {
		request := &batch.Requests[index]
		payloadStart := offset + request.getHeaderSize()
		payloadEnd := payloadStart + len(request.Payload)
		request.Payload = batch.Encoded[payloadStart:payloadEnd:payloadEnd]
		offset += request.Size()
	}
}

// codeDetachedBatches codes the batches of a response.
func codeDetachedBatches(c *Codec, batches *[]*Batch) {
	ListFunc(c, batches, MaxFetchItems, func(batch **Batch) { codeDetachedBatch(c, batch) })
}

// ListRequests returns pointers to the elements of Requests.
func (b *Batch) ListRequests() []*Request {
	requests := make([]*Request, len(b.Requests))
	for index := range requests {
		requests[index] = &b.Requests[index]
	}
	return requests
}

// CountSignatures returns the number of signatures in the batch: that of its origin, and one for each run.
func (b *Batch) CountSignatures() int {
	count := 1
	for index := range b.Requests {
		if !b.Requests[index].OmitsSignature {
			count++
		}
	}
	return count
}

// VerifyBatch checks the origin's signature and every client signature.
func (c *Committee) VerifyBatch(batch *Batch) error { return c.VerifyBatches([]*Batch{batch}) }

// VerifyBatches is VerifyBatch for each of batches, with all signatures in one call of the verifier.
func (c *Committee) VerifyBatches(batches []*Batch) (err error) {
	var checks []signing.Check
	for _, batch := range batches {
		if checks, err = c.appendOriginCheck(checks, batch); err != nil {
			return err
		}
		if checks, err = c.appendRunChecks(checks, batch.ListRequests()); err != nil {
			return err
		}
	}
	return c.verifyChecks(checks...)
}

// VerifyOriginSignature checks only the origin's signature.
func (c *Committee) VerifyOriginSignature(batch *Batch) error {
	checks, err := c.appendOriginCheck(nil, batch)
	if err != nil {
		return err
	}
	return c.verifyChecks(checks...)
}

func (c *Committee) appendOriginCheck(checks []signing.Check, batch *Batch) ([]signing.Check, error) {
	if !c.IsVoter(batch.Origin) {
		return nil, fmt.Errorf("batch origin %d is not a voter of epoch %d", batch.Origin, c.Epoch)
	}
	return append(checks, signing.Check{Key: c.Members[batch.Origin].ReplicaKey, Digest: c.Statement(TagBatch, batch.contentDigest), Signature: batch.Signature}), nil
}
