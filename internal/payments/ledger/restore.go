package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

var errTotalOverflow = errors.New("the sum of all balances exceeds 9223372036854775807 minor units")

// Restore implements application.Application. It reads only the pages that differ
// from memory, and keeps the index if source only adds accounts.
func (ledger *Ledger) Restore(source application.Source) error {
	accountCount, openedCounts, err := readHeader(source, ledger.config.MemberCount)
	if err != nil {
		return fmt.Errorf("ledger header: %w", err)
	}
	restored := allocateTable(accountCount, len(ledger.table.records))
	err = runTasks(len(restored.balances), func(page int) error { return ledger.restorePages(&restored, source, page, len(openedCounts)) })
	if err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	if err := validateBalances(restored.balances); err != nil {
		return fmt.Errorf("ledger: %w", err)
	}

	restored.index = ledger.table.index
	if !hasRecordPrefix(restored.records, ledger.table.records) {
		restored.index = newIndex(restored.index.seed)
	}
	var restoredState *state
	if err = restored.index.extend(restored.records, accountCount); err == nil && source.ChunkCount() > countChunks(accountCount) {
		restoredState, err = readState(source, &restored, len(openedCounts))
	}
	// Locking earlier would deadlock with a source that reads from a snapshot.
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if err != nil {
		ledger.table = newTable() // The old index may hold accounts of the failed snapshot.
		return fmt.Errorf("ledger: %w", err)
	}
	ledger.table, ledger.openedCounts, ledger.state = restored, openedCounts, restoredState
	ledger.markBaseline()
	return nil
}

func readState(source application.Source, restored *table, memberCount int) (_ *state, err error) {
	var encoded []byte
	for chunkIndex := countChunks(restored.accountCount); chunkIndex < source.ChunkCount(); chunkIndex++ {
		if encoded, err = source.AppendChunk(encoded, chunkIndex); err != nil {
			return nil, err
		}
	}
	return decodeState(encoded, restored, memberCount)
}

// readHeader accepts more than the memberCount of genesis in stateFormat.
func readHeader(source application.Source, memberCount int) (accountCount int, openedCounts []uint32, err error) {
	if source.ChunkCount() == 0 {
		return 0, nil, errors.New("the snapshot has no chunks")
	}
	header, err := source.AppendChunk(nil, 0)
	if err != nil {
		return 0, nil, err
	}
	if len(header) < headerFixedSize || !slices.Contains([]uint32{tableFormat, stateFormat}, binary.LittleEndian.Uint32(header)) {
		return 0, nil, fmt.Errorf("format version is not %d or %d", tableFormat, stateFormat)
	}
	hasState := header[0] == stateFormat
	if extraSize := len(header) - headerFixedSize - 4*memberCount; extraSize < 0 || extraSize%4 != 0 || extraSize > 0 && !hasState {
		return 0, nil, fmt.Errorf("lists %d members, expected %d", (len(header)-headerFixedSize)/4, memberCount)
	}
	accountCount = int(binary.LittleEndian.Uint32(header[4:]))
	if stateChunkCount := source.ChunkCount() - countChunks(accountCount); accountCount > maxAccountCount || stateChunkCount < 0 || hasState != (stateChunkCount > 0) {
		return 0, nil, fmt.Errorf("%d accounts do not match %d chunks", accountCount, source.ChunkCount())
	}
	for count := range slices.Chunk(header[headerFixedSize:], 4) {
		openedCounts = append(openedCounts, binary.LittleEndian.Uint32(count))
	}
	return accountCount, openedCounts, nil
}

// allocateTable returns a table without an index, whose pages are uninitialized and contiguous, which huge
// pages require. The first sharedPageCount record pages are nil, since they are usually in memory already.
func allocateTable(accountCount, sharedPageCount int) table {
	allocated := table{accountCount: accountCount, records: make(recordPages, min(sharedPageCount, countPages(accountCount, recordsPerPage)))}
	records := memory.AllocateTable[byte](max(0, accountCount-sharedPageCount*recordsPerPage) * recordSize)
	allocated.records = slices.AppendSeq(allocated.records, slices.Chunk(records, recordsPerPage*recordSize))
	generations := slices.Collect(slices.Chunk(memory.AllocateTable[byte](accountCount), balancesPerPage))
	for data := range slices.Chunk(memory.AllocateTable[byte](accountCount*balanceSize), balancesPerPage*balanceSize) {
		allocated.balances = append(allocated.balances, &balancePage{data: data, history: changeHistory{generations: generations[len(allocated.balances)]}})
	}
	return allocated
}

