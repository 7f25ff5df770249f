package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/testing/require"
)

func (l *loadedLedger) openAccounts(count int) {
	for range count {
		l.ledger.table.appendAccount(fmt.Append(nil, l.random.Uint64()), 0, 0)
	}
}

func TestOverlappingCapturesKeepTheirStateAndItsHashes(t *testing.T) {
	type openCapture struct {
		*execution.Capture
		expected chunkList
	}
	l := newExecutorLedger(balancesPerPage - 10)
	require.NoError(t, l.LoadGenesis())
	var captures []openCapture
	for round := range 30 {
		l.moveBalances(300, true)
		l.openAccounts(round % 3 / 2 * 2)
		newest := openCapture{l.Capture(), peekChunks(l.ledger)}
		for index, ref := range requireValue(newest.Hash(execution.HashOptions{SkipsUnchangedSegments: true}))[1:] {
			require.Equal(t, ref.Matches(newest.expected[index]), true)
		}
		if captures = append(captures, newest); len(captures) > 4 {
			index := l.random.IntN(len(captures))
			captures[index].Release()
			captures = slices.Delete(captures, index, index+1)
		}
		for _, capture := range captures {
			for index, expected := range capture.expected {
				require.Equal(t, bytes.Equal(requireValue(capture.AppendChunk(nil, 1+index)), expected), true)
			}
		}
	}
}

func TestChangedWordsIncludeEveryChangeAndFewOthers(t *testing.T) {
	l := newExecutorLedger(60_000)
	require.NoError(t, l.LoadGenesis())
	versions := map[uint64][]byte{}
	for range 100 {
		versions[l.ledger.table.sequence] = peekChunks(l.ledger)[getBalanceChunkIndex(0)]
		l.moveBalances(5*paymentsPerBlock, true)
		l.openAccounts(1)
	}
	captured, current := l.ledger.newSnapshot(), peekChunks(l.ledger)[getBalanceChunkIndex(0)]
	for sequence, version := range versions {
		words, changedCount := captured.ListChangedWords(getBalanceChunkIndex(0), sequence), 0
		for offset := range len(current) / balanceSize {
			if offset < len(version)/balanceSize && decodeBalance(version, offset) == decodeBalance(current, offset) {
				continue
			}
			if _, isListed := slices.BinarySearch(words, uint32(offset)); !isListed {
				t.Fatalf("balance %d changed after sequence %d and is not listed", offset, sequence)
			}
			changedCount++
		}
		if len(words) > changedCount*6/5 {
			t.Errorf("%d words are listed after sequence %d, expected at most 1.2 times the %d that changed", len(words), sequence, changedCount)
		}
	}
}

func TestIndexOfSeveralPartitionsFindsEveryAccount(t *testing.T) {
	l := newExecutorLedger(2*slotsPerPartition + 5)
	require.NoError(t, l.LoadGenesis())
	table := &l.ledger.table
	for expected := range table.accountCount {
		id := table.records.getRecord(expected).getID()
		if actual, exists := table.findAccount(id, table.index.hashID(id)); !exists || actual != expected {
			t.Fatalf("the lookup of account %d gives %d and %t", expected, actual, exists)
		}
	}
}

func TestRestoreReusesBalancePagesAndKeepsOpenSnapshots(t *testing.T) {
	const accountCount = 2*balancesPerPage + 100
	stale, current := newExecutorLedger(accountCount), newExecutorLedger(accountCount)
	require.NoError(t, stale.LoadGenesis())
	require.NoError(t, current.LoadGenesis())
	for _, l := range []*loadedLedger{stale, current} {
		l.moveBalances(5*paymentsPerBlock, true)
	}
	current.moveBalances(100_000, false)
	current.openAccounts(3)
	before, open, pages := peekChunks(stale.ledger), stale.ledger.newSnapshot(), stale.ledger.table.balances

	require.NoError(t, stale.ledger.Restore(peekChunks(current.ledger)))
	require.Equal(t, slices.EqualFunc(peekChunks(stale.ledger), peekChunks(current.ledger), bytes.Equal), true)
	restored := stale.ledger.table.balances
	require.Equal(t, [...]bool{restored[0] == pages[0], restored[1] == pages[1], restored[2] == pages[2]}, [...]bool{true, true, false})
	for index, expected := range before {
		require.Equal(t, bytes.Equal(open.AppendChunk(nil, index), expected), true)
	}

	installedSequence := current.ledger.table.sequence
	stale.ledger.table.sequence = installedSequence + 1
	stale.ledger.table.addBalance(7, 1)
	require.Equal(t, slices.Equal(stale.ledger.newSnapshot().ListChangedWords(getBalanceChunkIndex(0), installedSequence), []uint32{7}), true)
}
