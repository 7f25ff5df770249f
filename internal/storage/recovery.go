package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
)

// logReplay rebuilds the log state and tracks what damage may have cost.
type logReplay struct {
	state    *logState
	recovery *Recovery
	// hasLoss and the three fields below describe damage that this replay found. An acknowledgment in the log
	// does not cover it: that refers to the loss in a summary, and the damage may have come later.
	hasLoss bool
	// hasUnknownRecords means that a record header is damaged, and no later vote checksum has matched.
	hasUnknownRecords bool
	// lostRegisters marks the registers whose latest record is damaged.
	lostRegisters [registerCount]bool
	// lostBlockSequence is the highest sequence of a damaged block that was not committed when written.
	lostBlockSequence protocol.Sequence
	// segment, data and scan describe the last segment replayed.
	segment uint32
	data    []byte
	scan    segmentScan
	// leftovers holds the segments above the newest one of this log, in ascending order.
	leftovers []uint32
	// isHeadOutdated means that the head names an earlier segment, and that state.unindexed covers those since.
	isHeadOutdated bool
	// hasShortIndexFile means that state.unindexed holds entries of earlier segments that are after the end of their file.
	hasShortIndexFile bool
}

// findNewestSegment returns the label of the segment that the head file names, which may be missing from the
// disk. Without hasHead, it is that of the highest segment, and in an empty directory its number is 0.
func findNewestSegment(fileSystem FileSystem, identity Identity) (newest label, hasHead bool, err error) {
	if newest, err = readHead(fileSystem); err != nil {
		return newest, false, err
	}
	if newest.segment == 0 {
		newest, err = findNewestSegmentWithoutHead(fileSystem, identity)
		return newest, false, err
	}
	return newest, true, newest.checkOwner(identity)
}

func findNewestSegmentWithoutHead(fileSystem FileSystem, identity Identity) (label, error) {
	segments, err := listNumberedFiles(fileSystem, logDirectory, segmentSuffix)
	if err != nil {
		return label{}, err
	}
	var highest uint32
	var readErr error
	for _, segment := range slices.Backward(segments) {
		highest = max(highest, uint32(segment))
		found, err := readLabel(fileSystem, getSegmentName(uint32(segment)), 0)
		if readErr = cmp.Or(readErr, err); ignoreDataLoss(err) != nil {
			return label{}, err
		}
		if found.segment != 0 {
			found.segment = highest
			return found, found.checkOwner(identity)
		}
	}
	if readErr != nil {
		// A new salt would invalidate every record for good.
		return label{}, fmt.Errorf("no segment label is readable: %w", readErr)
	}
	return label{version: FormatVersion, Identity: identity, salt: fileSystem.NewSalt(), segment: highest}, nil
}

// readSummary returns the state at the start of a segment, or ErrDamaged.
func readSummary(fileSystem FileSystem, salt, segment uint32) (state logState, err error) {
	header := make([]byte, headerSize)
	if err := ReadFileRange(fileSystem, getSegmentName(segment), header, labelSize); err != nil {
		return state, err
	}
	if !hasValidHeader(header, salt, segment, labelSize) {
		return state, fmt.Errorf("%w: %s has no valid summary", ErrDamaged, getSegmentName(segment))
	}
	summary, err := readRecord(fileSystem, salt, decodeHeaderFields(header, segment, labelSize).location, 0, kindSummary)
	if err != nil {
		return state, err
	}
	return state, decodeStored(summary, &state)
}

// loadNewestSummary loads the newest readable summary into s.state and returns the segments from its
// own on. That is only the newest segment unless there is damage.
func (s *Store) loadNewestSummary() (segments []uint64, hasSummary bool, err error) {
	if s.state, err = readSummary(s.fileSystem, s.salt, s.newest.segment); !isDataLoss(err) {
		return []uint64{uint64(s.newest.segment)}, true, err
	}
	if segments, err = listNumberedFiles(s.fileSystem, logDirectory, segmentSuffix); err != nil {
		return nil, false, err
	}
	segments = slices.DeleteFunc(segments, func(segment uint64) bool { return segment > uint64(s.newest.segment) })
	unreadableCount := 0
	for index, segment := range slices.Backward(segments) {
		if s.state, err = readSummary(s.fileSystem, s.salt, uint32(segment)); !isDataLoss(err) {
			return segments[index:], true, err
		}
		if errors.Is(err, syscall.EIO) {
			unreadableCount++
		}
	}
	if unreadableCount > 1 {
		// One bad disk block does not explain this, and the next summary would record an empty log for good.
		return nil, false, fmt.Errorf("no segment summary is readable: %w", syscall.EIO)
	}
	s.state = logState{}
	return segments, false, nil
}

