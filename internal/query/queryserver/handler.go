// Package queryserver answers the queries of package query on a replica.
package queryserver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// governanceQueryCost is high because execution waits for such a query.
const governanceQueryCost = 256 << 10

var (
	errCatchingUp = errors.New("the replica is catching up")
	errNoQuorum   = errors.New("the replica has no quorum, so it cannot confirm that it has the latest block")
)

// HandlerConfig is what a Handler needs of its replica.
type HandlerConfig struct {
	Identity *protocol.Identity
	// GetEpochs returns the epochs that the replica knows. If it is nil, that of Identity is the only one.
	GetEpochs func() *protocol.Epochs
	// Source may return query.ErrNeedsArchive. ArchiveSource then has the block, and everything that Source has.
	Source, ArchiveSource Source
	// GetLastExecuted returns the last executed sequence, and whether the replica has caught up.
	GetLastExecuted func() (sequence protocol.Sequence, hasCaughtUp bool)
	// IsVoting, if it is not nil, reports whether the replica takes part in quorums.
	IsVoting func() bool
	// HasDiverged, if it is not nil, reports whether Source is known to hold wrong results.
	HasDiverged func() bool
	// HasQuorum returns query.QuorumClaim.HasQuorum. If it is nil, that query fails.
	HasQuorum func() bool
	// ListState iterates over the application's state. It is nil if the application cannot.
	ListState iter.Seq[[]byte]
	// QueryApplication returns the application's answer to the holder of key.
	QueryApplication func(key protocol.KeyID, payload []byte) query.StateAnswer
	// QueryGovernance returns the answer to a governance.Query of member.
	QueryGovernance func(member protocol.MemberID, payload []byte) ([]byte, error)
	// GetParticipants and GetLastLinkedSequence are those of execution.Executor, and AppendLinks is that of
	// application.ParticipantHost. AppendLinks is nil if the application takes no participants.
	GetParticipants       func() *protocol.Participants
	GetLastLinkedSequence func(member protocol.MemberID) (last, executed protocol.Sequence, err error)
	AppendLinks           func(links []application.Link, result []byte, sequence uint64) []application.Link
}

// Handler answers the queries of authenticated clients. It is safe for concurrent use.
type Handler struct {
	config               HandlerConfig
	logPool, archivePool *workerPool
	listings             listingTable
	// sortedBlocks is nil without HandlerConfig.AppendLinks.
	sortedBlocks *sortedBlockCache
	progress     progressCache
}

// NewHandler returns the handler of one replica.
func NewHandler(config HandlerConfig) *Handler {
	if config.GetEpochs == nil {
		config.GetEpochs = func() *protocol.Epochs { return protocol.NewEpochs(config.Identity.Committee) }
	}
	h := &Handler{config: config, logPool: newWorkerPool(config.Source, logWorkerCount), archivePool: newWorkerPool(config.ArchiveSource, archiveWorkerCount)}
	if config.AppendLinks != nil {
		h.sortedBlocks = newSortedBlockCache(&config)
	}
	return h
}

// HandleQuery answers a query from the holder of key. It blocks while the member's budget is used up.
func (h *Handler) HandleQuery(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
	return h.handleInPool(ctx, h.logPool, key, payload)
}

// HandleArchiveQuery answers a query for which HandleQuery has returned query.ErrNeedsArchive, with workers and
// budgets of its own.
func (h *Handler) HandleArchiveQuery(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
	return h.handleInPool(ctx, h.archivePool, key, payload)
}

func (h *Handler) handleInPool(ctx context.Context, pool *workerPool, key protocol.KeyID, payload []byte) ([]byte, error) {
	var request query.Request
	if err := protocol.Decode(payload, &request); err != nil {
		return nil, err
	}
	member, scan := h.config.GetEpochs().Latest().GetKeyOwner(key), &scanner{source: pool.source, sortedBlocks: h.sortedBlocks}
	if member == h.config.Identity.Self {
		return h.encodeResponse(ctx, scan, key, &request)
	}
	if request.Kind == query.KindState {
		return nil, fmt.Errorf("replica %d lists its state only for its own member", h.config.Identity.Self)
	}
	return pool.getShare(member, key.IsParticipant()).runQuery(ctx, scan, func() ([]byte, error) { return h.encodeResponse(ctx, scan, key, &request) })
}

