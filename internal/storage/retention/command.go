package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

// Replica is the stored state of one replica, which may be running in another process.
type Replica struct {
	Genesis *protocol.Committee
	// EpochProofs are those beside the cluster file.
	EpochProofs []*protocol.EpochProof
	Self        protocol.MemberID
	// Store is the data directory, and Catalog is archive.Config.Catalog.
	Store, Catalog storage.FileSystem
	Archive        archive.ObjectStore
	// OfflineThrough is the sequence through which the operator keeps archive files elsewhere.
	OfflineThrough protocol.Sequence
	// HasLogLimit is set if the replica archives and prunes by itself.
	HasLogLimit bool
	// DelaysPruning keeps blocks in the log for pruneDelay after they were archived, because Archive cannot be made to sync.
	DelaysPruning bool
}

// openStore reads the log again if it looks damaged, as it does when a running replica's write
// overtakes the read.
func (r *Replica) openStore() (*storage.Store, error) {
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		store, recovery, err := storage.OpenReadOnly(r.Store, storage.Identity{ClusterID: r.Genesis.ClusterID, Replica: r.Self})
		if err == nil && !recovery.Intact && recovery.LastCommitted == 0 {
			return nil, errors.New("the data directory holds no history; repeat the command once the replica votes")
		}
		if err != nil || len(recovery.Damage) == 0 || attempt == maxAttempts {
			return store, err
		}
	}
}

// open opens the log and the archive, and calls verifyNewFiles.
func (r *Replica) open(ctx context.Context) (m manager, defect, err error) {
	if m.log, err = r.openStore(); err != nil {
		return m, nil, err
	}
	epochs, err := r.readEpochs(m.log)
	if err != nil {
		return m, nil, err
	}
	const maxReadAheadGroups = 8
	m.archive = archive.New(archive.Config{
		Objects: r.Archive, Catalog: r.Catalog, Self: r.Self, GetEpochs: func() *protocol.Epochs { return epochs },
		ReadAheadGroups: min(runtime.GOMAXPROCS(0)-1, maxReadAheadGroups), OfflineThrough: r.OfflineThrough,
	})
	m.offlineThrough = r.OfflineThrough
	defect, err = m.verifyNewFiles(ctx)
	return m, defect, err
}

// verifyNewFiles verifies every file that adds to what the replica can read. defect is that of the newest file that
// failed and that no other file replaces.
func (m manager) verifyNewFiles(ctx context.Context) (defect, err error) {
	var candidates []archive.FileRange
	needed := storage.NewRange(1, m.log.ListStoredRanges().Max())
	err = m.runLocked(ctx, func() (err error) {
		candidates, err = m.listCandidates(ctx, needed)
		return err
	})
	failures := map[archive.FileRange]fileFailure{}
	for index := 0; index < len(candidates) && err == nil; index++ {
		err = m.runLocked(ctx, func() error {
			_, err := m.verifyFile(ctx, candidates[index], needed)
			return err
		})
		defect, err = splitFileError(err)
		failures[candidates[index]] = fileFailure{defect: defect}
	}
	invalid, transient := m.findDefects(failures, needed)
	return cmp.Or(invalid, transient), err
}

