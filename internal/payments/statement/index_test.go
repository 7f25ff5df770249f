package statement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// countBlockReads returns the number of blocks that the replica reads during run.
func (h *history) countBlockReads(run func()) int64 {
	before := h.readCount.Load()
	run()
	return h.readCount.Load() - before
}

type entryReadFunc func(first, last protocol.Sequence) ([]query.Entry, protocol.Sequence, error)

// describePayments returns a line for each payment of blocks that readEntries returns and isSelected accepts.
func (h *history) describePayments(blocks blockRange, readEntries entryReadFunc, isSelected func(*api.OrderedPayment) bool) string {
	var lines strings.Builder
	for blocks.first <= blocks.last {
		entries, next, err := readEntries(blocks.first, blocks.last)
		if err != nil {
			return err.Error()
		}
		for index := range entries {
			if ordered, _ := api.DecodeEntry(&entries[index], euro, payment.NoKeys{}); isSelected(ordered) {
				fmt.Fprintln(&lines, ordered.Position, ordered.ID, ordered.Status)
			}
		}
		blocks.first = next
	}
	return lines.String()
}

func (h *history) readPayments(index Index, isIncoming bool, blocks blockRange) string {
	reader := (&Source{Reader: h.reader, Index: index, Timeout: time.Minute}).NewPaymentReader(isIncoming)
	return h.describePayments(blocks, func(first, last protocol.Sequence) ([]query.Entry, protocol.Sequence, error) {
		return reader.ReadEntries(h.t.Context(), first, last)
	}, func(*api.OrderedPayment) bool { return true })
}

// filterPayments is readPayments by the definitions of docs/integrating/receiving.md, without any code of the index.
func (h *history) filterPayments(member protocol.MemberID, isIncoming bool, blocks blockRange) string {
	return h.describePayments(blocks, func(first, last protocol.Sequence) ([]query.Entry, protocol.Sequence, error) {
		return h.reader.ReadEntries(h.t.Context(), first, last)
	}, func(ordered *api.OrderedPayment) bool {
		ownsAccount := ordered != nil && ordered.CreditorMember != nil && *ordered.CreditorMember == member
		if isIncoming {
			return ownsAccount && ordered.Purpose != "defunding"
		}
		return ownsAccount || ordered != nil && ordered.Member == member
	})
}

func (h *history) appendRandomBlock(random *rand.Rand) {
	sender, transfers := random.IntN(memberCount), make([]payment.Transfer, 1+random.IntN(100))
	for index := range transfers {
		transfers[index] = newTransfer(fmt.Sprint(random.Uint32()), sender, random.IntN(accountCount), random.Int64N(5))
		switch transfers[index].Reference = strings.Repeat("ü", 140); random.IntN(20) {
		case 0:
			transfers[index].Purpose, transfers[index].Debtor = payment.PurposeFunding, ""
		case 1:
			transfers[index].Purpose, transfers[index].Debtor, transfers[index].Creditor = payment.PurposeDefunding, transfers[index].Creditor, ""
		}
	}
	h.appendTransfers(sender, transfers...)
}

// damageIndex changes one file of index as a crash, a bad disk or an operator may.
func (h *history) damageIndex(index Index, random *rand.Rand) {
	paths, err := filepath.Glob(filepath.Join(index.directory, "*", "*"))
	require.NoError(h.t, err)
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	require.NoError(h.t, err)
	switch kind := random.IntN(6); {
	case kind == 0 || len(content) < tableSize:
		require.NoError(h.t, os.Remove(path))
		return
	case kind == 1:
		content = content[:random.IntN(len(content))]
	case kind == 2:
		content[random.IntN(3*recordSize)] ^= 1
	case kind == 3:
		content[random.IntN(len(content))] ^= 1
	case kind == 4:
		content, err = os.ReadFile(paths[random.IntN(len(paths))])
	default:
		content, err = os.ReadFile(partition{h.indexers[agentMember].index, random.IntN(partitionCount)}.getSegmentPath(1))
	}
	require.NoError(h.t, err)
	require.NoError(h.t, os.WriteFile(path, content, 0o600))
}

