package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"mirova.example/viewsync/application"
)

// Chunk 0 of a snapshot is the header: the format version, the account count and
// each member's count of opened accounts, 4 bytes each, little-endian. Then each
// balance page is followed by the record pages of its accounts, so a page keeps
// its chunk index as the ledger grows. Format 2 ends with the chunks of the encoded state.
const (
	tableFormat, stateFormat = 1, 2
	headerFixedSize          = 8
	recordPagesPerBalance    = balancesPerPage / recordsPerPage
	chunksPerBalancePage     = 1 + recordPagesPerBalance
)

func countChunks(accountCount int) int {
	return 1 + countPages(accountCount, balancesPerPage) + countPages(accountCount, recordsPerPage)
}

func getBalanceChunkIndex(page int) int { return 1 + page*chunksPerBalancePage }

func getRecordChunkIndex(page int) int {
	return getBalanceChunkIndex(page/recordPagesPerBalance) + 1 + page%recordPagesPerBalance
}

// locateChunk is the inverse of getBalanceChunkIndex and getRecordChunkIndex.
func locateChunk(chunkIndex int) (page int, isBalancePage bool) {
	page, offset := (chunkIndex-1)/chunksPerBalancePage, (chunkIndex-1)%chunksPerBalancePage
	if offset == 0 {
		return page, true
	}
	return page*recordPagesPerBalance + offset - 1, false
}

// snapshot implements application.IncrementalSnapshot.
type snapshot struct {
	mutex                *sync.RWMutex
	accountCount         int
	baselineAccountCount int
	openedCounts         []uint32
	records              recordPages
	balances             []*balanceView
	// stateChunks is empty in tableFormat.
	stateChunks [][]byte
}

// Capture implements application.Application. It copies no account.
func (ledger *Ledger) Capture() application.Snapshot {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	captured := ledger.newSnapshot()
	ledger.markBaseline()
	return captured
}

func (ledger *Ledger) markBaseline() {
	ledger.baselineAccountCount = ledger.table.accountCount
	for _, page := range ledger.table.balances {
		page.modified = segmentSet{}
	}
}

// newSnapshot requires ledger.mutex.
func (ledger *Ledger) newSnapshot() *snapshot {
	captured := &snapshot{
		mutex:                &ledger.mutex,
		accountCount:         ledger.table.accountCount,
		baselineAccountCount: ledger.baselineAccountCount,
		openedCounts:         slices.Clone(ledger.openedCounts),
		records:              slices.Clone(ledger.table.records),
	}
	for _, page := range ledger.table.balances {
		captured.balances = append(captured.balances, page.openView())
	}
	if ledger.state != nil {
		captured.stateChunks = slices.Collect(slices.Chunk(ledger.state.encode(len(ledger.table.balances)), application.MaxChunkSize))
	}
	return captured
}

func (s *snapshot) ChunkCount() int { return countChunks(s.accountCount) + len(s.stateChunks) }

func (s *snapshot) IsChunkUnchanged(chunkIndex int) bool {
	if chunkIndex == 0 || chunkIndex >= countChunks(s.accountCount) {
		return false
	}
	page, isBalancePage := locateChunk(chunkIndex)
	if isBalancePage {
		return s.balances[page].modified.isEmpty()
	}
	return isRecordPageUnchanged(s.records, page, s.baselineAccountCount)
}

func isRecordPageUnchanged(records recordPages, page, baselineAccountCount int) bool {
	return page < len(records) && len(records[page]) == countPageAccounts(baselineAccountCount, recordsPerPage, page)*recordSize
}

func (s *snapshot) AppendChunk(buffer []byte, chunkIndex int) []byte {
	switch stateIndex := chunkIndex - countChunks(s.accountCount); {
	case stateIndex >= 0:
		return append(buffer, s.stateChunks[stateIndex]...)
	case chunkIndex == 0 && len(s.stateChunks) == 0:
		return appendHeader(buffer, tableFormat, s.accountCount, s.openedCounts)
	case chunkIndex == 0:
		return appendHeader(buffer, stateFormat, s.accountCount, s.openedCounts)
	}
	page, isBalancePage := locateChunk(chunkIndex)
	if isBalancePage {
		return s.appendBalances(buffer, page)
	}
	return append(buffer, s.records[page]...)
}

func appendHeader(buffer []byte, formatVersion uint32, accountCount int, openedCounts []uint32) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, formatVersion)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(accountCount))
	for _, count := range openedCounts {
		buffer = binary.LittleEndian.AppendUint32(buffer, count)
	}
	return buffer
}

func (s *snapshot) appendBalances(buffer []byte, page int) []byte {
	view := s.balances[page]
	buffer = slices.Grow(buffer, view.balanceCount*balanceSize)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return view.appendBalances(buffer)
}

// IsChunkTracked holds for the balance pages from protocol version 2 on.
func (s *snapshot) IsChunkTracked(chunkIndex int) bool {
	_, isBalancePage := locateChunk(chunkIndex)
	return isBalancePage && len(s.stateChunks) > 0 && chunkIndex < countChunks(s.accountCount)
}

func (s *snapshot) getView(chunkIndex int) *balanceView {
	page, _ := locateChunk(chunkIndex)
	return s.balances[page]
}

func (s *snapshot) ReadChangedSegments(buffer []byte, chunkIndex int) (size int, segments []int) {
	view := s.getView(chunkIndex)
	segments = view.modified.listSegments()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	view.readSegments(buffer, segments)
	return view.balanceCount * balanceSize, segments
}

func (s *snapshot) ListChangedWords(chunkIndex int, sequence uint64) []uint32 {
	view := s.getView(chunkIndex)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return view.page.history.listOffsets(view.page.lines, sequence, view.balanceCount)
}

func (s *snapshot) Release() {
	for _, view := range s.balances {
		s.mutex.Lock()
		view.close()
		s.mutex.Unlock()
	}
}
