package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

var errTotalOverflow = errors.New("the sum of all balances exceeds 9223372036854775807 minor units")

// chunkBuffers is a pool of *[]byte.
var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Restore implements application.Application. It reads only the pages that differ from memory, and keeps the index if source
// only adds accounts. It touches as little new memory as it can, which on a virtual machine takes most of the time of a start.
func (ledger *Ledger) Restore(source application.Source) error {
	accountCount, openedCounts, err := readHeader(source, ledger.config.MemberCount)
	if err != nil {
		return fmt.Errorf("ledger header: %w", err)
	}
	ledger.restoreMutex.Lock()
	defer ledger.restoreMutex.Unlock()
	restored, err := ledger.restoreTable(source, accountCount, len(openedCounts))
	var restoredState *state
	if err == nil && source.ChunkCount() > countChunks(accountCount) {
		restoredState, err = readState(source, &restored, len(openedCounts))
	}
	// Locking earlier would deadlock with a source that reads from a snapshot.
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if err != nil {
		ledger.table = newTable() // The old index and balances may hold parts of the failed snapshot.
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

func (ledger *Ledger) restoreTable(source application.Source, accountCount, memberCount int) (restored table, err error) {
	restored = table{accountCount: accountCount, records: allocateRecords(accountCount, len(ledger.table.records))}
	err = runTasks(len(restored.records), func(page int) error {
		if err := ledger.restoreRecordPage(&restored, source, page, memberCount); err != nil {
			return fmt.Errorf("record page %d: %w", page, err)
		}
		return nil
	})
	if err != nil {
		return restored, err
	}
	restored.index, restored.keyIndexer = ledger.table.index, ledger.table.keyIndexer
	if !hasRecordPrefix(restored.records, ledger.table.records) {
		restored.index, restored.keyIndexer = newIndex(restored.index.seed), keyIndexer{}
	}
	keptCount := 0
	for keptCount < len(ledger.table.balances) && ledger.table.balances[keptCount].balanceCount == countPageAccounts(accountCount, balancesPerPage, keptCount) {
		keptCount++
	}
	addedPages, lines := allocateBalances(max(accountCount-keptCount*balancesPerPage, 0))
	// The lines are not in use yet.
	scratch := unsafe.Slice((*insertion)(unsafe.Pointer(unsafe.SliceData(lines))), len(lines)*int(unsafe.Sizeof(balanceLine{})/unsafe.Sizeof(insertion(0))))
	if err := restored.index.extend(restored.records, accountCount, scratch); err != nil {
		return restored, err
	}
	restored.balances = slices.Concat(ledger.table.balances[:keptCount], addedPages)
	totals := make([]byte, len(restored.balances)*balanceSize)
	err = runTasks(len(restored.balances), func(page int) error {
		total, err := ledger.restoreBalancePage(restored.balances[page], source, page, page < keptCount)
		if encodeBalance(totals, page, total); err != nil {
			return fmt.Errorf("balance page %d: %w", page, err)
		}
		return nil
	})
	if err == nil {
		_, err = sumBalances(totals)
	}
	return restored, err
}

// allocateRecords returns pages that are uninitialized and contiguous, which huge pages require. The first
// sharedPageCount are nil, since they are usually in memory already.
func allocateRecords(accountCount, sharedPageCount int) recordPages {
	records := memory.AllocateTable[byte](max(0, accountCount-sharedPageCount*recordsPerPage) * recordSize)
	return slices.AppendSeq(make(recordPages, min(sharedPageCount, countPages(accountCount, recordsPerPage))), slices.Chunk(records, recordsPerPage*recordSize))
}

// allocateBalances returns uninitialized pages, and all of their lines.
func allocateBalances(accountCount int) (pages []*balancePage, lines []balanceLine) {
	lines = memory.AllocateTable[balanceLine](accountCount/balancesPerPage*linesPerPage + countPages(accountCount%balancesPerPage, balancesPerLine))
	for pageLines := range slices.Chunk(lines, linesPerPage) {
		pages = append(pages, &balancePage{lines: pageLines, balanceCount: countPageAccounts(accountCount, balancesPerPage, len(pages))})
	}
	return pages, lines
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

// restoreBalancePage returns the sum of the balances. If isInUse, restored is a page of ledger.table, and it writes only the
// balances that differ, as execution does, so that open snapshots stay as they are.
func (ledger *Ledger) restoreBalancePage(restored *balancePage, source application.Source, page int, isInUse bool) (total int64, err error) {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	chunkIndex, size := getBalanceChunkIndex(page), restored.balanceCount*balanceSize
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	if isInUse && restored.modified.isEmpty() && source.IsChunkUnchanged(chunkIndex) {
		restored.copyBalances(*buffer, 0)
		return sumBalances(*buffer)
	}
	if *buffer, err = readSizedChunk(*buffer, source, chunkIndex, size); err != nil {
		return 0, err
	}
	if !isInUse {
		restored.loadChunk(*buffer)
	} else if offsets := restored.listDifferences(*buffer); len(offsets) > 0 {
		ledger.mutex.Lock()
		restored.writeBalances(*buffer, offsets, ledger.table.sequence)
		ledger.mutex.Unlock()
	}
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