func (h *Handler) encodeResponse(ctx context.Context, scan *scanner, key protocol.KeyID, request *query.Request) ([]byte, error) {
	epochs := h.config.GetEpochs()
	if proofs := epochs.ListProofs(request.Epoch); len(proofs) > 0 {
		response := protocol.Encode(&query.Response{Proofs: proofs[:min(len(proofs), query.MaxResponseProofs)]})
		scan.bytesRead += len(response)
		return response, nil
	}
	if request.Epoch > epochs.Latest().Epoch {
		return nil, h.explainLag()
	}
	if key.IsParticipant() {
		scan.progress = h.progress.getProgress(&h.config, getRequiredSequence(request))
	}
	if h.hasDiverged(scan) {
		return nil, errors.New("the replica's execution has diverged")
	}
	answerQuery := h.answerQuery
	if key.IsParticipant() {
		answerQuery = h.answerParticipant
	}
	answer, err := answerQuery(ctx, scan, epochs.Latest(), key, request)
	return scan.encodeAnswer(&query.Response{Answer: answer}, err)
}

func (h *Handler) answerQuery(ctx context.Context, scan *scanner, committee *protocol.Committee, key protocol.KeyID, request *query.Request) ([]byte, error) {
	switch request.Kind {
	case query.KindBlocks:
		return scan.encodeAnswer(scan.readBlockPage(ctx, request))
	case query.KindChain:
		chain, err := scan.readChain(ctx, request.Last)
		return chain[:], err
	case query.KindKeyHistory:
		return scan.encodeAnswer(scan.readKeyHistory(ctx, committee, request))
	case query.KindKeyHistoryDigest:
		answer, err := scan.encodeAnswer(scan.readKeyHistory(ctx, committee, request))
		digest := sha256.Sum256(answer)
		return digest[:], err
	case query.KindAttestation:
		entry, err := scan.readEntry(ctx, request.Last, request.Index)
		if err != nil {
			return nil, err
		}
		signature := h.config.Identity.Signer.Sign(entry.GetStatement(committee))
		return signature[:], nil
	case query.KindLastExecuted:
		return scan.encodeAnswer(h.readLastExecuted())
	case query.KindApplication, query.KindApplicationData:
		return scan.encodeAnswer(h.readState(scan, committee, key, request))
	case query.KindState:
		if h.config.ListState == nil {
			return nil, errors.New("the application cannot list its state")
		}
		return h.listings.readPage(h.config.ListState, request.Listing, request.Index)
	case query.KindGovernance:
		if !h.hasExecuted(scan, committee, request.First) {
			return nil, h.explainLag()
		}
		answer, err := h.config.QueryGovernance(committee.ClientKeys[key].Member, request.Payload)
		scan.bytesRead += len(answer) + governanceQueryCost
		return answer, err
	case query.KindParticipants:
		return scan.encodeAnswer(h.readParticipants(scan, committee, key, request))
	case query.KindEpochs:
		return nil, nil
	case query.KindQuorum:
		if h.config.HasQuorum != nil {
			return protocol.Encode(&query.QuorumClaim{HasQuorum: h.config.HasQuorum()}), nil
		}
	}
	return nil, fmt.Errorf("query kind %d is unknown", request.Kind)
}

// explainLag returns why the replica cannot answer for the latest block.
func (h *Handler) explainLag() error {
	if h.config.HasQuorum != nil && !h.config.HasQuorum() {
		return errNoQuorum
	}
	return errCatchingUp
}

func (h *Handler) readLastExecuted() (*query.StateAnswer, error) {
	sequence, hasCaughtUp := h.config.GetLastExecuted()
	if !hasCaughtUp {
		return nil, h.explainLag()
	}
	return &query.StateAnswer{Sequence: sequence, IsError: h.config.IsVoting != nil && !h.config.IsVoting()}, nil
}

// hasExecuted reports whether the state includes block first, and the block that put the keys of committee in force.
func (h *Handler) hasExecuted(scan *scanner, committee *protocol.Committee, first protocol.Sequence) bool {
	sequence, hasCaughtUp := h.getLastExecuted(scan)
	return hasCaughtUp && sequence >= max(first, committee.Base.Sequence)
}

func (h *Handler) readState(scan *scanner, committee *protocol.Committee, key protocol.KeyID, request *query.Request) (*query.StateAnswer, error) {
	if !h.hasExecuted(scan, committee, request.First) {
		return nil, h.explainLag()
	}
	answer := h.config.QueryApplication(key, request.Payload)
	if scan.bytesRead += len(answer.Data); request.Kind == query.KindApplicationData {
		answer.Sequence = 0
	}
	return &answer, nil
}

// encodeAnswer allocates for the bytes that s has read, which are about those of a page.
func (s *scanner) encodeAnswer(answer protocol.Codable, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return protocol.Append(make([]byte, 0, min(s.bytesRead+s.bytesRead/8, 2*query.MaxPageBytes)), answer), nil
}
