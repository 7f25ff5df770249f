package recordstore

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
)

// checkFiles returns ErrUnusable if another program has deleted or replaced a durable file. The next Open finds out
// what is left. Without this check, open descriptors would hide the loss until the next start.
func (s *Store) checkFiles(tracker *storage.FileTracker) error {
	tracker.BeginPass()
	// Every sync replaces the manifest, so only its absence is a loss.
	tracker.CompareFile(manifestFileName)
	if tracker.IsMissing(manifestFileName) {
		return newLostFileError(manifestFileName)
	}
	s.manifestMutex.Lock()
	names := slices.Collect(maps.Keys(s.manifest.descriptions))
	s.manifestMutex.Unlock()
	for _, name := range names {
		change := tracker.CompareFile(name)
		hashChange := tracker.CompareFile(path.Join(pagefile.HashDirectoryName, path.Base(name)))
		file := s.getFile(name)
		if file == nil {
			continue // A later manifest has removed the file.
		}
		// A file of the initial manifest may have yet to be downloaded, and the loader verifies it.
		isAbsent := change == storage.FileAbsent && file.GetInitialSize() == 0
		if isAbsent || change == storage.FileLost || hashChange == storage.FileLost {
			return newLostFileError(name)
		}
	}
	return nil
}

func newLostFileError(name string) error {
	return fmt.Errorf("%w: %w: %s", ErrUnusable, storage.ErrFileLost, name)
}
