package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

var errTotalOverflow = errors.New("the sum of all balances exceeds 9223372036854775807 minor units")

// chunkBuffers is a pool of *[]byte.
var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Restore implements application.Application. It reads only the pages that differ
// from memory, and keeps the index if source only adds accounts.
func (ledger *Ledger) Restore(source application.Source) error {
	accountCount, openedCounts, err := readHeader(source, ledger.config.MemberCount)
	if err != nil {
		return fmt.Errorf("ledger header: %w", err)
	}
	restored := allocateTable(accountCount, len(ledger.table.records))
	totals := make([]byte, len(restored.balances)*balanceSize)
	err = runTasks(len(restored.balances), func(page int) error {
		total, err := ledger.restorePages(&restored, source, page, len(openedCounts))
		encodeBalance(totals, page, total)
		return err
	})
	if err == nil {
		_, err = sumBalances(totals)
	}
	if err != nil {
		return fmt.Errorf("ledger: %w", err)
	}

	restored.index = ledger.table.index
	restored.keyIndexer = ledger.table.keyIndexer
	if !hasRecordPrefix(restored.records, ledger.table.records) {
		restored.index = newIndex(restored.index.seed)
		restored.keyIndexer = keyIndexer{}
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
	if restoredState != nil {
		ledger.deadlineUse.addInstruction(restoredState.reservations.findLatestDeadline())
		ledger.publishLinkKey()
	}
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
	lineCount := accountCount/balancesPerPage*linesPerPage + countPages(accountCount%balancesPerPage, balancesPerLine)
	for lines := range slices.Chunk(memory.AllocateTable[balanceLine](lineCount), linesPerPage) {
		balanceCount := countPageAccounts(accountCount, balancesPerPage, len(allocated.balances))
		allocated.balances = append(allocated.balances, &balancePage{lines: lines, balanceCount: balanceCount})
	}
	return allocated
}

// restorePages fills in one balance page of restored and its record pages, and returns the sum of those balances.
func (ledger *Ledger) restorePages(restored *table, source application.Source, balancePageIndex, memberCount int) (total int64, err error) {
	first := balancePageIndex * recordPagesPerBalance
	for page := first; page < min(first+recordPagesPerBalance, len(restored.records)); page++ {
		if err := ledger.restoreRecordPage(restored, source, page, memberCount); err != nil {
			return 0, fmt.Errorf("record page %d: %w", page, err)
		}
	}
	if total, err = ledger.restoreBalancePage(restored.balances[balancePageIndex], source, balancePageIndex); err != nil {
		return 0, fmt.Errorf("balance page %d: %w", balancePageIndex, err)
	}
	return total, nil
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
func (ledger *Ledger) restoreBalancePage(restored *balancePage, source application.Source, page int) (total int64, err error) {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	chunkIndex, current, size := getBalanceChunkIndex(page), ledger.table.balances, restored.balanceCount*balanceSize
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	isCurrent := page < len(current) && current[page].modified.isEmpty() && current[page].balanceCount == restored.balanceCount
	if isCurrent && source.IsChunkUnchanged(chunkIndex) {
		current[page].copyBalances(*buffer, 0)
	} else if *buffer, err = readSizedChunk(*buffer, source, chunkIndex, size); err != nil {
		return 0, err
	}
	restored.loadChunk(*buffer)
	return sumBalances(*buffer)
}

// readSizedChunk reuses the capacity of buffer.
func readSizedChunk(buffer []byte, source application.Source, chunkIndex, size int) ([]byte, error) {
	chunk, err := source.AppendChunk(buffer[:0], chunkIndex)
	if err == nil && len(chunk) != size {
		return nil, fmt.Errorf("chunk has %d bytes, expected %d", len(chunk), size)
	}
	return chunk, err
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
