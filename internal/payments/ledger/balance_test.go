package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// The writes of each seed fill all generations several times, so views stay open across merges.
func TestViewsKeepTheirBalancesAcrossMergedGenerations(t *testing.T) {
	type openView struct {
		*balanceView
		expected []byte
	}
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		var page balancePage
		var current []byte
		var views []openView
		for sequence := range uint64(600) {
			page.appendBalance(0, sequence)
			current = append(current, make([]byte, balanceSize)...)
			for range pickRandom(random, 0, 3, 700) {
				offset := random.IntN(1 + random.IntN(page.balanceCount))
				page.addBalance(uint16(offset), 1, sequence)
				encodeBalance(current, offset, decodeBalance(current, offset)+1)
			}
			if random.IntN(1+int(seed*seed)) == 0 {
				views = append(views, openView{page.openView(), bytes.Clone(current)})
			}
			if len(views) > 0 && random.IntN(4+int(seed*seed)) < len(views) {
				index := random.IntN(len(views))
				views[index].close()
				views = slices.Delete(views, index, index+1)
			}
			for _, view := range views {
				if !bytes.Equal(view.appendBalances(nil), view.expected) {
					t.Fatalf("seed %d: a view has changed in block %d", seed, sequence)
				}
			}
		}
	}
}

func TestUndoLogOfALastingViewIsBounded(t *testing.T) {
	const balanceCount = 1000
	var page balancePage
	for range balanceCount {
		page.appendBalance(0, 0)
	}
	lasting := page.openView()
	for sequence := range uint64(200) {
		if sequence%50 == 0 {
			page.openView().close()
		}
		for offset := range uint16(balanceCount) {
			page.addBalance(offset, 1, sequence)
		}
		const maxEntryCount = 2 * (balanceCount + generationSize)
		require.Equal(t, len(lasting.undoLog.blocks) <= maxEntryCount/entriesPerUndoBlock+1, true)
	}
}