func TestReadsEqualHistoryThroughDamageRestartsAndEviction(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, random := newHistory(t), rand.New(rand.NewPCG(seed, 1))
			for range 300 {
				h.appendRandomBlock(random)
			}
			all, index := blockRange{1, h.GetLastSequence()}, h.indexers[seed%agentMember].index
			for range 40 {
				first := protocol.Sequence(1 + random.Uint64N(uint64(all.last)))
				blocks := blockRange{first, first + protocol.Sequence(random.Uint64N(uint64(all.last-first+1)))}
				if h.damageIndex(index, random); random.IntN(3) == 0 {
					// A replica process replays some blocks, and skips others by installing a snapshot.
					index = h.reopenIndex(index)
					index.writer.sizeLimit = random.Int64N(2) * segmentsPerLimit * tableSize
					for sequence, restarted := blocks.first, NewIndexer(index); sequence <= blocks.last; sequence += protocol.Sequence(1 + random.IntN(41)/40*9) {
						h.indexBlock(sequence, restarted)
					}
					continue
				}
				isIncoming := random.IntN(2) == 0
				require.Equal(t, h.readPayments(index, isIncoming, blocks) == h.filterPayments(index.member, isIncoming, blocks), true)
			}

			// One read repairs the index. The next needs only the confirmation of each segment.
			index = h.reopenIndex(index)
			expected := h.filterPayments(index.member, false, all)
			require.Equal(t, h.readPayments(index, false, all) == expected, true)
			segments, err := filepath.Glob(filepath.Join(index.directory, "*", "*"))
			require.NoError(t, err)
			if actual := h.countBlockReads(func() { require.Equal(t, h.readPayments(index, false, all) == expected, true) }); actual > int64(len(segments)) {
				t.Errorf("a read of a repaired index read %d blocks, expected at most %d", actual, len(segments))
			}
		})
	}
}

func TestConcurrentWritersAndReadersShareAnIndex(t *testing.T) {
	h, random := newHistory(t), rand.New(rand.NewPCG(1, 1))
	var readers sync.WaitGroup
	for number := range 100 {
		h.appendRandomBlock(random)
		blocks, index := blockRange{1, h.GetLastSequence()}, h.reopenIndex(h.indexers[1].index)
		if number%25 == 0 {
			index.repairSegment(&segment{partition: partition{index, number % partitionCount}, first: 1}, 0)
		}
		readers.Go(func() {
			if h.readPayments(index, false, blocks) != h.filterPayments(1, false, blocks) {
				t.Errorf("the payments of blocks %v differ from history", blocks)
			}
		})
	}
	readers.Wait()
}

func TestSegmentOfADivergedReplicaIsNotUsed(t *testing.T) {
	h, diverged := newHistory(t), newHistory(t)
	h.appendTransfers(0, newTransfer("true", 0, 1, 1))
	diverged.appendTransfers(0, newTransfer("false", 0, 1, 1))
	for _, current := range []*history{h, diverged} {
		current.appendTransfers(0, newTransfer("later", 0, 1, 1))
	}
	writable := diverged.indexers[1].index
	readOnly := Index{directory: writable.directory, keyDirectory: writable.keyDirectory, member: 1}
	for _, index := range []Index{readOnly, writable, readOnly} {
		require.Equal(t, h.readPayments(index, true, blockRange{1, 6}), "{5 0} true settled\n{6 0} later settled\n")
	}
}

func TestOnlyTheCurrentKeyVouchesForASegment(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("true", 0, 1, 1))
	blocks, err := h.reader.ReadBlocks(t.Context(), 1, 5)
	require.NoError(t, err)
	extracts, err := (&extractor{member: 1}).readBlocks(blocks)
	require.NoError(t, err)
	entries := &extracts[4].entries[incomingPartition]
	for expected, altered := range map[string][]byte{"": nil, "{5 0} fake settled\n": bytes.Replace(*entries, []byte("true"), []byte("fake"), 1)} {
		index := h.newIndex(1)
		*entries = altered
		index.storeExtracts(extracts)
		require.Equal(t, h.readPayments(index, true, blockRange{1, 5}), expected)
		h.writeKey(index, "second key")
		require.Equal(t, h.readPayments(index, true, blockRange{5, 5}), "{5 0} true settled\n")
		index.removeInvalidSegments()
		remaining, _ := partition{index, incomingPartition}.listSegments()
		require.Equal(t, fmt.Sprint(remaining), "[5]")
	}
}

func TestAppendDoesNotVouchForAlteredEntries(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("true", 0, 1, 1))
	path := partition{h.indexers[1].index, incomingPartition}.getSegmentPath(1)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, bytes.Count(content, []byte("true")), 1)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte("true"), []byte("fake"), 1), 0o600))
	h.appendTransfers(0, newTransfer("later", 0, 1, 1))
	require.Equal(t, h.readPayments(h.indexers[1].index, true, blockRange{1, 6}), "{5 0} true settled\n{6 0} later settled\n")
}

// readCost is what the replica and the index read for one answer.
type readCost struct{ blockCount, indexSize int64 }

