package frontend_test

import (
	"crypto/sha256"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

// firstByteSelector selects member 3 and the member in the first byte of an instruction. It omits one that has no other byte.
type firstByteSelector struct{}

func (firstByteSelector) SelectFeedMembers(instruction, _ []byte) (members [2]int, includesInstruction bool) {
	return [2]int{int(instruction[0]), 3}, len(instruction) > 1
}

// publishBlock makes f publish a block in which member 0 has executed instructions.
func publishBlock(f *frontend.Frontend, sequence protocol.Sequence, instructions ...[]byte) {
	block := protocol.ExecutedBlock{FullBlock: protocol.FullBlock{Block: &protocol.Block{}, Batches: []*protocol.Batch{{}}}}
	block.Block.Sequence = sequence
	block.Results.Data = []byte{protocol.ResultsVersion}
	for _, instruction := range instructions {
		request := protocol.Request{Kind: protocol.RequestExecute, InstructionCount: 1, Payload: protocol.AppendItem(nil, instruction)}
		block.Batches[0].Requests = append(block.Batches[0].Requests, request)
		block.Results.Data = protocol.AppendItem(append(block.Results.Data, 1, 0), []byte("result"))
	}
	f.HandleBlock(block, nil)
}

// changeFeed returns the messages that precede the change.
func (c *rawClient) changeFeed(id uint64, mode query.FeedMode) []clientapi.Message {
	c.sendMessage(&clientapi.Query{ID: id, Payload: protocol.Encode(&query.Request{Kind: query.KindFeed, Index: uint32(mode), Listing: id})})
	return c.synchronize()
}

func (c *rawClient) readFeedPage() (page query.FeedPage, digest protocol.Hash) {
	var encoded []byte
	for partType := query.FeedPartFragment; partType == query.FeedPartFragment; {
		part := c.readMessage().(*clientapi.Response).Data
		partType = part[0]
		encoded = append(encoded, part[1:]...)
	}
	require.NoError(c.t, protocol.Decode(encoded, &page))
	return page, sha256.Sum256(encoded)
}

func TestFeedHasOnlyItsMembersEntriesAndCoversNoMissedBlock(t *testing.T) {
	cluster, f := startCluster(t, frontendtest.Hooks{FeedSelector: firstByteSelector{}})
	pages, digests, results := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 3)
	pages.changeFeed(1, query.FeedPages)
	digests.changeFeed(1, query.FeedDigests)
	results.changeFeed(1, query.FeedPages)
	large := append([]byte{1}, make([]byte, 2*clientapi.MaxResponsePartSize)...)
	publishBlock(f, 1, []byte{2})
	publishBlock(f, 2, []byte{2}, large)
	publishBlock(f, 3)
	publishBlock(f, query.FeedPageLength-1)
	publishBlock(f, query.FeedPageLength)

	page, digest := pages.readFeedPage()
	require.DeepEqual(t, page, query.FeedPage{First: 1, Last: 2, Entries: []query.Entry{{Sequence: 2, Index: 1, Instruction: large, Result: []byte("result")}}})
	require.DeepEqual(t, digests.readMessage().(*clientapi.Response).Data, append([]byte{query.FeedPartDigest}, digest[:]...))
	page, _ = pages.readFeedPage()
	require.Equal(t, [3]int{int(page.First), int(page.Last), len(page.Entries)}, [3]int{query.FeedPageLength - 1, query.FeedPageLength, 0})
	page, _ = results.readFeedPage()
	require.Equal(t, string(page.Entries[0].Instruction)+string(page.Entries[0].Result), "result")
}

func TestFeedSubscriptionEndsOnRequestOrBeyondTheMembersLimit(t *testing.T) {
	const limit = 8
	cluster, f := startCluster(t, frontendtest.Hooks{FeedSelector: firstByteSelector{}})
	c := dialAsMember(t, cluster, 1)
	for id := range uint64(limit) {
		require.Equal(t, len(c.changeFeed(id, query.FeedDigests)), 0)
	}
	eviction := c.changeFeed(limit, query.FeedDigests)[0].(*clientapi.Response)
	require.Equal(t, eviction.IsError && eviction.ID == 0, true)
	for id := uint64(1); id < limit; id++ {
		require.Equal(t, c.changeFeed(id, query.FeedOff)[0].(*clientapi.Response).IsLast, true)
	}
	publishBlock(f, 1, []byte{1})
	require.Equal(t, c.readMessage().(*clientapi.Response).ID, limit)
}
