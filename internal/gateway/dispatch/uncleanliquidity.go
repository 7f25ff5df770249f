package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

// maxConcurrentBlockReads bounds the reads of history by one UncleanLiquidityIndex.
const maxConcurrentBlockReads = 8

var errLiquidityEvicted = errors.New("the ledger no longer holds the positions of all of them")

// UncleanLiquidityConfig is the configuration of an UncleanLiquidityIndex.
type UncleanLiquidityConfig struct {
	Reader *query.Reader
	// NewOwnReader returns a reader of the member's own replica.
	NewOwnReader   func() query.ReplicaReader
	GenesisVersion protocol.Version
	// DeclaredIDs is the setting gateway.unclean_liquidity_ids. Unless it is nil, it contains every unclean ID.
	DeclaredIDs *[]string
}

// UncleanLiquidityIndex finds, by payment.CleanPaymentID, the fundings and defundings that other agents saved under
// an unclean ID before protocol version 5. The ledger holds only a hash of each exact ID, so the index reads the
// instructions from history, on demand. It is safe for concurrent use.
// See journal/bugs/w1104-unclean-funding-id-across-agents.md.
type UncleanLiquidityIndex struct {
	config           UncleanLiquidityConfig
	declaredCleanIDs map[string]bool
	// loadSlot lets one request at a time read history.
	loadSlot *semaphore.Weighted

	mutex sync.Mutex
	// isLoaded keeps the progress of a request that has timed out.
	isLoaded         map[payment.LiquidityPosition]bool
	recordsByCleanID map[string][]*outgoingindex.Record
	// isComplete means that recordsByCleanID has every unexpired transfer, and that no agent can save another.
	isComplete bool
}

// NewUncleanLiquidityIndex returns an index for all terms of one gateway.
func NewUncleanLiquidityIndex(config UncleanLiquidityConfig) *UncleanLiquidityIndex {
	declaredCleanIDs := map[string]bool{}
	if config.DeclaredIDs != nil {
		for _, declaredID := range *config.DeclaredIDs {
			declaredCleanIDs[payment.CleanPaymentID(declaredID)] = true
		}
	}
	return &UncleanLiquidityIndex{
		config:           config,
		declaredCleanIDs: declaredCleanIDs,
		loadSlot:         semaphore.NewWeighted(1),
		isLoaded:         map[payment.LiquidityPosition]bool{},
		recordsByCleanID: map[string][]*outgoingindex.Record{},
		isComplete:       config.GenesisVersion >= protocol.Version5,
	}
}

