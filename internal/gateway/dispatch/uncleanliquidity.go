package dispatch

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// maxConcurrentBlockReads bounds the reads of history by one UncleanLiquidityIndex.
const maxConcurrentBlockReads = 8

// UncleanLiquidityIndex finds, by payment.CleanPaymentID, the fundings and defundings that other agents saved under
// an unclean ID before protocol version 5. The ledger holds only a hash of each exact ID, so the index reads the
// instructions from history, on demand. It is safe for concurrent use.
// See journal/bugs/w1104-unclean-funding-id-across-agents.md.
type UncleanLiquidityIndex struct {
	reader *query.Reader
	// loadSlot lets one request at a time read history.
	loadSlot *semaphore.Weighted

	mutex sync.Mutex
	// isLoaded keeps the progress of a request that has timed out.
	isLoaded      map[payment.LiquidityPosition]bool
	rowsByCleanID map[string][]Row
	// hasAllDated and hasAllUndated mean that every held transfer of that kind has been loaded.
	hasAllDated, hasAllUndated bool
}

// NewUncleanLiquidityIndex returns an index for all terms of one gateway.
func NewUncleanLiquidityIndex(reader *query.Reader, genesisVersion protocol.Version) *UncleanLiquidityIndex {
	isEmpty := genesisVersion >= protocol.Version5
	return &UncleanLiquidityIndex{
		reader: reader, loadSlot: semaphore.NewWeighted(1), hasAllDated: isEmpty, hasAllUndated: isEmpty,
		isLoaded: map[payment.LiquidityPosition]bool{}, rowsByCleanID: map[string][]Row{},
	}
}

// findRows returns the indexed transfers with the clean ID of row. A dated row cannot repeat an undated transfer, and
// does not wait for those, whose blocks may be offline for ever.
func (x *UncleanLiquidityIndex) findRows(ctx context.Context, term *Term, row *Row) ([]Row, error) {
	needsUndated := row.date == 0
	if !x.isComplete(needsUndated) {
		if err := x.loadTransfers(ctx, term, needsUndated); err != nil {
			return nil, fmt.Errorf("read the IDs of other agents' fundings and defundings from before protocol version 5: %w", err)
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.rowsByCleanID[payment.CleanPaymentID(row.subjects[0].Text)]), nil
}

func (x *UncleanLiquidityIndex) isComplete(needsUndated bool) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.hasAllDated && (x.hasAllUndated || !needsUndated)
}

// loadTransfers does nothing before protocol version 5, whose replicas may lack the query.
func (x *UncleanLiquidityIndex) loadTransfers(ctx context.Context, term *Term, needsUndated bool) error {
	// Config.GetVersion may be stale.
	reads, err := term.Read(ctx, &Attempt{}, payment.AppendReadVersion(nil))
	if err != nil || decodeResult(reads[0].Record).Generation < uint64(protocol.Version5) {
		return err
	}
	x.reader.RaiseMinimumSequence(reads[0].Record.Sequence)
	positions, err := x.queryPositions(ctx)
	if err != nil {
		return err
	}
	if !needsUndated {
		positions = slices.DeleteFunc(positions, func(position payment.LiquidityPosition) bool { return position.Date == 0 })
	}
	if err := x.loadPositions(ctx, positions); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.hasAllDated = true
	x.hasAllUndated = x.hasAllUndated || needsUndated
	return nil
}

// queryPositions lists the held transfers from before protocol version 5, which must be active. That set only shrinks.
func (x *UncleanLiquidityIndex) queryPositions(ctx context.Context) ([]payment.LiquidityPosition, error) {
	epochs, err := x.reader.ReadEpochs(ctx)
	if err != nil {
		return nil, err
	}
	first := epochs.GetCommittee(0)
	for first != nil && first.Version < protocol.Version5 {
		first = epochs.GetCommittee(first.Epoch + 1)
	}
	if first == nil {
		return nil, fmt.Errorf("the latest known epoch has protocol version %d, expected at least 5", epochs.Latest().Version)
	}
	endSequence := first.Base.Sequence + 1
	response, err := x.reader.QueryAgreedAnswer(ctx, payment.AppendQueryLiquidity(nil, uint64(endSequence)))
	if err != nil {
		return nil, err
	}
	return payment.DecodeLiquidityPositions(response)
}

func (x *UncleanLiquidityIndex) loadPositions(ctx context.Context, positions []payment.LiquidityPosition) error {
	// The holder of loadSlot may be waiting for a block that this request does not need.
	if len(x.groupUnloadedPositions(positions)) == 0 {
		return nil
	}
	if err := x.loadSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer x.loadSlot.Release(1)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentBlockReads)
	for sequence, blockPositions := range x.groupUnloadedPositions(positions) {
		reads.Go(func() error { return x.loadBlock(ctx, sequence, blockPositions) })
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
	entries, _, err := x.reader.ReadEntries(ctx, sequence, sequence)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, position := range positions {
		var row Row
		if int(position.Index) < len(entries) {
			row = NewRow(slices.Clone(entries[position.Index].Instruction))
		}
		if !row.isLiquidity || row.kind != payment.KindTransfer {
			return fmt.Errorf("block %d has no funding or defunding at index %d", sequence, position.Index)
		}
		savedID := row.subjects[0].Text
		if cleanID := payment.CleanPaymentID(savedID); cleanID != savedID {
			x.rowsByCleanID[cleanID] = append(x.rowsByCleanID[cleanID], row)
		}
		x.isLoaded[position] = true
	}
	return nil
}
