package statement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// H3823. The clock of synctest keeps a check from timing out on a loaded machine.
func TestScatteredReturnsShareTheReadsOfTheirOriginals(t *testing.T) {
	synctest.Test(t, testScatteredReturns)
}

func testScatteredReturns(t *testing.T) {
	const blockCount, blockSize, returnsPerBlock = 20, 500, 10
	h := newHistory(t)
	firstSequence := uint64(h.GetLastSequence()) + 1
	h.appendNumberedTransfers(blockCount, blockSize)
	costBefore := h.measureStatementCosts(func(string) {})

	// Consecutive returns name different blocks, and mostly different frames.
	var returns []payment.Transfer
	var expected []string
	for number := range blockCount * returnsPerBlock {
		block, index := number*7%blockCount, number/blockCount
		returned, warning := newTransfer(fmt.Sprintf("r%d", number), 1, 0, 2), ""
		returned.Purpose = payment.PurposeReturn
		returned.Original = payment.Original{Sequence: firstSequence + uint64(block), Index: uint32(index), ID: fmt.Sprintf("p%d-%d", block, index), Amount: 3}
		switch index {
		case 1:
			returned.Original.Index, warning = blockSize, api.ReturnUnknownOriginal
		case 2:
			returned.Original.ID, warning = "other", api.ReturnUnknownOriginal
		case 3:
			returned.Amount, warning = 3, api.ReturnExceedsOriginal
		}
		returns, expected = append(returns, returned), append(expected, "return,"+warning)
	}
	h.appendTransfers(1, returns...)
	cost := h.measureStatementCosts(func(text string) {
		rows := slices.DeleteFunc(strings.Split(selectColumns(t, text, "purpose", "return_warning"), "\n"), func(row string) bool { return !strings.HasPrefix(row, "return,") })
		require.Equal(t, strings.Join(rows, " "), strings.Join(expected, " "))
	})
	// The statement, the scan for earlier returns and the originals each read the payments once. A query for one block reads two.
	t.Logf("without returns: %+v, with returns: %+v", costBefore, cost)
	if cost.indexSize > 5*costBefore.indexSize || cost.blockCount > 5*costBefore.blockCount {
		t.Errorf("a statement with %d returns costs %+v, expected at most 5 times %+v", len(returns), cost, costBefore)
	}
}

// Each return of a page names another frame, as it does among many millions of payments.
func TestOriginalInAFrameOfItsOwnCostsASmallRead(t *testing.T) {
	const blockCount, blockSize, maxReadSize = 4, 4000, 32 << 10
	h := newHistory(t)
	firstSequence := uint64(h.GetLastSequence()) + 1
	h.appendNumberedTransfers(blockCount, blockSize)
	source := h.newSource(0)
	source.Index = h.indexers[0].index
	originals := source.newOriginalReader()
	cost := h.measureCost(func() {
		for block := range uint64(blockCount) {
			original, err := originals.readOriginal(t.Context(), payment.Position{Sequence: firstSequence + block, Index: 7})
			require.NoError(t, err)
			require.Equal(t, original.id, fmt.Sprintf("p%d-7", block))
		}
	})
	require.Equal(t, cost.blockCount < blockCount, true)
	knownbug.ExpectFailure(t, "H3823", func(t testing.TB) {
		if readSize := cost.indexSize / blockCount; readSize > maxReadSize {
			t.Errorf("an original costs a read of %d bytes, expected at most %d", readSize, maxReadSize)
		}
	})
}

// appendNumberedTransfers gives the payment at index of the block with offset block the ID "pBLOCK-INDEX".
func (h *history) appendNumberedTransfers(blockCount, blockSize int) {
	for block := range blockCount {
		transfers := make([]payment.Transfer, blockSize)
		for index := range transfers {
			transfers[index] = newTransfer(fmt.Sprintf("p%d-%d", block, index), 0, 1, 2)
		}
		h.appendTransfers(0, transfers...)
	}
}

// measureStatementCosts returns the indexSize of member 0's statement with an index, and its blockCount without one.
func (h *history) measureStatementCosts(checkStatement func(text string)) readCost {
	measureIndex := func(index Index) readCost {
		var output strings.Builder
		source := h.newSource(0)
		source.Index = index
		cost := h.measureCost(func() {
			require.NoError(h.t, source.WriteStatement(h.t.Context(), &output, h.newRequest(0, firstDate, FormatCSV), h.readHead(0)))
		})
		checkStatement(output.String())
		return cost
	}
	return readCost{indexSize: measureIndex(h.indexers[0].index).indexSize, blockCount: measureIndex(NewEmptyIndex(0)).blockCount}
}
