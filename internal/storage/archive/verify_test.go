package archive

import (
	"sync"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// The blocks that such frames decode to are genuine, so the result chain cannot expose them.
func TestForgedFieldsOfAMemberFrameAreRefused(t *testing.T) {
	origin := &protocol.Identity{Committee: fixture.NewCommittee(4), Signer: signing.NewPrivateKey([32]byte{})}
	request := &protocol.Request{InstructionCount: 1, Payload: protocol.AppendItem(nil, []byte("pay"))}
	request.Sign(origin.Committee, origin.Signer)
	block := &Block{}
	block.Batches = []*protocol.Batch{origin.NewBatch(protocol.Position{Incarnation: 1, Number: 1}, []*protocol.Request{request})}
	block.Block = origin.Committee.NewChild(&protocol.Block{Sequence: 8}, protocol.BlockContent{Batches: []protocol.BatchRef{block.Batches[0].BatchRef}})
	block.Results.Data = []byte{protocol.ResultsVersion, 1, 2, 0}
	for name, forge := range map[string]func(*protocol.MemberBlock){
		"nothing":           func(*protocol.MemberBlock) {},
		"previous sequence": func(b *protocol.MemberBlock) { b.Requests[0].PreviousSequence = 0 },
		"index":             func(b *protocol.MemberBlock) { b.Requests[0].Index++ },
		"time":              func(b *protocol.MemberBlock) { b.Time++ },
	} {
		frames, err := encodeGroup([]*Block{block})
		require.NoError(t, err)
		var memberBlocks []protocol.MemberBlock
		require.NoError(t, protocol.Decode(frames[1].data, codeMemberBlocks(&memberBlocks)))
		forge(&memberBlocks[0])
		frames[1].data = encodeMemberBlocks(memberBlocks)
		forged := (&compressor{sync.Pool{New: newEncoder}}).compressFrames(frames)
		forged.first, forged.last = 9, 9
		opened := &file{objects: NewDirectory(memoryfs.New(), 0), table: &table{version: formatVersion}}
		require.NoError(t, opened.objects.Replace(t.Context(), opened.name.GetFileName(), forged.data))
		verifier := New(Config{GetEpochs: func() *protocol.Epochs { return protocol.NewEpochs(origin.Committee) }})
		if _, err := verifier.verifyGroup(t.Context(), opened, &forged.group, 9); (err == nil) != (name == "nothing") {
			t.Errorf("forging %s returns %v", name, err)
		}
	}
}
