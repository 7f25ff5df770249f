package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/execution"
	"mirova.example/viewsync/internal/protocol"
)

// Transport sends one query to an authenticated replica and returns its answer.
type Transport func(ctx context.Context, replicaID int, payload []byte) ([]byte, error)

// Reader reads history from replicas that may be faulty, stale or down. Its methods retry until their
// context ends. It is safe for concurrent use.
type Reader struct {
	cluster   *protocol.Cluster
	transport Transport
	ranking   *replicaRanking
	// agreementCount is the number of replicas that must back an answer.
	agreementCount int
}

// NewReader returns a reader that asks preferred first and accepts what f+1 replicas back.
func NewReader(cluster *protocol.Cluster, transport Transport, preferred protocol.ReplicaID) *Reader {
	reader := newSingleReader(cluster, transport, preferred)
	reader.agreementCount = cluster.WeakQuorum()
	for offset := 1; offset < cluster.Size(); offset++ {
		reader.ranking.others = append(reader.ranking.others, protocol.ReplicaID((int(preferred)+offset)%cluster.Size()))
	}
	return reader
}

func newSingleReader(cluster *protocol.Cluster, transport Transport, replica protocol.ReplicaID) *Reader {
	ranking := &replicaRanking{preferred: replica, demotedUntil: make(map[protocol.ReplicaID]time.Time)}
	return &Reader{cluster: cluster, transport: transport, ranking: ranking, agreementCount: 1}
}

// fetchAnswer returns the first answer to query that decode accepts.
func fetchAnswer[T any](ctx context.Context, r *Reader, query request, decode func(context.Context, []byte) (T, error)) (T, error) {
	var result T
	err := gatherAnswers(ctx, r.ranking, 1, func(ctx context.Context, replica protocol.ReplicaID) (decoded T, err error) {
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
	err := gatherAnswers(ctx, r.ranking, r.agreementCount, func(ctx context.Context, replica protocol.ReplicaID) (hash protocol.Hash, err error) {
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
func (r *Reader) fetchFixed(ctx context.Context, replica protocol.ReplicaID, query request, target []byte) error {
	answer, err := r.transport(ctx, int(replica), protocol.Encode(&query))
	if err == nil && len(answer) != len(target) {
		err = fmt.Errorf("answer has %d bytes, expected %d", len(answer), len(target))
	}
	copy(target, answer)
	return err
}

// ReadEntries returns the instructions executed in one or more consecutive blocks, which begin at
// first and end before next, at or before last. It waits for block first if that does not exist yet.
func (r *Reader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []Entry, next protocol.Sequence, err error) {
	page, err := fetchAnswer(ctx, r, request{Kind: kindBlocks, First: first, Last: last},
		func(ctx context.Context, answer []byte) (*blockPage, error) {
			page := &blockPage{}
			if err := protocol.Decode(answer, page); err != nil {
				return nil, err
			}
			return page, r.verifyBlockPage(ctx, page, first, last)
		})
	if err != nil {
		return nil, 0, fmt.Errorf("read block %d: %w", first, err)
	}
	for index := range page.Blocks {
		block := &page.Blocks[index]
		requests, err := execution.DecodeResults(&block.FullBlock, block.Results)
		if err != nil {
			return nil, 0, err
		}
		for index := range requests {
			entries = appendEntries(entries, block.Block.Sequence, &requests[index])
		}
	}
	return entries, first + protocol.Sequence(len(page.Blocks)), nil
}

// verifyBlockPage checks that the result chain runs through the page to an agreed value. The chain
// covers each block hash, and decoding has checked the batches against the headers.
func (r *Reader) verifyBlockPage(ctx context.Context, page *blockPage, first, last protocol.Sequence) error {
	if len(page.Blocks) == 0 {
		return errors.New("page holds no block")
	}
	sequence, chain := first-1, page.Blocks[0].Results.PreviousChain
	for index := range page.Blocks {
		block := &page.Blocks[index]
		if sequence++; block.Block.Sequence != sequence || sequence > last || block.Results.PreviousChain != chain {
			return fmt.Errorf("block %d of the page does not continue its hash chain at sequence %d", block.Block.Sequence, sequence)
		}
		chain = block.Results.Chain(block.Block.Hash)
	}
	return r.verifyChain(ctx, sequence, chain)
}

func (r *Reader) verifyChain(ctx context.Context, sequence protocol.Sequence, chain protocol.Hash) error {
	expected, err := r.fetchAgreedHash(ctx, request{Kind: kindChain, Last: sequence})
	if err == nil && chain != expected {
		err = fmt.Errorf("result chain after block %d is %s, expected %s", sequence, chain, expected)
	}
	return err
}

// ReadKeyHistory returns the newest page of what key executed in the blocks first to last. The key
// must have executed an instruction in block last.
func (r *Reader) ReadKeyHistory(ctx context.Context, key protocol.KeyID, first, last protocol.Sequence) (*KeyHistory, error) {
	query := request{Kind: kindKeyHistoryDigest, Key: key, First: first, Last: last}
	digest, err := r.fetchAgreedHash(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("read history from block %d: %w", last, err)
	}
	query.Kind = kindKeyHistory
	return fetchAnswer(ctx, r, query, func(_ context.Context, answer []byte) (*KeyHistory, error) {
		if sha256.Sum256(answer) != digest {
			return nil, fmt.Errorf("history from block %d does not have the agreed digest", last)
		}
		history := &KeyHistory{}
		return history, protocol.Decode(answer, history)
	})
}

// CollectAttestations returns f+1 valid signatures on the statement of entry, by ascending signer.
func (r *Reader) CollectAttestations(ctx context.Context, entry *Entry) ([]protocol.ReplicaSignature, error) {
	statement := entry.GetStatement(r.cluster)
	query := request{Kind: kindAttestation, Last: entry.Sequence, Index: entry.Index}
	var signatures []protocol.ReplicaSignature
	err := gatherAnswers(ctx, r.ranking, r.agreementCount, func(ctx context.Context, replica protocol.ReplicaID) (protocol.ReplicaSignature, error) {
		signature := protocol.ReplicaSignature{Signer: replica}
		err := r.fetchFixed(ctx, replica, query, signature.Signature[:])
		if err == nil {
			err = r.cluster.VerifySignatures(statement, []protocol.ReplicaSignature{signature}, 1)
		}
		return signature, err
	}, func(signature protocol.ReplicaSignature) int {
		signatures = append(signatures, signature)
		return r.agreementCount - len(signatures)
	})
	slices.SortFunc(signatures, func(a, b protocol.ReplicaSignature) int { return cmp.Compare(a.Signer, b.Signer) })
	return signatures, err
}