// replayLog sets s.newest, s.salt and s.state from the disk, without writing.
func (s *Store) replayLog() (*logReplay, error) {
	newest, hasHead, err := findNewestSegment(s.fileSystem, s.identity)
	if err != nil {
		return nil, err
	}
	s.newest, s.salt = newest, newest.salt
	var replay *logReplay
	for ; ; s.newest.segment++ {
		if replay, err = s.replayNewestSegment(); err != nil {
			return nil, err
		}
		// A crash may have come between the creation of a segment and the update of the head.
		if hasSuccessor, err := s.hasSuccessor(replay); err != nil {
			return nil, err
		} else if !hasSuccessor {
			break
		}
	}
	if !hasHead && newest.segment != 0 {
		replay.reportLoss("%s is missing or damaged, so later segments may be missing", headName)
	}
	backup := backupExtent{firstSegment: newest.segment, lastSegment: newest.segment}
	if replay, err = s.resolveLeftovers(replay, &backup); err != nil {
		return nil, err
	}
	if replay.isHeadOutdated = s.newest.segment > newest.segment; replay.isHeadOutdated {
		if err := s.reindexSegments(backup); err != nil {
			return nil, err
		}
	}
	return replay, s.completeRecovery(replay)
}

// replayNewestSegment sets s.state to the state at the end of the segment s.newest.
func (s *Store) replayNewestSegment() (*logReplay, error) {
	segments, hasSummary, err := s.loadNewestSummary()
	if err != nil {
		return nil, err
	}
	replay := &logReplay{state: &s.state, recovery: &Recovery{}, hasLoss: !hasSummary}
	var previous uint32
	for index, segment := range segments {
		if index > 0 && uint32(segment) != previous+1 {
			replay.reportLoss("segments after %s are missing", getSegmentName(previous))
		}
		previous = uint32(segment)
		var unreadableCount int
		if replay.data, unreadableCount, err = salvageFile(s.fileSystem, getSegmentName(previous)); err != nil {
			return nil, err
		}
		if unreadableCount > 0 {
			replay.reportDamage("%s has %d unreadable disk blocks", getSegmentName(previous), unreadableCount)
		}
		replay.replaySegment(s.salt, previous)
	}
	if previous != s.newest.segment {
		replay.reportLoss("%s is missing", getSegmentName(s.newest.segment))
	}
	return replay, nil
}

func (r *logReplay) reportDamage(format string, arguments ...any) {
	r.recovery.Damage = append(r.recovery.Damage, fmt.Sprintf(format, arguments...))
}

// reportLoss reports damage that may have cost any record.
func (r *logReplay) reportLoss(format string, arguments ...any) {
	r.reportDamage(format, arguments...)
	r.hasLoss = true
}

func (r *logReplay) replaySegment(salt, segment uint32) {
	r.segment, r.scan = segment, scanSegment(r.data, salt, segment)
	for index, scanned := range r.scan.records {
		if scanned.validity == invalidHeader {
			r.hasUnknownRecords = true
			r.reportDamage("%s is truncated or has an invalid record header at offset %d", getSegmentName(segment), scanned.offset)
			continue
		}
		if scanned.kind == kindRegister {
			r.lostRegisters[Register(scanned.key)] = scanned.validity != validRecord
		}
		if scanned.validity == validRecord {
			r.state.applyRecord(scanned.record)
			if r.hasUnknownRecords && scanned.kind == kindVoteChecksum {
				r.hasUnknownRecords = !bytes.Equal(scanned.payload, r.state.computeVoteChecksum())
			}
			continue
		}
		r.reportDamage("%s has a damaged record at offset %d", getSegmentName(segment), scanned.offset)
		isHistory := index+1 < len(r.scan.records) && r.scan.records[index+1].kind == kindHistoryHeader
		if scanned.kind == kindHeader || scanned.kind == kindBatches && !isHistory {
			r.lostBlockSequence = max(r.lostBlockSequence, protocol.Sequence(scanned.key))
		}
	}
}