// mayContain reports whether another agent may hold an unclean spelling of cleanID.
func (x *UncleanLiquidityIndex) mayContain(cleanID string) bool {
	if x.config.DeclaredIDs != nil && !x.declaredCleanIDs[cleanID] {
		return false
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return !x.isComplete || len(x.recordsByCleanID[cleanID]) > 0
}

// findRecords returns the unexpired transfers of other agents that have an unclean spelling of cleanID. It fails if it
// has found none and cannot exclude one.
func (x *UncleanLiquidityIndex) findRecords(ctx context.Context, term *Term, cleanID string) ([]*outgoingindex.Record, error) {
	if !x.mayContain(cleanID) {
		return nil, nil
	}
	listing, isFinal, err := x.queryListing(ctx, term)
	if err != nil {
		return nil, err
	}
	if err := x.loadPositions(ctx, listing.Positions); err != nil {
		return nil, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if isFinal && !listing.HasEvicted {
		x.isComplete = true
	}
	var records []*outgoingindex.Record
	for _, record := range x.recordsByCleanID[cleanID] {
		position := payment.LiquidityPosition{Sequence: uint64(record.Sequence), Index: record.Index}
		if slices.Contains(listing.Positions, position) {
			records = append(records, record)
		}
	}
	if len(records) == 0 && listing.HasEvicted {
		return nil, errLiquidityEvicted
	}
	return records, nil
}

// queryListing lists the transfers of other agents from before protocol version 5. isFinal means that version 5 is
// active, so that the listing can only shrink.
func (x *UncleanLiquidityIndex) queryListing(ctx context.Context, term *Term) (listing payment.LiquidityListing, isFinal bool, _ error) {
	// The ordered read makes the query reflect every earlier transfer. Config.GetVersion may be stale.
	reads, err := term.Read(ctx, &Attempt{}, payment.AppendReadVersion(nil))
	if err != nil {
		return listing, false, err
	}
	readSequence := reads[0].Record.Sequence
	isFinal = decodeResult(reads[0].Record).Generation >= uint64(protocol.Version5)
	endSequence := protocol.Sequence(math.MaxInt64)
	if isFinal {
		endSequence, err = x.findVersion5Start(ctx)
		if err != nil {
			return listing, false, err
		}
	}
	listing, err = queryLiquidity(ctx, x.config.Reader, readSequence, endSequence)
	if isFinal || !errors.Is(err, payment.ErrMalformed) {
		return listing, isFinal, err
	}
	// Replicas of v0.4.0 have responded. The agent's own replica suffices, because a faulty agent can create money anyway.
	listing, err = queryLiquidity(ctx, x.config.NewOwnReader().Reader, readSequence, endSequence)
	if err != nil {
		return listing, false, fmt.Errorf("replicas of v0.4.0 cannot list them, so the member's own replica must run a later release: %w", err)
	}
	return listing, false, nil
}

func queryLiquidity(ctx context.Context, reader *query.Reader, minimumSequence, endSequence protocol.Sequence) (payment.LiquidityListing, error) {
	reader.RaiseMinimumSequence(minimumSequence)
	response, err := reader.QueryAgreedAnswer(ctx, payment.AppendQueryLiquidity(nil, uint64(endSequence)))
	if err != nil {
		return payment.LiquidityListing{}, err
	}
	return payment.DecodeLiquidityListing(response)
}

// findVersion5Start returns the first block of protocol version 5, which must be active.
func (x *UncleanLiquidityIndex) findVersion5Start(ctx context.Context) (protocol.Sequence, error) {
	epochs, err := x.config.Reader.ReadEpochs(ctx)
	if err != nil {
		return 0, err
	}
	first := epochs.GetCommittee(0)
	for first != nil && first.Version < protocol.Version5 {
		first = epochs.GetCommittee(first.Epoch + 1)
	}
	if first == nil {
		return 0, fmt.Errorf("the latest known epoch has protocol version %d, expected at least 5", epochs.Latest().Version)
	}
	return first.Base.Sequence + 1, nil
}

func (x *UncleanLiquidityIndex) loadPositions(ctx context.Context, positions []payment.LiquidityPosition) error {
	if err := x.loadSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer x.loadSlot.Release(1)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentBlockReads)
	for sequence, blockPositions := range x.groupUnloadedPositions(positions) {
		reads.Go(func() error {
			return recovery.Call(ctx, func() error { return x.loadBlock(ctx, sequence, blockPositions) })
		})
	}
	return reads.Wait()
}

func (x *UncleanLiquidityIndex) groupUnloadedPositions(positions []payment.LiquidityPosition) map[protocol.Sequence][]payment.LiquidityPosition {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	positionsByBlock := map[protocol.Sequence][]payment.LiquidityPosition{}
	for _, position := range positions {
		if !x.isLoaded[position] {
			sequence := protocol.Sequence(position.Sequence)
			positionsByBlock[sequence] = append(positionsByBlock[sequence], position)
		}
	}
	return positionsByBlock
}

// loadBlock indexes the instructions at positions, which are in block sequence.
func (x *UncleanLiquidityIndex) loadBlock(ctx context.Context, sequence protocol.Sequence, positions []payment.LiquidityPosition) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	entries, _, err := x.config.Reader.ReadEntries(ctx, sequence, sequence)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, position := range positions {
		record := &outgoingindex.Record{Sequence: sequence, Index: position.Index}
		if int(position.Index) < len(entries) {
			entry := &entries[position.Index]
			record.Time = int64(entry.Time)
			record.Instruction = slices.Clone(entry.Instruction)
			record.Result = slices.Clone(entry.Result)
		}
		transfer := DecodeTransfer(record)
		if !transfer.Purpose.IsLiquidity() {
			return fmt.Errorf("block %d has no funding or defunding at index %d", sequence, position.Index)
		}
		if cleanID := payment.CleanPaymentID(transfer.ID); cleanID != transfer.ID {
			x.recordsByCleanID[cleanID] = append(x.recordsByCleanID[cleanID], record)
		}
		x.isLoaded[position] = true
	}
	return nil
}