// ExportArchive archives what the log holds and the archive lacks, up to the last block with a commit
// certificate at or before through. onFile is called for each new file once it is durable and verified. It
// returns the sequences that neither the log nor the archive holds, and that were never pruned.
func (r *Replica) ExportArchive(ctx context.Context, through protocol.Sequence, fileWeight uint64, onFile func(archive.FileRange)) (gaps storage.Ranges, err error) {
	ctx = archive.CountLockWaits(ctx)
	m, _, err := r.open(ctx)
	if err != nil {
		return nil, err
	}
	pending := m.log.ListStoredRanges().Intersect(storage.NewRange(1, through))
	for len(pending) > 0 && !m.archive.ListRanges().Contains(pending.Max()) {
		certificate, err := m.readCertificate(pending.Max())
		if err != nil {
			return nil, err
		}
		if certificate != nil {
			break
		}
		pending = pending.Intersect(storage.NewRange(1, pending.Max()-1))
	}
	for {
		if pending = pending.Intersect(m.log.ListStoredRanges()).Subtract(m.archive.ListRanges()); len(pending) == 0 {
			return m.listGaps().Subtract(m.archive.ListRanges()).Subtract(m.listArchivedGaps()), nil
		}
		first, last, _ := pending.FindRun(pending.Min())
		if last, _, err = newLayout(r.Genesis, fileWeight).findFileEnd(m.log, first, last); err != nil {
			return nil, err
		}
		err := m.runLocked(ctx, func() error {
			written, err := m.archiveRange(ctx, archive.FileRange{First: first, Last: last})
			if err == nil && written != nil {
				onFile(*written)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
}

// PruneReport is the outcome of PruneLog.
type PruneReport struct {
	// PrunedThrough is the highest pruned sequence, which may be from an earlier run.
	PrunedThrough protocol.Sequence
	// SegmentCount counts the log segments deleted.
	SegmentCount int
	// LogSize is the disk space of the log and its index afterwards, in bytes.
	LogSize int64
	// KeepReason says why the block after PrunedThrough stays.
	KeepReason string
	// Pending holds the archived sequences that the log lacks, and that the running replica will mark as pruned.
	Pending storage.Ranges
}

// PruneLog deletes archived history from the log until that takes at most keepBytes of disk space, apart from
// the blocks that a restart needs. Only verified files count, so another member's need no trust. A file that
// fails verification is an error, which is returned after everything else has been pruned.
func (r *Replica) PruneLog(ctx context.Context, keepBytes int64) (report PruneReport, err error) {
	ctx = archive.CountLockWaits(ctx)
	// The listing precedes the read of the log, because other replicas may add files.
	_, listed, err := archive.ListFiles(ctx, r.Archive)
	if err != nil {
		return report, err
	}
	m, defect, err := r.open(ctx)
	if err != nil {
		return report, err
	}
	if len(m.archive.ListVerifiedRanges().Union(m.log.ListPrunedRanges())) == 0 && (defect != nil || len(m.listAbsentRanges(listed)) == 0) {
		return report, cmp.Or(addRemedy(defect), errors.New("the archive holds none of this replica's history; only archived history can be pruned"))
	}
	if err := r.waitForDurability(ctx, m, keepBytes); err != nil {
		return report, err
	}
	initialPrunedCount := m.log.ListPrunedRanges().Count()
	for hasReadFile := true; hasReadFile; {
		var gapDefect error
		err := m.runLocked(ctx, func() (err error) {
			hasReadFile, gapDefect, err = m.closeArchivedGap(ctx)
			return err
		})
		if defect = cmp.Or(defect, gapDefect); err != nil {
			return report, err
		}
	}
	var remaining excess
	pruneLog := func() (err error) {
		var segmentCount int
		remaining, segmentCount, err = m.pruneLog(ctx, keepBytes, nil)
		if report.SegmentCount += segmentCount; err != nil {
			return err
		}
		// A full disk stays full if nothing is pruned. The report says why, and the next run verifies the files again.
		if err = m.archive.SaveCatalog(ctx); storage.IsDiskFull(err) && m.log.ListPrunedRanges().Count() == initialPrunedCount {
			return nil
		}
		return err
	}
	// A changed file may be another member's valid one, so each is verified again, once.
	for rechecked := storage.Ranges(nil); ; {
		readable := m.archive.ListRanges()
		err = m.runLocked(ctx, pruneLog)
		changed := readable.Subtract(m.archive.ListRanges()).Subtract(rechecked)
		if !errors.Is(err, archive.ErrFileChanged) || len(changed) == 0 {
			break
		}
		rechecked = rechecked.Union(changed)
		if defect, err = m.verifyNewFiles(ctx); err == nil {
			err = r.waitForDurability(ctx, m, keepBytes)
		}
		if err != nil {
			break
		}
	}
	report.PrunedThrough, report.LogSize = m.log.ListPrunedRanges().Max(), remaining.size
	switch {
	case remaining.through == 0:
		report.KeepReason = "it is within the size to keep"
	case len(remaining.ranges) > 0:
		report.KeepReason = "it is not archived yet"
	default:
		report.KeepReason = "a restart may need it"
	}
	if report.Pending = m.listAbsentRanges(listed); err == nil && len(report.Pending) > 0 && !r.HasLogLimit {
		if err = m.runLocked(ctx, func() error { return m.archive.SavePendingPrune(ctx, report.Pending) }); err != nil {
			err = fmt.Errorf("record the pending prune of blocks %d to %d: %w; the log keeps block %d because %s",
				report.Pending.Min(), report.Pending.Max(), err, report.PrunedThrough+1, report.KeepReason)
		}
	}
	return report, addRemedy(cmp.Or(err, defect))
}

// addRemedy says what to do about an unreadable file. Even a damaged one may hold the only copy of blocks that this
// replica, or another that shares the archive, has pruned.
func addRemedy(err error) error {
	const addCopies = "run viewsync archive for the blocks that are still in the log, and add another member's files for the others"
	const keepFile = "keep this file, which may hold the only copy of some blocks, and rename it to NAME.saved before adding one of the same name"
	switch {
	case !errors.Is(err, archive.ErrUnreadable):
		return err
	case archive.IsOffline(err):
		return fmt.Errorf("%w; bring the file back online, or %s", err, addCopies)
	case errors.Is(err, storage.ErrDamaged):
		return fmt.Errorf("%w; %s; %s", err, addCopies, keepFile)
	}
	return fmt.Errorf("%w; the file may be intact, so repeat the command once it can be read; if it never can, %s; %s", err, addCopies, keepFile)
}

// readEpochs returns the epochs of every block in log. With fewer, valid archive files would fail their check.
func (r *Replica) readEpochs(log *storage.Store) (*protocol.Epochs, error) {
	epochs, err := log.ReadEpochs(r.Genesis)
	if err == nil {
		epochs, err = epochs.VerifyAndAppend(r.EpochProofs...)
	}
	if err != nil {
		return nil, err
	}
	if last, err := log.ReadHeader(log.ListBlockRanges().Max()); err == nil && last.Epoch > epochs.Latest().Epoch {
		return nil, fmt.Errorf("the proof of epoch %d in epochs/ is missing or damaged; restart the replica, which fetches it again", epochs.Latest().Epoch+1)
	}
	return epochs, nil
}
