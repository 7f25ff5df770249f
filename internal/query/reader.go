package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Transport sends one query to an authenticated replica and returns its answer.
type Transport func(ctx context.Context, replicaID int, payload []byte) ([]byte, error)

// Reader reads history from replicas that may be faulty, stale or down. Its methods retry until their
// context ends. It is safe for concurrent use.
type Reader struct {
	transport Transport
	// streamTransport may be nil.
	streamTransport StreamTransport
	ranking         *replicaRanking
	pages           pageBudget
	epochs          atomic.Pointer[protocol.Epochs]
	// minimumSequence is the highest argument of RaiseMinimumSequence.
	minimumSequence atomic.Uint64
	// confirmedSequence is the highest block of an agreed hash.
	confirmedSequence atomic.Uint64
	// links is nil unless the member is a participant.
	links *linkCache
}

// NewReader returns a reader that asks preferred first and accepts what f+1 voters of the latest epoch back.
// It learns of the epochs after genesis from the replicas' proofs. A participant passes its own number as preferred.
func NewReader(genesis *protocol.Committee, transport Transport, preferred protocol.MemberID) *Reader {
	reader := &Reader{transport: transport, ranking: &replicaRanking{preferred: preferred, demotedUntil: make(map[protocol.MemberID]time.Time)}}
	reader.ranking.distrustedUntil = make(map[protocol.MemberID]time.Time)
	reader.pages.sizes = make(map[protocol.MemberID]int)
	reader.epochs.Store(protocol.NewEpochs(genesis))
	if genesis.IsParticipant(preferred) {
		reader.links = &linkCache{}
		reader.ranking.queues = &queueMeter{samples: make(map[protocol.MemberID]responseSample)}
	}
	return reader
}

// GetEpochs returns the epochs that the reader has learned so far.
func (r *Reader) GetEpochs() *protocol.Epochs { return r.epochs.Load() }

// AdoptEpochs takes verified epochs from another source, unless the reader knows as many.
func (r *Reader) AdoptEpochs(epochs *protocol.Epochs) {
	for {
		if known := r.GetEpochs(); known.Latest().Epoch >= epochs.Latest().Epoch || r.epochs.CompareAndSwap(known, epochs) {
			return
		}
	}
}

// RaiseMinimumSequence makes QueryAgreedAnswer and QueryGovernance count only replicas that have executed the saved
// block sequence. f+1 correct replicas can be stale beside a working quorum, so only the block of an ordered request
// makes a later query reflect everything that was saved before that request.
func (r *Reader) RaiseMinimumSequence(sequence protocol.Sequence) {
	raiseSequence(&r.minimumSequence, sequence)
}

func raiseSequence(highest *atomic.Uint64, sequence protocol.Sequence) {
	for {
		if known := highest.Load(); known >= uint64(sequence) || highest.CompareAndSwap(known, uint64(sequence)) {
			return
		}
	}
}

// errNewEpoch ends an attempt whose committee is no longer the latest.
var errNewEpoch = errors.New("a later epoch has begun")

// retryAcrossEpochs calls attempt with the latest committee until that is still the latest afterwards.
func (r *Reader) retryAcrossEpochs(attempt func(*protocol.Committee) error) error {
	for {
		if err := attempt(r.GetEpochs().Latest()); !errors.Is(err, errNewEpoch) {
			return err
		}
	}
}

// sendQuery returns the unverified answer of replica.
func (r *Reader) sendQuery(ctx context.Context, committee *protocol.Committee, replica protocol.MemberID, query Request) ([]byte, error) {
	query.Epoch = committee.Epoch
	startTime := time.Now()
	data, err := r.transport(ctx, int(replica), protocol.Encode(&query))
	if err != nil {
		return nil, err
	}
	if query.isImmediate() && len(data) < minProgressSize {
		r.ranking.queues.recordResponse(committee, replica, time.Since(startTime))
	}
	var response Response
	if err := protocol.Decode(data, &response); err != nil || len(response.Proofs) == 0 {
		return response.Answer, err
	}
	for {
		known := r.GetEpochs()
		extended, err := known.VerifyAndAppend(response.Proofs...)
		switch {
		case err != nil:
			return nil, err
		case extended.Latest().Epoch == committee.Epoch:
			return nil, fmt.Errorf("the epoch proofs do not lead past epoch %d", committee.Epoch)
		case r.epochs.CompareAndSwap(known, extended):
			return nil, errNewEpoch
		}
	}
}