// measureCost counts all file reads of the process, so its test must not be parallel.
func (h *history) measureCost(run func()) (cost readCost) {
	getReadSize := func() int64 {
		process, err := procfs.Self()
		if err != nil {
			h.t.Skip(err)
		}
		counters, err := process.IO()
		require.NoError(h.t, err)
		return int64(counters.RChar)
	}
	before := getReadSize()
	cost.blockCount = h.countBlockReads(run)
	cost.indexSize = getReadSize() - before
	return cost
}

// requireCost allows for one frame of each partition before the start, and for their tables.
func requireCost(t *testing.T, name string, actual readCost, entryCount, skippedFrameCount int) {
	t.Helper()
	const maxEntrySize, maxTableReadSize = 96, 16 << 10
	limit := readCost{1, int64(entryCount*maxEntrySize + skippedFrameCount*frameSize + maxTableReadSize)}
	if t.Logf("%s of %d entries: %+v", name, entryCount, actual); actual.blockCount > limit.blockCount || actual.indexSize > limit.indexSize {
		t.Errorf("%s of %d entries costs %+v, expected at most %+v", name, entryCount, actual, limit)
	}
}

func TestCostDependsOnlyOnTheAnswer(t *testing.T) {
	const blockSize, smallEntryCount = 100, 40
	for _, blockCount := range []int{smallEntryCount, 10 * smallEntryCount} {
		// Member 0 sends every payment and receives none. Member 1 receives equally many at both sizes.
		h := newHistory(t)
		for number := range blockCount {
			transfers := slices.Repeat([]payment.Transfer{newTransfer("other", 0, 2, 1)}, blockSize)
			if number%(blockCount/smallEntryCount) == 0 {
				transfers[0] = newTransfer("own", 0, 1, 1)
			}
			h.appendTransfers(0, transfers...)
		}
		all := blockRange{1, h.GetLastSequence()}
		for member, entryCount := range []int{0, smallEntryCount} {
			requireCost(t, "an incoming stream", h.measureCost(func() {
				require.Equal(t, strings.Count(h.readPayments(h.indexers[member].index, true, all), "\n"), entryCount)
			}), entryCount, 0)
		}
		for member, entryCount := range []int{blockCount * blockSize, smallEntryCount} {
			requireCost(t, "a statement", h.measureCost(func() {
				require.Equal(t, strings.Count(h.readStatement(member, firstDate, FormatCSV), ",payment,"), entryCount)
			}), entryCount, 0)
		}

		var whole, rest strings.Builder
		request := h.newRequest(0, firstDate, FormatCSV)
		request.HasCursorLines = true
		require.NoError(t, h.newSource(0).WriteStatement(t.Context(), &whole, request, h.readHead(0)))
		cursors := cursorLinePattern.FindAllStringSubmatch(whole.String(), -1)
		request.Cursor = cursors[len(cursors)-2][1]
		cost := h.measureCost(func() { require.NoError(t, h.newSource(0).WriteStatement(t.Context(), &rest, request, h.readHead(0))) })
		requireCost(t, "a resumed statement", cost, strings.Count(rest.String(), ",payment,"), 1)
	}
}

func TestOutgoingPaymentsDoNotEvictIncomingOnes(t *testing.T) {
	const sizeLimit = segmentsPerLimit * tableSize
	h := newHistory(t)
	index := h.newIndex(0)
	index.writer.sizeLimit = sizeLimit
	h.indexers[0] = NewIndexer(index)
	h.appendTransfers(1, newTransfer("incoming", 1, 0, 1))
	first := h.GetLastSequence()
	for range 300 {
		h.appendTransfers(0, slices.Repeat([]payment.Transfer{newTransfer("outgoing", 0, 1, 1)}, 100)...)
	}
	usage, err := partition{index, outgoingPartition}.measureUsage()
	require.NoError(t, err)
	if usage.totalSize > sizeLimit || usage.firstBlocks[0] == first || !usage.isFull() {
		t.Errorf("the outgoing partition has %+v, expected it to be full and to lack block %d", usage, first)
	}
	require.Equal(t, h.countBlockReads(func() {
		require.Equal(t, h.readPayments(index, true, blockRange{first, h.GetLastSequence()}), "{5 0} incoming settled\n")
	}), 1)
	// The filler does not read what would be evicted again.
	require.Equal(t, h.countBlockReads(func() { h.fillIndex(h.newFiller(index)) }), 0)
}

func (h *history) newFiller(index Index) *indexFiller {
	return &indexFiller{Source: &Source{Reader: h.reader, Index: index, Timeout: time.Minute}, ownReplica: query.ReplicaReader{Reader: h.reader}}
}

