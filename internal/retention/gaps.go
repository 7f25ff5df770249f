package retention

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// listArchivedGaps returns the start of each gap, as far as the catalog places it in files that are not known to be
// unreadable. Files go offline oldest first, so if a gap's last block is archived, offline files from block 1 count too.
// So they do if they are declared offline and the next file is readable.
func (m manager) listArchivedGaps() (archived storage.Ranges) {
	readable, offlineEnd := m.archive.ListRanges(), m.archive.GetOfflineEnd()
	neededByRestart := m.log.ListBlockRanges().Subtract(storage.NewRange(1, m.log.PruneLimit()))
	for first, last := range m.listAllGaps().Subtract(neededByRestart).All() {
		start := first
		isDeclared := offlineEnd <= m.offlineThrough && offlineEnd < last && readable.Contains(offlineEnd+1)
		if first == 1 && (readable.Contains(last) || isDeclared) && m.mayAbandon(offlineEnd) {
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

// mayAbandon reports whether the log holds no block up to last. A gap may hold blocks without
// results, and blocks that are unreadable for now.
func (m manager) mayAbandon(last protocol.Sequence) bool {
	held := m.log.ListBlockRanges().Union(m.log.ListUnreadableRanges())
	return len(held.Intersect(storage.NewRange(1, last))) == 0
}
