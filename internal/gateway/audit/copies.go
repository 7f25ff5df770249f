package audit

// A program that moves a file to another volume, or compresses it, reads it first and deletes it later. The gateway may have
// written more lines in between, so it keeps such a file open until it has been read again or deleted.
// See journal/bugs/l3107-audit-lines-lost.md.

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

// maxRetainedFiles bounds the descriptors of Log.retained.
const maxRetainedFiles = 16

func getAccessTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix())
}

// mayHaveIncompleteCopy reports whether another program has read the file, but none after its last write. Even with the
// mount option relatime, a read updates an access time that does not exceed the modification time.
func (f *logFile) mayHaveIncompleteCopy(info fs.FileInfo) bool {
	accessTime := getAccessTime(info)
	return !accessTime.Equal(f.creationAccessTime) && !accessTime.After(info.ModTime())
}

// closeFiles takes the newly finished files. It closes each of them and of l.retained, unless that is still at its path and may have
// an incomplete copy. It first restores a deleted one whose copy may be incomplete.
func (l *Log) closeFiles(finished []*logFile, isLast bool) (failure error) {
	files := slices.Concat(l.retained, finished)
	l.retained = nil
	for index, file := range files {
		named, namedError := os.Stat(file.Name())
		info, err := file.Stat()
		isAtRisk := err == nil && file.mayHaveIncompleteCopy(info)
		// With MaxSize, the log itself deletes files.
		mayRetain := !isLast && l.config.MaxSize == 0 && len(files)-index <= maxRetainedFiles
		switch isNew := index >= len(files)-len(finished); {
		case isAtRisk && mayRetain && namedError == nil && os.SameFile(info, named) && info.Size() == file.size:
			l.retained = append(l.retained, file)
			continue
		case isAtRisk || isNew:
			err = file.restoreIfDeleted()
		}
		failure = errors.Join(failure, err, file.Close())
	}
	return failure
}
