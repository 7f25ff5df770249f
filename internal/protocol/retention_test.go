package protocol

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func newUnsignedBatch(requests ...*Request) *Batch {
	for _, request := range requests {
		request.Digest = request.ComputeDigest(request.Key)
	}
	return AssembleBatch(LanePosition{Position: Position{Incarnation: 1, Number: 1}}, requests, func(Hash) Signature { return Signature{} })
}

func TestBatchThatIsKeptAloneDoesNotRetainItsFrame(t *testing.T) {
	expected := newUnsignedBatch(
		&Request{InstructionCount: 1, Payload: AppendItem(nil, []byte("first")), OmitsSignature: true},
		&Request{},
		&Request{InstructionCount: 1, Payload: AppendItem(nil, []byte("third"))},
	)
	batches := []*Batch{newUnsignedBatch(), expected}
	for _, message := range []Message{&LaneResponse{Batches: batches}, &BatchResponse{Batches: batches}, &RelayRequest{Batch: expected}} {
		frame := EncodeMessage(0, message)
		_, decoded, err := DecodeMessage(frame)
		if err != nil {
			t.Fatal(err)
		}
		clear(frame)
		var actual *Batch
		switch decoded := decoded.(type) {
		case *LaneResponse:
			actual = decoded.Batches[1]
		case *BatchResponse:
			actual = decoded.Batches[1]
		case *RelayRequest:
			actual = decoded.Batch
		}
		if actual.BatchRef != expected.BatchRef || !bytes.Equal(actual.Encoded, expected.Encoded) ||
			!slices.EqualFunc(actual.Requests, expected.Requests, func(a, b Request) bool { return bytes.Equal(a.Payload, b.Payload) }) {
			t.Errorf("the batch of a %s changed with its frame, expected a copy", message.Kind())
		}
	}
}

func TestFullBlockAboveTheWeightLimitIsMalformed(t *testing.T) {
	batch := newUnsignedBatch(slices.Repeat([]*Request{{OmitsSignature: true}}, 500)...)
	maxCount := MaxBlockWeight / int(batch.Weight)
	for batchCount, expected := range map[int]error{maxCount: nil, maxCount + 1: ErrMalformed} {
		header := &Block{Sequence: 1, Batches: slices.Repeat([]BatchRef{batch.BatchRef}, batchCount)}
		encoded := Encode(&FullBlock{Block: header, Batches: slices.Repeat([]*Batch{batch}, batchCount)})
		if err := Decode(encoded, &FullBlock{}); !errors.Is(err, expected) {
			t.Errorf("the error for %d batches is %v, expected %v", batchCount, err, expected)
		}
	}
}