// restorePages fills in one balance page of restored and its record pages.
func (ledger *Ledger) restorePages(restored *table, source application.Source, balancePageIndex, memberCount int) error {
	first := balancePageIndex * recordPagesPerBalance
	for page := first; page < min(first+recordPagesPerBalance, len(restored.records)); page++ {
		if err := ledger.restoreRecordPage(restored, source, page, memberCount); err != nil {
			return fmt.Errorf("record page %d: %w", page, err)
		}
	}
	if err := ledger.restoreBalancePage(restored.balances[balancePageIndex], source, balancePageIndex); err != nil {
		return fmt.Errorf("balance page %d: %w", balancePageIndex, err)
	}
	return nil
}

func (ledger *Ledger) restoreRecordPage(restored *table, source application.Source, page, memberCount int) error {
	chunkIndex, current := getRecordChunkIndex(page), ledger.table.records
	size := countPageAccounts(restored.accountCount, recordsPerPage, page) * recordSize
	if source.IsChunkUnchanged(chunkIndex) && isRecordPageUnchanged(current, page, ledger.baselineAccountCount) && len(current[page]) == size {
		restored.records[page] = current[page]
		return nil
	}
	chunk, err := readSizedChunk(restored.records[page], source, chunkIndex, size)
	if err != nil {
		return err
	}
	if page < len(current) && bytes.Equal(chunk, current[page]) {
		restored.records[page] = current[page]
		return nil
	}
	for data := range slices.Chunk(chunk, recordSize) {
		if r := (*record)(data); r[0] == 0 || r[0] > payment.MaxAccountIDSize || r.getOwner() >= memberCount {
			return fmt.Errorf("invalid record with ID length %d and owner %d", r[0], r.getOwner())
		}
	}
	restored.records[page] = chunk
	return nil
}

// restoreBalancePage copies even an unchanged page. Sharing it would keep all old pages in memory.
func (ledger *Ledger) restoreBalancePage(restored *balancePage, source application.Source, page int) (err error) {
	clear(restored.history.generations)
	chunkIndex, current, size := getBalanceChunkIndex(page), ledger.table.balances, len(restored.data)
	if source.IsChunkUnchanged(chunkIndex) && page < len(current) && current[page].modified.isEmpty() && len(current[page].data) == size {
		copy(restored.data, current[page].data)
		return nil
	}
	restored.data, err = readSizedChunk(restored.data, source, chunkIndex, size)
	return err
}

// readSizedChunk reuses the capacity of buffer.
func readSizedChunk(buffer []byte, source application.Source, chunkIndex, size int) ([]byte, error) {
	chunk, err := source.AppendChunk(buffer[:0], chunkIndex)
	if err == nil && len(chunk) != size {
		return nil, fmt.Errorf("chunk has %d bytes, expected %d", len(chunk), size)
	}
	return chunk, err
}

func validateBalances(pages []*balancePage) error {
	totals := make([]byte, len(pages)*balanceSize)
	err := runTasks(len(pages), func(page int) error {
		total, err := sumBalances(pages[page].data)
		encodeBalance(totals, page, total)
		return err
	})
	if err == nil {
		_, err = sumBalances(totals)
	}
	return err
}

func sumBalances(data []byte) (total int64, err error) {
	for offset := range len(data) / balanceSize {
		balance := decodeBalance(data, offset)
		if balance < 0 {
			return 0, errors.New("a balance is negative")
		}
		if total += balance; total < 0 {
			return 0, errTotalOverflow
		}
	}
	return total, nil
}

func hasRecordPrefix(records, prefix recordPages) bool {
	if len(prefix) > len(records) {
		return false
	}
	for page := range prefix {
		if !bytes.HasPrefix(records[page], prefix[page]) {
			return false
		}
	}
	return true
}
