package query

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// agreementTimeout is how long a KeyReader waits for f+1 replicas that hold a page.
const agreementTimeout = 3 * time.Second

// KeyReader reads what one client key executed, from the newest block to the oldest.
//
// Normally replicas select the key's instructions and f+1 of them agree on each page. Where fewer hold
// the blocks, as after pruning, the reader instead follows the result chain backwards through every
// block. For that, one replica with the blocks or with their archive is enough.
type KeyReader struct {
	reader *Reader
	key    protocol.KeyID
	// anchor is a block that f+1 replicas hold, or the next block of the scan.
	anchor protocol.Sequence
	// chain is the verified result chain after anchor. It is nil unless a scan is in progress.
	chain *protocol.Hash
}

// NewKeyReader returns a reader of the history up to block anchor, which f+1 replicas must hold.
func (r *Reader) NewKeyReader(key protocol.KeyID, anchor protocol.Sequence) *KeyReader {
	return &KeyReader{reader: r, key: key, anchor: anchor}
}

// ReadPage returns the newest page of what the key executed in the blocks first to last. The key must
// have executed an instruction in block last, which is at most Next of the previous page. A page may
// be empty, with Next equal to last; repeating the call then makes progress.
func (k *KeyReader) ReadPage(ctx context.Context, first, last protocol.Sequence) (*KeyHistory, error) {
	if k.chain != nil {
		return k.scanBlocks(ctx, first, last)
	}
	query := Request{Kind: KindKeyHistoryDigest, Key: k.key, First: first, Last: last}
	agreementContext, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	digest, err := k.reader.fetchAgreedHash(agreementContext, query)
	if err != nil && k.reader.IsParticipant() {
		return nil, err // It cannot read blocks.
	}
	if err != nil {
		chain, err := k.reader.ReadResultChain(ctx, k.anchor)
		if err != nil {
			return nil, fmt.Errorf("read the result chain after block %d: %w", k.anchor, err)
		}
		k.chain = &chain
		return k.scanBlocks(ctx, first, last)
	}
	k.anchor, query.Kind = last, KindKeyHistory
	return fetchAnswer(ctx, k.reader, query, func(_ context.Context, _ protocol.MemberID, answer []byte) (*KeyHistory, error) {
		if sha256.Sum256(answer) != digest {
			return nil, fmt.Errorf("history from block %d does not have the agreed digest", last)
		}
		history := &KeyHistory{}
		return history, protocol.Decode(answer, history)
	})
}

// ReadKeyPageFrom is KeyReader.ReadPage with one attempt at one replica. The page is not verified: the caller
// must prove it by other means.
func (r *Reader) ReadKeyPageFrom(ctx context.Context, replica protocol.MemberID, key protocol.KeyID, first, last protocol.Sequence) (*KeyHistory, error) {
	history := &KeyHistory{}
	return history, r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		answer, err := r.sendQuery(ctx, committee, replica, Request{Kind: KindKeyHistory, Key: key, First: first, Last: last, Listing: MayEndEarly})
		if err == nil {
			err = protocol.Decode(answer, history)
		}
		if err == nil && history.Next >= last {
			err = fmt.Errorf("page from block %d continues at block %d, expected an earlier one", last, history.Next)
		}
		return err
	})
}

func (k *KeyReader) scanBlocks(ctx context.Context, first, last protocol.Sequence) (*KeyHistory, error) {
	// Attempts may outlive the fetch, so they must not read k.
	start, startChain := k.anchor, *k.chain
	page, err := k.reader.fetchBlockPage(ctx, start, first, func(_ context.Context, page *BlockPage) error {
		chain := startChain
		for index := range page.Blocks {
			block := &page.Blocks[index]
			if block.Results.Chain(block.Block.Hash) != chain {
				return fmt.Errorf("block %d does not match the result chain", start-protocol.Sequence(index))
			}
			chain = block.Results.PreviousChain
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read block %d, which some replica must hold in its log or archive: %w", start, err)
	}
	history := &KeyHistory{Next: last}
	for index := range page.Blocks {
		block := &page.Blocks[index]
		if block.Block.Sequence <= last {
			requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
			if err != nil {
				return nil, err
			}
			history.AddBlock(k.key, &protocol.MemberBlock{Sequence: block.Block.Sequence, Time: block.Block.Time, Requests: requests})
		}
		k.anchor, *k.chain = block.Block.Sequence-1, block.Results.PreviousChain
	}
	return history, nil
}
