package execution

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// counter answers each instruction with the number of instructions before it, so a repeated or
// reordered execution changes the results.
type counter struct{ count uint64 }

func (c *counter) LoadGenesis() error {
	c.count = 0
	return nil
}

func (c *counter) Execute(request *application.Request, results application.ResultWriter) {
	for range request.Instructions {
		results.WriteResult(binary.AppendUvarint(nil, c.count))
		c.count++
	}
}

func (c *counter) Capture() application.Snapshot {
	return application.NewSnapshot(binary.AppendUvarint(nil, c.count))
}

func (c *counter) Restore(source application.Source) error {
	state, err := application.ReadState(source)
	c.count, _ = binary.Uvarint(state)
	return err
}

var errChunkMissing = errors.New("chunk is missing")

type chunkStore struct {
	chunks     map[protocol.Hash][]byte
	writeError error
	readCount  atomic.Int32
}

func newChunkStore() *chunkStore { return &chunkStore{chunks: map[protocol.Hash][]byte{}} }

func (s *chunkStore) HasChunk(hash protocol.Hash) bool { return s.chunks[hash] != nil }

func (s *chunkStore) WriteChunk(ref protocol.ChunkRef, data []byte) error {
	if s.writeError == nil {
		s.chunks[ref.Hash] = bytes.Clone(data)
	}
	return s.writeError
}

func (s *chunkStore) AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error) {
	s.readCount.Add(1)
	if data := s.chunks[hash]; data != nil {
		return append(buffer, data...), nil
	}
	return nil, errChunkMissing
}

// fixture is an executor with two keys, of members 0 and 2.
type fixture struct {
	*Executor
	tb       testing.TB
	sequence protocol.Sequence
}

func newFixture(tb testing.TB, app application.Application) *fixture {
	tb.Helper()
	f := &fixture{tb: tb, Executor: New(protocol.NewCommittee(protocol.Hash{}, protocol.NewGenesisConfiguration(make([]signing.PublicKey, 4), []protocol.ClientKey{{Member: 0}, {Member: 2}}), nil), app)}
	f.requireSuccess(f.LoadGenesis())
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.tb.Helper()
	if err != nil {
		f.tb.Fatal(err)
	}
}

func newBlock(sequence protocol.Sequence, requests ...protocol.Request) *protocol.FullBlock {
	return &protocol.FullBlock{Block: (&protocol.Block{Sequence: sequence}).Seal(), Batches: []*protocol.Batch{{Requests: requests}}}
}

func (f *fixture) executeBlock(requests ...protocol.Request) []protocol.Reply {
	f.sequence++
	_, replies := f.Execute(newBlock(f.sequence, requests...))
	return replies
}

func (f *fixture) requireStatus(request protocol.Request, status protocol.ReplyStatus, expectedNumber uint64) protocol.Reply {
	f.tb.Helper()
	reply := f.executeBlock(request)[0]
	if reply.Status != status || reply.Expected != expectedNumber || reply.Digest != request.Digest {
		f.tb.Fatalf("reply is %+v, expected status %d and number %d", reply, status, expectedNumber)
	}
	return reply
}

func (f *fixture) requireExecuted(request protocol.Request) protocol.Reply {
	f.tb.Helper()
	return f.requireStatus(request, protocol.ReplyExecuted, 0)
}

func (f *fixture) saveState(store *chunkStore) []protocol.ChunkRef {
	f.tb.Helper()
	chunks, err := f.Capture().Save(store)
	f.requireSuccess(err)
	return chunks
}

func requireEqual(tb testing.TB, actual, expected any) {
	tb.Helper()
	if !reflect.DeepEqual(actual, expected) {
		tb.Fatalf("value is %+v, expected %+v", actual, expected)
	}
}

func sealRequest(request protocol.Request, instructions ...[]byte) protocol.Request {
	for _, instruction := range instructions {
		request.Payload = protocol.AppendItem(request.Payload, instruction)
		request.InstructionCount++
	}
	request.Digest = sha256.Sum256(protocol.Encode(&request))
	return request
}

func newRegistration(kind protocol.RequestKind, key protocol.KeyID, session uint64, nonce byte) protocol.Request {
	return sealRequest(protocol.Request{Kind: kind, Key: key, Session: session}, (&protocol.Nonce{nonce})[:])
}

func newOpen(key protocol.KeyID, session uint64) protocol.Request {
	return newRegistration(protocol.RequestOpen, key, session, 0)
}

func newRequest(key protocol.KeyID, session, number, acknowledged uint64, instructionCount int) protocol.Request {
	return sealRequest(protocol.Request{Key: key, Session: session, Number: number, Acknowledged: acknowledged}, make([][]byte, instructionCount)...)
}
