package backfill

import (
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

func getBlockSize(block *protocol.ExecutedBlock) int {
	return fetch.EstimateHeaderSize(block.Block) + int(block.Block.PayloadSize()) + len(block.Results.Data)
}

func getLinkSize(link *protocol.HistoryLink) int {
	return fetch.EstimateHeaderSize(link.Header) + len(link.PreviousChain) + len(link.ResultsHash)
}

func getResponseSize(response *protocol.HistoryResponse) (size int) {
	for index := range response.Blocks {
		size += getBlockSize(&response.Blocks[index])
	}
	for index := range response.Links {
		size += getLinkSize(&response.Links[index])
	}
	return size
}

// hasRoom reports whether a response of size bytes, which ends above sequence, should include it too.
func hasRoom(request *protocol.HistoryRequest, sequence protocol.Sequence, size int) bool {
	return sequence >= max(request.First, 1) && request.Last-sequence < protocol.MaxFetchItems && size < int(min(request.SizeLimit, fetch.MaxSerialRequestSize))
}

// verifyResponse follows the hash chains from anchor through response, and returns the anchor below it.
func verifyResponse(request *protocol.HistoryRequest, response *protocol.HistoryResponse, anchor Anchor) (Anchor, error) {
	links, unexpectedCount := response.Links, len(response.Blocks)
	if request.Content != protocol.HistoryLinks {
		links, unexpectedCount = make([]protocol.HistoryLink, len(response.Blocks)), len(response.Links)
		for index := range links {
			links[index] = protocol.NewHistoryLink(response.Blocks[index].Block, response.Blocks[index].Results)
		}
	}
	if unexpectedCount > 0 || protocol.Sequence(len(links)) > request.Last-request.First+1 {
		return Anchor{}, errors.New("history response holds items that were not requested")
	}
	for index := range links {
		link := &links[index]
		if link.Header.Hash != anchor.BlockHash || request.Content != protocol.HistoryBlocks && link.GetResultChain() != anchor.ResultChain {
			return Anchor{}, fmt.Errorf("history at sequence %d does not match the hash chains", anchor.Sequence)
		}
		anchor = Anchor{Sequence: anchor.Sequence - 1, BlockHash: link.Header.Parent, ResultChain: link.PreviousChain}
	}
	return anchor, nil
}
