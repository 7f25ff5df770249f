package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// MaxParticipantPageBytes replaces MaxPageBytes in the answers to a participant.
	MaxParticipantPageBytes = 64 << 10
	// followInterval is the least time between two reads of a participant that waits for new blocks.
	followInterval = 150 * time.Millisecond
	// idleConfirmationInterval is how long such a read polls without confirming an empty page. Each poll goes to the next voter.
	idleConfirmationInterval = time.Second
	// HeadSequence stands for the last block that a replica has executed.
	HeadSequence protocol.Sequence = math.MaxInt64
)

// LinkedHistory holds the instructions that concern a participant in a range of blocks. See application.Link.
type LinkedHistory struct {
	// Last ends the range. It is below Request.First if the replica has executed none of it.
	Last protocol.Sequence
	// Next is the participant's last block before this page, or 0 if that is below Request.First.
	Next protocol.Sequence
	// Entries holds all that concern the participant in the blocks after Next, in ascending order.
	Entries []Entry
}

// Code implements protocol.Codable.
func (h *LinkedHistory) Code(c *protocol.Codec) {
	protocol.Uint64(c, &h.Last)
	protocol.Uint64(c, &h.Next)
	protocol.List(c, &h.Entries, maxPageEntries)
}

func (h *LinkedHistory) countBlocks() (count uint32) {
	for index, entry := range h.Entries {
		if index == 0 || entry.Sequence != h.Entries[index-1].Sequence {
			count++
		}
	}
	return count
}

// ParticipantPage holds consecutive participants.
type ParticipantPage struct {
	// CallerKey is the number of the key that asked.
	CallerKey protocol.KeyID
	Entries   []*protocol.Participant
	// GenerationCount is protocol.Participants.CountGenerations. It is 0, and is not encoded, if the request has no Payload or
	// the replica runs v0.5.0.
	GenerationCount uint64
}

// Code implements protocol.Codable.
func (p *ParticipantPage) Code(c *protocol.Codec) {
	protocol.Uint16(c, &p.CallerKey)
	protocol.PointerList(c, &p.Entries, protocol.MaxParticipants)
	if p.GenerationCount != 0 || c.HasInput() {
		protocol.Uint64(c, &p.GenerationCount)
		if p.GenerationCount == 0 {
			c.Fail("the page encodes a GenerationCount of 0, expected it to be omitted")
		}
	}
}

// ReadParticipants returns up to count participants from index first on, and at least one unless there is none. f+1
// replicas agree on the page. It reflects GetRequiredSequence, and may otherwise be stale.
func (r *Reader) ReadParticipants(ctx context.Context, first, count int) (*ParticipantPage, error) {
	request := Request{Kind: KindParticipants, First: r.GetRequiredSequence(), Index: uint32(first), Listing: uint64(count), Payload: []byte{1}}
	answer, err := r.fetchStableAnswer(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("read the participants: %w", err)
	}
	page := &ParticipantPage{}
	return page, protocol.Decode(answer, page)
}

// ListParticipants returns every participant, past and present, in order of admission.
func (r *Reader) ListParticipants(ctx context.Context) ([]*protocol.Participant, error) {
	page, err := r.ReadParticipantRange(ctx, 0, protocol.MaxParticipants)
	return page.Entries, err
}

// ReadParticipantRange joins the pages with those of the count participants from index first on that exist. The result is
// never nil, and has the lowest GenerationCount of those pages.
func (r *Reader) ReadParticipantRange(ctx context.Context, first, count int) (*ParticipantPage, error) {
	joined := &ParticipantPage{}
	for len(joined.Entries) < count && r.GetEpochs().Latest().Version >= protocol.Version5 {
		page, err := r.ReadParticipants(ctx, first+len(joined.Entries), count-len(joined.Entries))
		if err != nil {
			return joined, err
		}
		if len(joined.Entries) == 0 || page.GenerationCount < joined.GenerationCount {
			joined.GenerationCount = page.GenerationCount
		}
		if len(page.Entries) == 0 {
			break
		}
		joined.Entries = append(joined.Entries, page.Entries...)
	}
	return joined, nil
}

// GetRequiredSequence returns the last block whose results f+1 replicas have confirmed to the reader, or the highest argument of
// RaiseMinimumSequence if that is later.
func (r *Reader) GetRequiredSequence() protocol.Sequence {
	return protocol.Sequence(max(r.confirmedSequence.Load(), r.minimumSequence.Load()))
}

// IsParticipant reports whether the reader's member has no replica. It then cannot read blocks, and ReadEntries
// returns only the instructions that concern it.
func (r *Reader) IsParticipant() bool { return r.links != nil }

