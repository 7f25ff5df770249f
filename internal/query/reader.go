package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Transport sends one query to an authenticated replica and returns its answer.
type Transport func(ctx context.Context, replicaID int, payload []byte) ([]byte, error)

// Reader reads history from replicas that may be faulty, stale or down. Its methods retry until their
// context ends. It is safe for concurrent use.
type Reader struct {
	committee *protocol.Committee
	transport Transport
	ranking   *replicaRanking
	// agreementCount is the number of replicas that must back an answer.
	agreementCount int
}

// NewReader returns a reader that asks preferred first and accepts what f+1 replicas back.
func NewReader(committee *protocol.Committee, transport Transport, preferred protocol.MemberID) *Reader {
	reader := newSingleReader(committee, transport, preferred)
	reader.agreementCount = committee.WeakQuorum()
	for offset := 1; offset < committee.MemberCount(); offset++ {
		reader.ranking.others = append(reader.ranking.others, protocol.MemberID((int(preferred)+offset)%committee.MemberCount()))
	}
	return reader
}

func newSingleReader(committee *protocol.Committee, transport Transport, replica protocol.MemberID) *Reader {
	ranking := &replicaRanking{preferred: replica, demotedUntil: make(map[protocol.MemberID]time.Time)}
	return &Reader{committee: committee, transport: transport, ranking: ranking, agreementCount: 1}
}

// fetchAnswer returns the first answer to query that decode accepts.
func fetchAnswer[T any](ctx context.Context, r *Reader, query request, decode func(context.Context, []byte) (T, error)) (T, error) {
	var result T
	err := gatherAnswers(ctx, r.ranking, 1, func(ctx context.Context, replica protocol.MemberID) (decoded T, err error) {
		answer, err := r.transport(ctx, int(replica), protocol.Encode(&query))
		if err != nil {
			return decoded, err
		}
		return decode(ctx, answer)
	}, func(decoded T) int {
		result = decoded
		return 0
	})
	return result, err
}

// fetchAgreedHash returns the hash with which agreementCount replicas answer query.
func (r *Reader) fetchAgreedHash(ctx context.Context, query request) (protocol.Hash, error) {
	var leading protocol.Hash
	counts := make(map[protocol.Hash]int)
	err := gatherAnswers(ctx, r.ranking, r.agreementCount, func(ctx context.Context, replica protocol.MemberID) (hash protocol.Hash, err error) {
		err = r.fetchFixed(ctx, replica, query, hash[:])
		return hash, err
	}, func(hash protocol.Hash) int {
		if counts[hash]++; counts[hash] > counts[leading] {
			leading = hash
		}
		return r.agreementCount - counts[leading]
	})
	return leading, err
}

// fetchFixed fills target with the answer of replica, which must have the same size.
func (r *Reader) fetchFixed(ctx context.Context, replica protocol.MemberID, query request, target []byte) error {
	answer, err := r.transport(ctx, int(replica), protocol.Encode(&query))
	if err == nil && len(answer) != len(target) {
		err = fmt.Errorf("answer has %d bytes, expected %d", len(answer), len(target))
	}
	copy(target, answer)
	return err
}

// fetchBlockPage returns a page from block start towards block end that verify accepts.
func (r *Reader) fetchBlockPage(ctx context.Context, start, end protocol.Sequence, verify func(context.Context, *blockPage) error) (*blockPage, error) {
	return fetchAnswer(ctx, r, request{Kind: kindBlocks, First: start, Last: end}, func(ctx context.Context, answer []byte) (*blockPage, error) {
		page := &blockPage{}
		if err := protocol.Decode(answer, page); err != nil {
			return nil, err
		}
		if blockCount := uint64(len(page.Blocks)); blockCount == 0 || blockCount-1 > uint64(max(start, end)-min(start, end)) {
			return nil, fmt.Errorf("page from block %d towards block %d holds %d blocks", start, end, blockCount)
		}
		return page, verify(ctx, page)
	})
}

// ReadEntries returns the instructions executed in one or more consecutive blocks, which begin at
// first and end before next, at or before last. It waits for block first if that does not exist yet.
// first must be positive and at most last.
func (r *Reader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []Entry, next protocol.Sequence, err error) {
	page, err := r.fetchBlockPage(ctx, first, last, func(ctx context.Context, page *blockPage) error {
		return r.verifyAscendingPage(ctx, page, first)
	})
	if err != nil {
		return nil, 0, fmt.Errorf("read block %d: %w", first, err)
	}
	for index := range page.Blocks {
		block := &page.Blocks[index]
		if entries, err = AppendBlockEntries(entries, &block.FullBlock, block.Results); err != nil {
			return nil, 0, err
		}
	}
	return entries, first + protocol.Sequence(len(page.Blocks)), nil
}

// AppendBlockEntries appends the instructions that block executed to entries.
func AppendBlockEntries(entries []Entry, block *protocol.FullBlock, results protocol.BlockResults) ([]Entry, error) {
	requests, err := protocol.DecodeResults(block, results)
	for index := range requests {
		entries = appendEntries(entries, block.Block.Sequence, &requests[index])
	}
	return entries, err
}

// verifyAscendingPage checks that the result chain runs through the page to an agreed value. The chain
// covers each block hash, and decoding has checked the batches against the headers.
func (r *Reader) verifyAscendingPage(ctx context.Context, page *blockPage, first protocol.Sequence) error {
	sequence, chain := first-1, page.Blocks[0].Results.PreviousChain
	for index := range page.Blocks {
		block := &page.Blocks[index]
		if sequence++; block.Results.PreviousChain != chain {
			return fmt.Errorf("block %d does not continue the result chain", sequence)
		}
		chain = block.Results.Chain(block.Block.Hash)
	}
	expected, err := r.fetchAgreedHash(ctx, request{Kind: kindChain, Last: sequence})
	if err == nil && chain != expected {
		err = fmt.Errorf("result chain after block %d is %s, expected %s", sequence, chain, expected)
	}
	return err
}

// CollectAttestations returns f+1 valid signatures on the statement of entry, by ascending signer.
func (r *Reader) CollectAttestations(ctx context.Context, entry *Entry) ([]protocol.ReplicaSignature, error) {
	statement := entry.GetStatement(r.committee)
	query := request{Kind: kindAttestation, Last: entry.Sequence, Index: entry.Index}
	var signatures []protocol.ReplicaSignature
	err := gatherAnswers(ctx, r.ranking, r.agreementCount, func(ctx context.Context, replica protocol.MemberID) (protocol.ReplicaSignature, error) {
		signature := protocol.ReplicaSignature{Signer: replica}
		err := r.fetchFixed(ctx, replica, query, signature.Signature[:])
		if err == nil {
			err = r.committee.VerifySignatures(statement, []protocol.ReplicaSignature{signature}, 1)
		}
		return signature, err
	}, func(signature protocol.ReplicaSignature) int {
		signatures = append(signatures, signature)
		return r.agreementCount - len(signatures)
	})
	slices.SortFunc(signatures, func(a, b protocol.ReplicaSignature) int { return cmp.Compare(a.Signer, b.Signer) })
	return signatures, err
}
