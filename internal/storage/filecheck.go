package storage

import (
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// FileChecker finds the files of a running Store that another program has deleted or replaced, long before the scrubber
// would read them. The writer checks the active segment itself, at every sync. It is not safe for concurrent use.
type FileChecker struct {
	store   *Store
	tracker FileTracker
	// segments holds the completed segments below nextSegment that may still exist. nextSegment is 0 before the first pass.
	segments    rangeSet[uint64]
	nextSegment uint64
	// suspectSegments and suspectEntries hold the changed segments, and the sequences of the changed index files,
	// until a pass has verified them.
	suspectSegments rangeSet[uint64]
	suspectEntries  Ranges
}

// NewFileChecker returns a checker of a store that is open for writing.
func NewFileChecker(store *Store) *FileChecker {
	return &FileChecker{store: store, tracker: FileTracker{FileSystem: store.fileSystem}}
}

// CheckFiles compares the status of each file with the previous call, and reads only what a change may have affected.
// Lost history becomes a gap, and is returned. A lost snapshot shows in TakeRepairRequest, and the next sync writes a
// lost head again. The error matches ErrFileLost if an uncommitted block is lost; after any other, call it again.
func (c *FileChecker) CheckFiles(ctx context.Context) (lost Ranges, err error) {
	activeSegment := c.store.activeSegment.Load()
	if err := c.addCompletedSegments(uint64(activeSegment)); err != nil {
		return nil, err
	}
	c.tracker.BeginPass()
	c.compareSegments()
	c.compareIndexFiles()
	c.checkSnapshotFiles(ctx)
	head, err := readHead(c.store.fileSystem)
	if err == nil && (head.salt != c.store.salt || head.segment < activeSegment) {
		c.store.isHeadLost.Store(true)
	}
	if len(c.suspectSegments)+len(c.suspectEntries) == 0 {
		return nil, nil
	}
	stored := c.store.ListStoredRanges()
	err = c.verifySuspects(ctx)
	lost = stored.Subtract(c.store.ListStoredRanges()).Subtract(c.store.ListPrunedRanges())
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.store.missingHistory = c.store.missingHistory.Union(lost)
	return lost, err
}

func (c *FileChecker) addCompletedSegments(activeSegment uint64) error {
	if c.nextSegment == 0 && activeSegment > 1 {
		numbers, err := listNumberedFiles(c.store.fileSystem, logDirectory, segmentSuffix)
		if err != nil {
			return err
		}
		for _, number := range numbers {
			if number < activeSegment {
				c.segments.addRange(number, number)
			}
		}
		c.suspectSegments = rangeSet[uint64]{{1, activeSegment - 1}}.Subtract(c.segments)
	} else if c.nextSegment > 0 && c.nextSegment < activeSegment {
		c.segments.addRange(c.nextSegment, activeSegment-1)
	}
	c.nextSegment = activeSegment
	return nil
}

func (c *FileChecker) compareSegments() {
	for first, last := range slices.Clone(c.segments).All() {
		for number := first; number <= last; number++ {
			name := getSegmentName(uint32(number))
			if c.tracker.CompareFile(name) != FileUnchanged {
				c.suspectSegments.addRange(number, number)
			}
			if c.tracker.IsMissing(name) {
				c.segments.removeRange(number, number)
			}
		}
	}
}

func (c *FileChecker) compareIndexFiles() {
	stored := c.store.ListStoredRanges()
	for first := stored.Min() - stored.Min()%indexFileEntries; first <= stored.Max(); first += indexFileEntries {
		// A modification counts too, because the writer creates a deleted file again.
		if c.tracker.CompareFile(getIndexName(first)) != FileUnchanged {
			c.suspectEntries.addRange(first, first+indexFileEntries-1)
		}
	}
}

func (c *FileChecker) checkSnapshotFiles(ctx context.Context) {
	isLost := func(name string) bool {
		change := c.tracker.CompareFile(name)
		return change == FileLost || change == FileAbsent
	}
	hasLoss := isLost(chunkFileName)
	hasLoss = isLost(tableFileName) || hasLoss
	for _, manifest := range c.store.snapshots.ListManifests() {
		// Retain forgets a manifest before it removes the file.
		hasLoss = isLost(getManifestName(manifest)) && c.store.snapshots.hasManifest(manifest) || hasLoss
	}
	var pass SnapshotScrub
	for hasLoss && !pass.IsDone() && ctx.Err() == nil {
		c.store.ScrubSnapshots(&pass, protocol.MaxChunkSize)
	}
}

func (c *FileChecker) verifySuspects(ctx context.Context) error {
	// Another process may have changed the files by pruning.
	if err := c.store.LoadPruneMark(); err != nil {
		return err
	}
	if err := c.verifyUncommittedBlocks(); err != nil {
		return err
	}
	sequences := c.suspectEntries
	for first, last := range c.suspectSegments.All() {
		sequences = sequences.Union(c.estimateSequences(uint32(first), uint32(last)))
	}
	hasLoss, err := c.verifyHistory(ctx, sequences)
	if hasLoss && err == nil {
		// The estimate omits a block that a backfill has stored for the second time.
		_, err = c.verifyHistory(ctx, c.store.ListStoredRanges().Subtract(sequences))
	}
	if err != nil {
		return err
	}
	c.suspectSegments = nil
	c.suspectEntries = nil
	return nil
}

func (c *FileChecker) verifyUncommittedBlocks() error {
	s := c.store
	s.mutex.RLock()
	pending := slices.Clone(s.state.pending)
	lastCommitted := s.state.lastCommitted
	s.mutex.RUnlock()
	for _, block := range pending {
		if block.sequence <= lastCommitted || !c.suspectSegments.Contains(uint64(block.header.segment)) {
			continue
		}
		if _, _, err := s.readEncodedBlock(block.sequence, block.header, block.batches); isProvenDamage(err) {
			return fmt.Errorf("%w: uncommitted block %d: %w", ErrFileLost, block.sequence, err)
		}
	}
	return nil
}

// estimateSequences returns the sequences that were stored between the summaries around the segments first to last.
// An unreadable summary only widens the result.
func (c *FileChecker) estimateSequences(first, last uint32) Ranges {
	s := c.store
	sequences := s.ListStoredRanges()
	if after, err := readSummary(s.fileSystem, s.salt, last+1); err == nil {
		sequences = after.blocks.Union(after.results)
		for _, block := range after.pending {
			sequences.addRange(block.sequence, block.sequence)
		}
	}
	if before, err := readSummary(s.fileSystem, s.salt, first-1); err == nil {
		sequences = sequences.Subtract(before.blocks.Intersect(before.results))
	}
	return sequences
}

// verifyHistory reads those of sequences whose index entry is invalid or refers to a suspect segment.
func (c *FileChecker) verifyHistory(ctx context.Context, sequences Ranges) (hasLoss bool, _ error) {
	for first, last := range sequences.Intersect(c.store.ListStoredRanges()).All() {
		var entries []byte
		for sequence := first; sequence <= last && ctx.Err() == nil; sequence++ {
			if len(entries) == 0 {
				entryCount := min(last, sequence|(indexFileEntries-1)) - sequence + 1
				entries = make([]byte, int(entryCount)*indexEntrySize)
				err := ReadFileRange(c.store.fileSystem, getIndexName(sequence), entries, getIndexOffset(sequence))
				if ignoreDataLoss(err) != nil {
					return hasLoss, err
				}
			}
			if c.isEntrySuspect(sequence, entries[:indexEntrySize]) {
				_, err := c.store.scrubSequence(sequence)
				hasLoss = hasLoss || isDataLoss(err)
				if ignoreDataLoss(err) != nil {
					return hasLoss, err
				}
			}
			entries = entries[indexEntrySize:]
		}
	}
	return hasLoss, ctx.Err()
}

func (c *FileChecker) isEntrySuspect(sequence protocol.Sequence, encoded []byte) bool {
	c.store.mutex.RLock()
	unindexed := c.store.state.unindexed[sequence]
	c.store.mutex.RUnlock()
	for _, part := range []historyPart{partHeader, partBatches, partResults} {
		at := unindexed[part]
		if at.segment == 0 {
			at, _ = decodeIndexSlot(encoded, c.store.salt, sequence, part) // An invalid slot has segment 0.
		}
		if at.segment == 0 || c.suspectSegments.Contains(uint64(at.segment)) {
			return true
		}
	}
	return false
}