// getAgreementCount returns the number of replicas that must back an answer.
func (r *Reader) getAgreementCount(committee *protocol.Committee) int {
	if r.ranking.isExclusive {
		return 1
	}
	return committee.WeakQuorum()
}

// fetchAnswer returns the first answer to query that decode accepts.
func fetchAnswer[T any](ctx context.Context, r *Reader, query Request, decode func(context.Context, protocol.MemberID, []byte) (T, error)) (T, error) {
	return fetchAnswerExcept(ctx, r, query, nil, decode)
}

var errExcluded = errors.New("the replica has already sent a page that did not complete the read")

// fetchAnswerExcept is fetchAnswer that asks none of excluded.
func fetchAnswerExcept[T any](
	ctx context.Context, r *Reader, query Request, excluded []protocol.MemberID, decode func(context.Context, protocol.MemberID, []byte) (T, error),
) (result T, err error) {
	err = r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		return gatherAnswers(ctx, r.ranking, committee, 1, func(ctx context.Context, replica protocol.MemberID) (decoded T, err error) {
			if slices.Contains(excluded, replica) {
				return decoded, errExcluded
			}
			progress, startTime := getProgress(ctx), time.Now()
			progress.isPage.Store(query.Kind == KindBlocks || query.Kind == KindLinkedHistory || query.Kind == KindKeyHistory)
			answer, err := r.sendQuery(ctx, committee, replica, query)
			if err != nil {
				return decoded, err
			}
			progress.reportAnswer(len(answer), time.Since(startTime))
			return decode(ctx, replica, answer)
		}, func(decoded T) int {
			result = decoded
			return 0
		})
	})
	return result, err
}

// fetchAgreedAnswer returns an answer to query that as many replicas give as getCount requires.
func (r *Reader) fetchAgreedAnswer(ctx context.Context, query Request, getCount func(*protocol.Committee) int) ([]byte, error) {
	var agreed []byte
	err := r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		// Only digests are kept, because a forged answer may be large and the wait for the others long.
		digests := make(map[protocol.MemberID]protocol.Hash)
		return gatherRepeatedAnswers(ctx, r.ranking, committee, getCount(committee), func(ctx context.Context, replica protocol.MemberID) ([]byte, error) {
			return r.sendQuery(ctx, committee, replica, query)
		}, func(replica protocol.MemberID, answer []byte) (missingCount int, asksAgain bool) {
			digests[replica] = sha256.Sum256(answer)
			counts, highestCount := make(map[protocol.Hash]int), 0
			for _, digest := range digests {
				counts[digest]++
				highestCount = max(highestCount, counts[digest])
			}
			if highestCount == getCount(committee) {
				agreed = answer
			}
			// The state may have changed between two answers, and the replicas that have not answered may be down.
			return getCount(committee) - highestCount, len(counts) > 1 && (query.Kind == KindApplicationData || query.Kind == KindGovernance || query.Kind == KindParticipants)
		})
	})
	return agreed, err
}

func (r *Reader) fetchAgreedHash(ctx context.Context, query Request) (hash protocol.Hash, err error) {
	answer, err := r.fetchAgreedAnswer(ctx, query, r.getAgreementCount)
	if err == nil && query.Kind != KindKeyHistoryDigest {
		raiseSequence(&r.confirmedSequence, query.Last)
	}
	copy(hash[:], answer)
	return hash, err
}

// ReadResultChain returns the result chain after block sequence. It waits if that block does not exist yet.
func (r *Reader) ReadResultChain(ctx context.Context, sequence protocol.Sequence) (protocol.Hash, error) {
	return r.fetchAgreedHash(ctx, Request{Kind: KindChain, Last: sequence})
}

// ReadEpochs returns the epochs up to one of which a quorum of its voters knows no successor.
func (r *Reader) ReadEpochs(ctx context.Context) (*protocol.Epochs, error) {
	_, err := r.fetchAgreedAnswer(ctx, Request{Kind: KindEpochs}, (*protocol.Committee).Quorum)
	return r.GetEpochs(), err
}

func (r *Reader) fetchStateAnswer(ctx context.Context, query Request) (StateAnswer, error) {
	return fetchAnswer(ctx, r, query, func(_ context.Context, _ protocol.MemberID, answer []byte) (decoded StateAnswer, err error) {
		err = protocol.Decode(answer, &decoded)
		return decoded, err
	})
}