// completeRecovery reads the uncommitted blocks and decides whether the log is intact.
func (s *Store) completeRecovery(replay *logReplay) error {
	state, recovery := &s.state, replay.recovery
	var readable []pendingBlock
	for _, pending := range state.pending {
		if pending.sequence <= state.lastCommitted {
			readable = append(readable, pending) // A bypassed block is checked when it is used.
			continue
		}
		block, err := s.readFullBlock(pending.sequence, pending.header, pending.batches)
		if isDataLoss(err) {
			replay.reportLoss("uncommitted block %d: %v", pending.sequence, err)
			continue
		}
		if err != nil {
			return err
		}
		readable, recovery.Uncommitted = append(readable, pending), append(recovery.Uncommitted, block)
	}
	state.pending = readable
	slices.SortStableFunc(recovery.Uncommitted, func(a, b *protocol.FullBlock) int {
		return cmp.Compare(a.Block.Sequence, b.Block.Sequence)
	})
	if replay.hasLoss || replay.hasUnknownRecords || replay.lostBlockSequence > state.lastCommitted || slices.Contains(replay.lostRegisters[:], true) {
		state.hasLoss = true
	}
	recovery.Intact, recovery.LastCommitted = !state.hasLoss, state.lastCommitted
	recovery.Registers = make(map[Register][]byte, len(state.registers))
	for _, entry := range state.registers {
		recovery.Registers[entry.register] = slices.Clone(entry.value)
	}
	return nil
}

// repairLog makes the replayed state durable and prepares for appends. The previous process may have
// died before it synced records, a file's name or the head.
func (s *Store) repairLog(replay *logReplay) error {
	for _, name := range []string{logDirectory, indexDirectory, epochDirectory} {
		if err := s.fileSystem.SyncDirectory(name); err != nil {
			return err
		}
	}
	if replay.hasShortIndexFile {
		// An interrupted write in place could extend the file without its entries, and the next start would not notice.
		if err := mergeIndexEntries(s.fileSystem, s.salt, s.state.unindexed, updateFileAtomically); err != nil {
			return err
		}
	}
	s.newest.version = FormatVersion
	repair := s.resumeLog
	if len(replay.recovery.Damage) > 0 || s.newest.segment == 0 {
		repair = s.restartLog
	}
	if err := repair(replay); err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory("."); err != nil {
		return err
	}
	if err := s.removeLeftovers(replay.leftovers); err != nil {
		return err
	}
	return s.forgetReleasedHistory()
}

func (s *Store) resumeLog(replay *logReplay) (err error) {
	if s.segment, err = resumeSegment(s.fileSystem, s.newest.segment, replay.data, replay.scan); err != nil {
		return err
	}
	if replay.isHeadOutdated {
		if err := writeIndex(s.fileSystem, s.salt, s.state.unindexed); err != nil {
			return err
		}
	}
	return s.publishActiveSegment()
}

// restartLog leaves damaged segments as they are and starts a new one, whose summary records any
// loss. A crash during repair therefore cannot hide the damage.
func (s *Store) restartLog(replay *logReplay) error {
	if replay.data != nil {
		if err := updateFile(s.fileSystem, getSegmentName(replay.segment), replay.rewriteUnsyncedRecords); err != nil {
			return err
		}
	}
	return s.startSegment(0)
}

// rewriteUnsyncedRecords writes again the valid records that are not proven durable, as resumeSegment does.
func (r *logReplay) rewriteUnsyncedRecords(file File) error {
	for _, scanned := range r.scan.records {
		if scanned.validity == validRecord && int(scanned.offset) >= r.scan.syncedOffset {
			if _, err := file.WriteAt(r.data[scanned.offset:][:scanned.size], int64(scanned.offset)); err != nil {
				return err
			}
		}
	}
	return nil
}