// readLinkedEntries is ReadEntries for a participant. It follows the links down to block first, and keeps the ends of
// the pages that it passes, so that a reader in ascending order reads each page at most twice.
func (r *Reader) readLinkedEntries(ctx context.Context, first, last protocol.Sequence) ([]Entry, protocol.Sequence, error) {
	poll := idlePoll{startTime: time.Now()}
	// senders holds the senders of the latest pages, which may have denied new blocks or ended early on purpose. They are not
	// asked again until f+1 replicas have sent one, so the faulty ones cannot keep the read from reaching a correct one.
	var senders []protocol.MemberID
	// mayShare is false after another reader's fetch without entries, which does not replace this reader's own.
	mayShare := true
	for {
		if entries, next, isCached := r.links.findEntries(first, last); isCached {
			return entries, next, nil
		}
		pageEnd := last
		if first < last {
			pageEnd = r.links.findPageEnd(first)
		}
		isFollowing := pageEnd == HeadSequence && last >= HeadSequence
		if isFollowing && mayShare {
			if err := r.links.waitToFollow(ctx, r.ScalePollInterval(followInterval)); err != nil {
				return nil, 0, err
			}
		}
		fetch, isNew := r.links.getFetch(first, pageEnd, mayShare)
		if !isNew {
			var err error
			if mayShare, err = fetch.waitForEntries(ctx, first, pageEnd); err != nil {
				return nil, 0, fmt.Errorf("wait for the member's payments from block %d: %w", first, err)
			}
			continue
		}
		mayShare = true
		page, err := r.runFetchWithSearch(ctx, fetch, last, func(ctx context.Context) (*receivedHistory, error) {
			return r.fetchLinkedHistory(ctx, first, pageEnd, senders, func(page *LinkedHistory) bool { return isFollowing && poll.skipPage(page, first) })
		})
		if errors.Is(err, errLinkSearchEnded) {
			continue
		}
		if err != nil {
			return nil, 0, fmt.Errorf("read the member's payments from block %d: %w", first, err)
		}
		if page.Last >= first && page.Next < first {
			return selectEntries(page.Entries, first, last), min(page.Last, last) + 1, nil
		}
		senders = append(slices.Clip(senders), page.sender)
		if len(senders) >= r.getAgreementCount(r.GetEpochs().Latest()) {
			senders = nil
		}
	}
}

// idlePoll decides which pages a read that waits for new blocks confirms. It is safe for concurrent use.
type idlePoll struct {
	startTime time.Time
	// previousLast is the unverified end of the previous page.
	previousLast atomic.Uint64
}

// skipPage reports whether to poll again: page ends before block first, or it is empty and either early or from a
// replica that is behind the previous one. A false end thus makes the read skip only one page.
func (p *idlePoll) skipPage(page *LinkedHistory, first protocol.Sequence) bool {
	isBehind := uint64(page.Last) < p.previousLast.Swap(uint64(page.Last))
	return page.Last < first || len(page.Entries) == 0 && (isBehind || time.Since(p.startTime) < idleConfirmationInterval)
}

// receivedHistory is a page and the replica that has sent it.
type receivedHistory struct {
	LinkedHistory
	sender protocol.MemberID
}

// fetchLinkedHistory returns a page whose digest f+1 replicas confirm, from a replica that is not in excluded. In place of
// a page for which skipPage holds, it returns an empty one that ends before first.
func (r *Reader) fetchLinkedHistory(
	ctx context.Context, first, last protocol.Sequence, excluded []protocol.MemberID, skipPage func(*LinkedHistory) bool,
) (*receivedHistory, error) {
	request := Request{Kind: KindLinkedHistory, First: first, Last: last, Listing: MayEndEarly}
	return fetchAnswerExcept(ctx, r, request, excluded, func(ctx context.Context, replica protocol.MemberID, answer []byte) (*receivedHistory, error) {
		received := &receivedHistory{sender: replica}
		page := &received.LinkedHistory
		switch err := protocol.Decode(answer, page); {
		case err != nil:
			return nil, err
		case skipPage(page):
			return &receivedHistory{sender: replica}, nil
		case page.Last < first || last != HeadSequence && page.Last != last:
			return nil, fmt.Errorf("the page of blocks %d to %d ends at block %d", first, last, page.Last)
		}
		digest, err := r.fetchAgreedHash(ctx, Request{Kind: KindLinkedHistoryDigest, First: first, Last: page.Last, Index: page.countBlocks()})
		if err == nil && sha256.Sum256(answer) != digest {
			err = fmt.Errorf("the page of blocks %d to %d does not have the agreed digest", first, page.Last)
		}
		return received, err
	})
}

// FindEntry returns the element of entries at index of their block, or nil. entries is from ReadEntries for one block.
func FindEntry(entries []Entry, index uint32) *Entry {
	offset, exists := slices.BinarySearchFunc(entries, index, func(entry Entry, index uint32) int { return int(entry.Index) - int(index) })
	if !exists {
		return nil
	}
	return &entries[offset]
}