// fetchBlockPage returns a page from block start towards block end that verify accepts.
func (r *Reader) fetchBlockPage(ctx context.Context, start, end protocol.Sequence, verify func(context.Context, *BlockPage) error) (*BlockPage, error) {
	return fetchAnswer(ctx, r, Request{Kind: KindBlocks, First: start, Last: end}, func(ctx context.Context, replica protocol.MemberID, answer []byte) (*BlockPage, error) {
		page := &BlockPage{}
		if err := protocol.Decode(answer, page); err != nil {
			return nil, err
		}
		if blockCount := uint64(len(page.Blocks)); blockCount == 0 || blockCount-1 > uint64(max(start, end)-min(start, end)) {
			return nil, fmt.Errorf("page from block %d towards block %d holds %d blocks", start, end, blockCount)
		}
		size := page.estimateMemory(len(answer))
		if err := r.pages.reserveMemory(replica, size); err != nil {
			return nil, err
		}
		defer r.pages.releaseMemory(replica, size)
		return page, verify(ctx, page)
	})
}

// ReadEntries returns the instructions executed in one or more consecutive blocks, which begin at
// first and end before next, at or before last. It waits for block first if that does not exist yet.
// first must be positive and at most last. A participant gets only the instructions that concern it.
func (r *Reader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []Entry, next protocol.Sequence, err error) {
	if r.IsParticipant() {
		return r.readLinkedEntries(ctx, first, last)
	}
	blocks, err := r.ReadBlocks(ctx, first, last)
	if err == nil {
		entries, err = ListEntries(blocks)
	}
	if err != nil {
		return nil, 0, err
	}
	return entries, first + protocol.Sequence(len(blocks)), nil
}

// ReadBlocks is ReadEntries for the blocks themselves.
func (r *Reader) ReadBlocks(ctx context.Context, first, last protocol.Sequence) ([]protocol.ExecutedBlock, error) {
	page, err := r.fetchBlockPage(ctx, first, last, func(ctx context.Context, page *BlockPage) error {
		return r.verifyAscendingPage(ctx, page, first)
	})
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", first, err)
	}
	return page.Blocks, nil
}

// verifyAscendingPage checks that the result chain runs through the page to an agreed value. The chain
// covers each block hash, and decoding has checked the batches against the headers.
func (r *Reader) verifyAscendingPage(ctx context.Context, page *BlockPage, first protocol.Sequence) error {
	sequence, chain := first-1, page.Blocks[0].Results.PreviousChain
	for index := range page.Blocks {
		block := &page.Blocks[index]
		if sequence++; block.Results.PreviousChain != chain {
			return fmt.Errorf("block %d does not continue the result chain", sequence)
		}
		chain = block.Results.Chain(block.Block.Hash)
	}
	expected, err := r.ReadResultChain(ctx, sequence)
	if err == nil && chain != expected {
		err = fmt.Errorf("result chain after block %d is %s, expected %s", sequence, chain, expected)
	}
	return err
}

// CollectAttestations returns the signatures of f+1 voters of the latest epoch on entry. It takes only
// signatures that every Ed25519 library accepts.
func (r *Reader) CollectAttestations(ctx context.Context, entry *Entry) (*Attestation, error) {
	var attestation *Attestation
	query := Request{Kind: KindAttestation, Last: entry.Sequence, Index: entry.Index}
	err := r.retryAcrossEpochs(func(committee *protocol.Committee) error {
		attestation = &Attestation{Entry: *entry, Proofs: r.GetEpochs().ListProofs(0)[:committee.Epoch]}
		statement := entry.GetStatement(committee)
		return gatherAnswers(ctx, r.ranking, committee, committee.WeakQuorum(), func(ctx context.Context, replica protocol.MemberID) (protocol.ReplicaSignature, error) {
			signature := protocol.ReplicaSignature{Signer: replica}
			answer, err := r.sendQuery(ctx, committee, replica, query)
			if copy(signature.Signature[:], answer); err == nil {
				err = verifyStrictly(committee, statement, signature)
			}
			return signature, err
		}, func(signature protocol.ReplicaSignature) int {
			attestation.Signatures = append(attestation.Signatures, signature)
			return committee.WeakQuorum() - len(attestation.Signatures)
		})
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(attestation.Signatures, func(a, b protocol.ReplicaSignature) int { return cmp.Compare(a.Signer, b.Signer) })
	return attestation, nil
}
