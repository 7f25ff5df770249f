package queryserver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// maxSkippedBlocks bounds the blocks of a participant between its newest one and the start of a page.
	maxSkippedBlocks = 1024
	// The state may name a block whose results are not in the log yet. A query waits unloggedRetryCount intervals for it.
	unloggedRetryInterval, unloggedRetryCount = time.Millisecond, 50
	keySetSize                                = 96
)

// answerParticipant is answerQuery for a participant. No answer holds an instruction that does not concern it.
func (h *Handler) answerParticipant(ctx context.Context, scan *scanner, committee *protocol.Committee, key protocol.KeyID, request *query.Request) ([]byte, error) {
	member := committee.GetKeyOwner(key)
	switch request.Kind {
	case query.KindLinkedHistory, query.KindLinkedHistoryDigest:
		answer, err := scan.encodeAnswer(h.readLinkedHistory(ctx, scan, member, request))
		if request.Kind == query.KindLinkedHistory {
			return answer, err
		}
		digest := sha256.Sum256(answer)
		return digest[:], err
	case query.KindKeyHistory, query.KindKeyHistoryDigest:
		if !request.Key.IsParticipant() || committee.GetKeyOwner(request.Key) != member {
			return nil, fmt.Errorf("client key %d does not belong to participant %d", request.Key, member)
		}
	case query.KindAttestation:
		part, err := scan.readParticipantBlock(ctx, member, request.Last)
		if err != nil {
			return nil, err
		}
		if !part.hasInstruction(request.Index) {
			return nil, fmt.Errorf("block %d has no instruction of participant %d at index %d", request.Last, member, request.Index)
		}
	case query.KindChain, query.KindApplication, query.KindApplicationData, query.KindEpochs, query.KindQuorum, query.KindParticipants:
	default:
		return nil, fmt.Errorf("member %d is a participant, which reads only its own payments; query kind %d needs a replica", member, request.Kind)
	}
	return h.answerQuery(ctx, scan, committee, key, request)
}

// readLinkedHistory follows the links between the blocks of member, so it reads no other. It fails if the source lacks
// one of them, because correct replicas must give equal pages.
func (h *Handler) readLinkedHistory(ctx context.Context, scan *scanner, member protocol.MemberID, request *query.Request) (*query.LinkedHistory, error) {
	logged, hasCaughtUp := h.getLastExecuted(scan)
	newest, executed, err := h.config.GetLastLinkedSequence(member)
	if err != nil {
		return nil, err
	}
	first, page := max(request.First, 1), &query.LinkedHistory{Last: min(request.Last, logged, executed)}
	if !hasCaughtUp || page.Last < request.Last && request.Kind == query.KindLinkedHistoryDigest {
		return nil, h.explainLag()
	}
	if page.Last < first {
		return page, nil
	}
	hasDeadlinePassed := newPageDeadline(request)
	blockLimit := query.MaxKeyPageBlocks
	if request.Index > 0 {
		blockLimit = int(min(request.Index, query.MaxKeyPageBlocks))
	}
	page.Next, err = scan.findLinkedBlock(ctx, member, newest, first, page.Last, logged)
	var blocks [][]query.Entry
	for size := 0; err == nil && page.Next >= first && len(blocks) < blockLimit && size < query.MaxParticipantPageBytes; {
		var part *participantBlock
		if part, err = scan.readParticipantBlock(ctx, member, page.Next); err == nil {
			blocks = append(blocks, part.linked)
			page.Next = part.previousSequence
			size += part.linkedSize
			scan.bytesRead += part.linkedSize
		}
		if hasDeadlinePassed() {
			break
		}
	}
	if page.Next < first {
		page.Next = 0
	}
	slices.Reverse(blocks)
	page.Entries = slices.Concat(blocks...)
	return page, err
}

// findLinkedBlock returns the last block up to last that concerns member, or any lower value if that is below first.
// newest is the last such block of all. The log has the blocks up to logged.
func (s *scanner) findLinkedBlock(ctx context.Context, member protocol.MemberID, newest, first, last, logged protocol.Sequence) (protocol.Sequence, error) {
	if newest <= last {
		return newest, nil
	}
	startTime := time.Now()
	// A short range is searched block by block, since the later blocks may be offline.
	isShort := last-first < query.MaxLinkSearchBlocks
	for sequence := last; isShort || sequence == last; sequence-- {
		switch part, err := s.readParticipantBlock(ctx, member, sequence); {
		case err != nil:
			return 0, err
		case len(part.linked) > 0:
			return sequence, nil
		case sequence == first:
			return 0, nil
		case isShort && time.Since(startTime) >= maxPageTime:
			// The next attempt finds these blocks in the cache.
			return 0, fmt.Errorf("too many blocks before block %d do not concern participant %d; the search ended at block %d", last, member, sequence)
		}
	}
	for skippedCount, retryCount := 0, 0; newest > last; {
		part, err := s.readParticipantBlock(ctx, member, newest)
		switch {
		case err == nil && skippedCount < maxSkippedBlocks && time.Since(startTime) < maxPageTime:
			newest = part.previousSequence
			skippedCount++
		case err == nil:
			return 0, fmt.Errorf("participant %d has too many blocks after block %d; the search ended after %d", member, last, skippedCount)
		case newest <= logged || retryCount == unloggedRetryCount || wait.Sleep(ctx, unloggedRetryInterval) != nil:
			return 0, err
		default:
			retryCount++
		}
	}
	return newest, nil
}

func (h *Handler) readParticipants(scan *scanner, committee *protocol.Committee, key protocol.KeyID, request *query.Request) (*query.ParticipantPage, error) {
	if !h.hasExecuted(scan, committee, request.First) {
		return nil, h.explainLag()
	}
	var participants *protocol.Participants
	if h.config.GetParticipants != nil {
		participants = h.config.GetParticipants()
	}
	entries := participants.ListEntries()
	entries = entries[min(uint64(request.Index), uint64(len(entries))):]
	page := &query.ParticipantPage{CallerKey: key}
	if len(request.Payload) > 0 {
		page.GenerationCount = participants.CountGenerations()
	}
	for _, entry := range entries[:min(request.Listing, uint64(len(entries)))] {
		page.Entries = append(page.Entries, entry)
		scan.bytesRead += len(entry.Name) + keySetSize*len(entry.Generations) + query.ItemOverhead
		if scan.bytesRead >= query.MaxParticipantPageBytes {
			break
		}
	}
	return page, nil
}
