package retention

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// listArchivedGaps returns the start of each gap, as far as the catalog places it in files that are not known to be
// unreadable. Files go offline oldest first, so if a gap's last block is archived, offline files from block 1 count too.
// In any gap, files count that are declared offline, if the next file is readable.
func (m manager) listArchivedGaps() (archived storage.Ranges) {
	readable := m.archive.ListRanges()
	neededByRestart := m.log.ListBlockRanges().Subtract(storage.NewRange(1, m.log.PruneLimit()))
	for first, last := range m.listAllGaps().Subtract(neededByRestart).All() {
		start, offlineEnd := first, m.archive.GetOfflineEnd(first)
		isDeclared := offlineEnd <= m.offlineThrough && offlineEnd < last && readable.Contains(offlineEnd+1)
		if offlineEnd >= first && (first == 1 && readable.Contains(last) || isDeclared) && m.mayAbandon(first, offlineEnd) {
			start = offlineEnd + 1
		}
		_, end, _ := readable.FindRun(start)
		archived = archived.Union(storage.NewRange(first, min(end, last)))
	}
	return archived
}

// closeArchivedGap reads the oldest file of listArchivedGaps, and marks the gap as pruned up to its end. The file
// leaves that list either way, unless err is set.
func (m manager) closeArchivedGap(ctx context.Context) (hasReadFile bool, defect, err error) {
	archived := m.listArchivedGaps()
	for first, last := range archived.Intersect(m.archive.ListRanges()).All() {
		through, err := m.archive.SyncFile(ctx, first, last)
		if err == nil {
			_, defect, err = m.pruneRanges(archived.Intersect(storage.NewRange(1, through)))
		} else {
			defect, err = splitFileError(err)
		}
		return true, defect, err
	}
	return false, nil, nil
}

// mayAbandon reports whether the log holds no block from first to last. A gap may hold blocks without
// results, and blocks that are unreadable for now.
func (m manager) mayAbandon(first, last protocol.Sequence) bool {
	held := m.log.ListBlockRanges().Union(m.log.ListUnreadableRanges())
	return len(held.Intersect(storage.NewRange(first, last))) == 0
}
