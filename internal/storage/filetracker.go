package storage

import (
	"errors"
	"io/fs"
)

// FileChange describes a path in comparison with the previous pass of a FileTracker.
type FileChange int

// The results of FileTracker.CompareFile.
const (
	// FileUnchanged is also the result for a new file, and after an error that says nothing about the file.
	FileUnchanged FileChange = iota
	// FileModified means that the same file has been written to, and has not shrunk.
	FileModified
	// FileLost means that the file of the previous pass has been deleted, replaced or truncated.
	FileLost
	// FileAbsent means that the path names no file, and was not in the previous pass.
	FileAbsent
)

// FileTracker detects changes of files through their paths, because a descriptor stays valid after its file is deleted,
// replaced or hidden by a mount. It reports each change once. It is not safe for concurrent use.
type FileTracker struct {
	FileSystem FileSystem
	// previous and current hold the status of each path in two consecutive passes, with nil for a missing file.
	previous, current map[string]*FileStatus
}

// BeginPass starts a pass, and forgets the paths that the last one did not compare.
func (t *FileTracker) BeginPass() {
	t.previous = t.current
	t.current = make(map[string]*FileStatus, len(t.previous))
}

// CompareFile adds the file called name to the current pass.
func (t *FileTracker) CompareFile(name string) FileChange {
	previous, wasCompared := t.previous[name]
	status, err := t.FileSystem.Stat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		t.current[name] = nil
		if !wasCompared {
			return FileAbsent
		}
		if previous != nil {
			return FileLost
		}
		return FileUnchanged
	case err != nil:
		if wasCompared {
			t.current[name] = previous
		}
		return FileUnchanged
	}
	t.current[name] = &status
	switch {
	case previous == nil || status == *previous:
		return FileUnchanged
	case status.ID != previous.ID || status.Size < previous.Size:
		return FileLost
	}
	return FileModified
}

// IsMissing reports whether the current pass has found that name does not exist.
func (t *FileTracker) IsMissing(name string) bool {
	status, isCompared := t.current[name]
	return isCompared && status == nil
}
