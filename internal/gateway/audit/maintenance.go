package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/wait"
)

const (
	maintenanceInterval = time.Second
	spaceCheckInterval  = 10 * time.Second
)

// Run writes the refusals and maintains the files until ctx ends. Every later write fails.
func (l *Log) Run(ctx context.Context) {
	unending := context.WithoutCancel(ctx)
	// A standby may have no other entry that shows whether it could pay. WriteEntries reports the result.
	_ = l.WriteEntries(unending, Entry{Action: actionStart})
	repairError := l.repairEarlierFiles(unending)
	var spaceCheckTime time.Time
	for isRunning := true; isRunning; {
		if time.Since(spaceCheckTime) >= spaceCheckInterval {
			spaceCheckTime = time.Now()
			l.lowSpace.Report(checkFreeSpace(l.config.Directory))
		}
		isRunning = wait.Sleep(ctx, maintenanceInterval) == nil
		l.writeRefusals(unending)
		l.maintainFiles(unending, !isRunning)
		if repairError != nil {
			l.maintenance.Report(repairError)
			repairError = nil
		}
	}
}

// repairEarlierFiles completes the last line of each file of an earlier process, and finishes or restores those that it left open. ctx must not end.
func (l *Log) repairEarlierFiles(ctx context.Context) (failure error) {
	_ = l.lock.Acquire(ctx, 1) // It fails only after the end of ctx.
	// WriteEntries reports a directory that cannot be listed.
	files, _ := listFiles(l.config.Directory)
	linkedPaths := listLinkedPaths(l.config.Directory)
	for _, own := range append(slices.Clip(l.finished), l.current) {
		files = slices.DeleteFunc(files, func(file fs.DirEntry) bool { return own != nil && file.Name() == filepath.Base(own.Name()) })
		linkedPaths = slices.DeleteFunc(linkedPaths, func(path string) bool { return own != nil && path == own.Name() })
	}
	l.lock.Release(1)
	addFailure := func(err error) {
		// The operator may move finished files, or make them immutable.
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			failure = errors.Join(failure, err)
		}
	}
	for index, file := range files {
		path := filepath.Join(l.config.Directory, file.Name())
		err := repairLastLine(path)
		if err == nil {
			err = finishEarlierFile(path, index == len(files)-1)
		}
		if err == nil {
			// In a directory that was restored from a copy, the link is a file of its own.
			err = removeLink(path)
		}
		addFailure(err)
	}
	for _, path := range linkedPaths {
		addFailure(restoreFromLink(path))
	}
	return failure
}

// maintainFiles does not hold the lock while it syncs, restores or deletes. ctx must not end.
func (l *Log) maintainFiles(ctx context.Context, isLast bool) {
	_ = l.lock.Acquire(ctx, 1) // It fails only after the end of ctx.
	if l.current != nil && (isLast || !l.current.isIntact()) {
		l.finishFile()
	}
	current, finished := l.current, l.finished
	hasWritten, hasNewFile := l.hasWritten, l.hasNewFile
	l.finished = nil
	l.hasWritten, l.hasNewFile = false, false
	l.isClosed = isLast
	l.lock.Release(1)

	var err error
	for _, file := range finished {
		err = errors.Join(err, file.finish())
	}
	if current != nil && hasWritten && !l.config.IsSynchronous {
		err = errors.Join(err, current.Sync())
	}
	if hasNewFile || finished != nil {
		err = errors.Join(err, syncDirectories(l.config.Directory))
	}
	if hasNewFile && l.config.MaxSize > 0 {
		err = errors.Join(err, deleteOldFiles(l.config.Directory, l.config.MaxSize-l.getFileSizeLimit()))
	}
	// Nothing repeats a failed step, so it stays reported until a later file has ended without a failure.
	if err != nil || finished != nil {
		l.maintenance.Report(err)
	}
	if current == nil || l.HasFailed() {
		// A standby may have no other entry that begins or ends the problem. WriteEntries reports the result.
		_ = l.WriteEntries(ctx, Entry{Action: actionResume})
	}
}

// checkFreeSpace returns an error once the log is larger than the free space of its volume. On a volume of its own, the
// log can then grow for as long again as it has since its files were last moved.
func checkFreeSpace(directory string) error {
	var volume unix.Statfs_t
	files, listError := listFiles(directory)
	err := errors.Join(listError, unix.Statfs(directory, &volume))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil // The next write creates the directory, or reports why it cannot.
	}
	if err != nil {
		return fmt.Errorf("measure the audit log: %w", err)
	}
	var logSize uint64
	for _, file := range files {
		// A file that has just been moved has no size.
		if info, err := file.Info(); err == nil {
			logSize += uint64(info.Size())
		}
	}
	freeSize := volume.Bavail * uint64(volume.Frsize)
	if logSize <= freeSize {
		return nil
	}
	return fmt.Errorf("the audit log has %d MiB, and its volume %d MiB of free space; move all files but the newest two out of %s", logSize>>20, freeSize>>20, directory)
}