// fillIndex runs filler until it can store no further block of the present history.
func (h *history) fillIndex(filler *indexFiller) {
	for range 2 {
		require.NoError(h.t, filler.searchGaps(h.t.Context()))
	}
	for hasProgress := true; hasProgress; {
		hasProgress = filler.fillNewestGap(h.t.Context())
	}
}

func TestFillerStoresTheGapsOfTheWindowOnceTheReplicaHoldsThem(t *testing.T) {
	h := newHistory(t)
	appendBlocks := func(count int) protocol.Sequence {
		for range count {
			h.appendTransfers(0, newTransfer("p", 0, 1, 1))
		}
		return h.GetLastSequence()
	}
	h.indexers = nil
	lastExpired := appendBlocks(10)
	h.SetTime(startTime.AddDate(0, 0, 9))
	lastSkipped, index := appendBlocks(fillStepBlocks+10), h.newIndex(1)
	h.indexers = []*Indexer{NewIndexer(index)}
	appendBlocks(10)
	h.indexers = nil
	all, filler := blockRange{1, appendBlocks(10)}, h.newFiller(h.reopenIndex(index))
	requireOnlyGap := func(expected blockRange) {
		t.Helper()
		h.fillIndex(filler)
		gap, _, err := index.findGap(all)
		require.NoError(t, err)
		require.Equal(t, gap, expected)
		_, found, _ := index.findGap(blockRange{expected.last + 1, all.last})
		require.Equal(t, found, false)
	}
	h.firstStored.Store(uint64(lastSkipped) + 1)
	requireOnlyGap(blockRange{1, lastSkipped})
	h.firstStored.Store(1)
	requireOnlyGap(blockRange{1, lastExpired})
	require.Equal(t, h.readPayments(index, true, all) == h.filterPayments(1, true, all), true)
}

func TestGatewayWithoutAReplicaKeepsLittleBeforeTheWindow(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		h := newHistory(t)
		index := h.indexers[1].index
		// Each process begins a segment: at blocks 1, 6 and 7. The window begins at block 7.
		for _, day := range []int{0, 1, 9} {
			h.SetTime(startTime.AddDate(0, 0, day))
			h.appendTransfers(0, newTransfer("p", 0, 1, 1))
			h.indexers[1] = NewIndexer(h.reopenIndex(index))
		}
		incoming := partition{index, incomingPartition}
		require.NoError(t, os.Truncate(incoming.getSegmentPath(1), maxExpiredSize))
		require.NoError(t, os.Truncate(incoming.getSegmentPath(7), 2*maxExpiredSize))
		expected := "[6 7] [1 6 7]"
		if hasLog {
			index.writer.logPath, expected = t.TempDir(), "[1 6 7] [1 6 7]"
		}
		h.fillIndex(h.newFiller(index))
		incomingSegments, _ := incoming.listSegments()
		outgoingSegments, _ := partition{index, outgoingPartition}.listSegments()
		require.Equal(t, fmt.Sprint(incomingSegments, outgoingSegments), expected)
	}
}

func TestUnwritableIndexIsReportedAndCostsOnlyTime(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("p", 0, 1, 1))
	index := h.newIndex(1)
	var reported error
	index.writer.reportWrite = func(err error) { reported = err }
	require.NoError(t, os.WriteFile(index.directory, nil, 0o600))
	require.Equal(t, h.readPayments(index, true, blockRange{1, 5}), "{5 0} p settled\n")
	require.ErrorContains(t, reported, "not a directory")
}

func BenchmarkIndexer(b *testing.B) {
	const blockCount, blockSize, blocksPerInterval = 200, 200, 10
	for _, ownCount := range []int{0, blockSize / 16, blockSize / 2} {
		h := newHistory(b)
		var blocks []protocol.ExecutedBlock
		for range blockCount {
			h.appendTransfers(0, slices.Concat(slices.Repeat([]payment.Transfer{newTransfer(longID, 0, 1, 1)}, ownCount),
				slices.Repeat([]payment.Transfer{newTransfer(longID, 0, 2, 1)}, blockSize-ownCount))...)
			page, err := h.reader.ReadBlocks(b.Context(), h.GetLastSequence(), h.GetLastSequence())
			require.NoError(b, err)
			blocks = append(blocks, page...)
		}
		b.Run(fmt.Sprintf("share=%d%%", 100*ownCount/blockSize), func(b *testing.B) {
			indexer := NewIndexer(h.newIndex(1))
			for b.Loop() {
				for interval := range slices.Chunk(blocks, blocksPerInterval) {
					indexer.queued = interval
					indexer.indexBlocks()
				}
				require.NoError(b, os.RemoveAll(indexer.index.directory))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockCount*blockSize), "ns/payment")
		})
	}
}
