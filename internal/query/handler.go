package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/protocol"
)

// Budgets of the other members' queries, which keep them from slowing ordering. A query costs the
// bytes that it reads plus queryCost. The replica's own member has no budget.
const (
	memberBytesPerSecond = 32 << 20
	memberBurstBytes     = 32 << 20
	queryCost            = 32 << 10
	maxConcurrentQueries = 2
)

var errCatchingUp = errors.New("the replica is catching up")

// HandlerConfig is what a Handler needs of its replica.
type HandlerConfig struct {
	Identity *protocol.Identity
	Source   Source
	// GetLastExecuted returns the last executed sequence, and whether the replica has caught up.
	GetLastExecuted func() (sequence protocol.Sequence, hasCaughtUp bool)
	// ListState iterates over the application's state. It is nil if the application cannot.
	ListState iter.Seq[[]byte]
}

// Handler answers the queries of authenticated clients. It is safe for concurrent use.
type Handler struct {
	config   HandlerConfig
	budgets  []*rate.Limiter
	workers  *semaphore.Weighted
	listings listingTable
}

// NewHandler returns the handler of one replica.
func NewHandler(config HandlerConfig) *Handler {
	handler := &Handler{config: config, workers: semaphore.NewWeighted(maxConcurrentQueries)}
	for range config.Identity.Committee.MemberCount() {
		handler.budgets = append(handler.budgets, rate.NewLimiter(memberBytesPerSecond, memberBurstBytes))
	}
	return handler
}

// HandleQuery answers a query from the holder of key. It blocks while the member's budget is used up.
func (h *Handler) HandleQuery(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
	var query request
	if err := protocol.Decode(payload, &query); err != nil {
		return nil, err
	}
	scan := &scanner{source: h.config.Source}
	member := h.config.Identity.Committee.ClientKeys[key].Member
	if member == h.config.Identity.Self {
		return h.answerQuery(scan, &query)
	}
	if query.Kind == kindState {
		return nil, fmt.Errorf("replica %d lists its state only for its own member", h.config.Identity.Self)
	}
	if err := h.budgets[member].WaitN(ctx, queryCost); err != nil {
		return nil, err
	}
	if err := h.workers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.workers.Release(1)
	answer, err := h.answerQuery(scan, &query)
	// The debt delays the member's next query, even on another connection.
	h.budgets[member].ReserveN(time.Now(), min(scan.bytesRead, memberBurstBytes))
	return answer, err
}

func (h *Handler) answerQuery(scan *scanner, query *request) ([]byte, error) {
	switch query.Kind {
	case kindBlocks:
		return encodeAnswer(scan.readBlockPage(query.First, query.Last))
	case kindChain:
		chain, err := scan.readChain(query.Last)
		return chain[:], err
	case kindKeyHistory:
		return encodeAnswer(scan.readKeyHistory(query.Key, query.First, query.Last))
	case kindKeyHistoryDigest:
		answer, err := encodeAnswer(scan.readKeyHistory(query.Key, query.First, query.Last))
		digest := sha256.Sum256(answer)
		return digest[:], err
	case kindAttestation:
		entry, err := scan.readEntry(query.Last, query.Index)
		if err != nil {
			return nil, err
		}
		signature := h.config.Identity.Signer.Sign(entry.GetStatement(h.config.Identity.Committee))
		return signature[:], nil
	case kindLastExecuted:
		sequence, hasCaughtUp := h.config.GetLastExecuted()
		if !hasCaughtUp {
			return nil, errCatchingUp
		}
		return protocol.Encode(&sequenceAnswer{sequence}), nil
	case kindState:
		if h.config.ListState == nil {
			return nil, errors.New("the application cannot list its state")
		}
		return h.listings.readPage(h.config.ListState, query.Listing, query.Index)
	}
	return nil, fmt.Errorf("query kind %d is unknown", query.Kind)
}

func encodeAnswer(answer protocol.Codable, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return protocol.Encode(answer), nil
}
