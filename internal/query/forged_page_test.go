package query_test

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// newLinkedPage returns empty blocks with results of resultsSize bytes, and the result chain after them.
func newLinkedPage(blockCount, resultsSize int) (page []byte, chain protocol.Hash) {
	var blocks []protocol.ExecutedBlock
	for index := range blockCount {
		header := (&protocol.Block{Sequence: protocol.Sequence(index + 1)}).Seal()
		results := protocol.BlockResults{PreviousChain: chain, Data: make([]byte, resultsSize)}
		blocks, chain = append(blocks, protocol.ExecutedBlock{FullBlock: protocol.FullBlock{Block: header}, Results: results}), results.Chain(header.Hash)
	}
	return protocol.Encode(&query.BlockPage{Blocks: blocks}), chain
}

func TestPageThatContinuesAfterItsSizeLimitIsMalformed(t *testing.T) {
	page, _ := newLinkedPage(2, query.MaxPageBytes-1)
	require.NoError(t, protocol.Decode(page, &query.BlockPage{}))
	page, _ = newLinkedPage(2, query.MaxPageBytes)
	require.ErrorIs(t, protocol.Decode(page, &query.BlockPage{}), protocol.ErrMalformed)
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestForgedAnswersForAFutureBlockUseBoundedMemory(t *testing.T) {
	const faultyReplica, streamCount, maxGrowth = 3, 16, 40 << 20
	forgedPage, _ := newLinkedPage(1, 8<<20)
	forged := protocol.Encode(&query.Response{Answer: forgedPage})
	page, chain := newLinkedPage(1, 1)
	for name, forgedKind := range map[string]query.Kind{"page": query.KindBlocks, "result chain": query.KindChain} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isCommitted atomic.Bool
				reader := query.NewReader(fixture.NewCommittee(4), func(_ context.Context, replica int, payload []byte) ([]byte, error) {
					var request query.Request
					switch err := protocol.Decode(payload, &request); {
					case err != nil:
						return nil, err
					case replica == faultyReplica && request.Kind == forgedKind:
						return bytes.Clone(forged), nil
					case replica != faultyReplica && !isCommitted.Load():
						return nil, errors.New("block 1 does not exist")
					case request.Kind == query.KindBlocks:
						return protocol.Encode(&query.Response{Answer: page}), nil
					}
					return protocol.Encode(&query.Response{Answer: chain[:]}), nil
				}, 0)
				initialSize, failures := measureLiveHeap(), make([]error, streamCount)
				var streams sync.WaitGroup
				for index := range failures {
					streams.Go(func() { _, failures[index] = reader.ReadBlocks(t.Context(), 1, 1) })
				}
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
				if growth := measureLiveHeap() - initialSize; growth > maxGrowth {
					t.Errorf("%d waiting reads hold %d bytes, expected at most %d", streamCount, growth, maxGrowth)
				}
				isCommitted.Store(true)
				streams.Wait()
				require.NoError(t, errors.Join(failures...))
			})
		})
	}
}
