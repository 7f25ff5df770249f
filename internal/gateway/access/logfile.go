package access

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"

	"gopkg.in/natefinch/lumberjack.v2"

	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	maxFileSizeMiB = 64
	// maxLineSize exceeds five texts of maxTextSize in which every byte is escaped.
	maxLineSize = 16 << 10
)

// logFile appends to the file that its path names at each write, so another program may rotate, truncate or delete it.
// It removes the incomplete last line of an earlier process before its first write.
type logFile struct {
	lumberjack.Logger
	// maxSize is below the size at which the Logger would rotate the file under a name of its own.
	maxSize       int64
	isTailChecked bool
	// previousInfo describes the path before the previous write, and is nil if it did not exist.
	previousInfo fs.FileInfo
	// previousWriteSize is the number of bytes that the previous write has added to the file.
	previousWriteSize int
	hasIncompleteLine bool
}

// OpenLogFile returns a file that rotates by size, and keeps fileCount compressed predecessors.
func OpenLogFile(path string, fileCount int) io.WriteCloser {
	// A rotation renames the file, which would move a symbolic link and continue the log outside its volume.
	if targetPath, err := durablefile.ResolveLink(path); err == nil {
		path = targetPath
	}
	return &logFile{Logger: lumberjack.Logger{Filename: path, MaxSize: 2 * maxFileSizeMiB, MaxBackups: fileCount, Compress: true}, maxSize: maxFileSizeMiB << 20}
}

func (f *logFile) Write(lines []byte) (int, error) {
	if !f.isTailChecked {
		// A file that may only be appended to, or that another user owns, must not stop the log.
		if err := truncateTornLine(f.Filename); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return 0, err
		}
		f.isTailChecked = true
	}
	size := f.closeIfRotated()
	if size > 0 && size+int64(len(lines)) > f.maxSize && !f.hasIncompleteLine {
		if err := rotateFile(f.Filename, f.previousInfo); err != nil {
			return 0, err
		}
		size = f.closeIfRotated()
	}
	skippedSize := 0
	if f.hasIncompleteLine && size == 0 {
		// The start of the first line is in the previous file.
		skippedSize = bytes.IndexByte(lines, '\n') + 1
	}
	writtenSize, err := f.Logger.Write(lines[skippedSize:])
	f.previousWriteSize = writtenSize
	consumedSize := skippedSize + writtenSize
	if consumedSize > 0 {
		f.hasIncompleteLine = lines[consumedSize-1] != '\n'
	}
	return consumedSize, err
}

// closeIfRotated makes the next write open the path again, unless the previous write is its only change. It returns
// the size of the file at the path.
func (f *logFile) closeIfRotated() int64 {
	previous := f.previousInfo
	info, err := os.Stat(f.Filename)
	f.previousInfo = info
	isUnchanged := err == nil && os.SameFile(info, previous) && info.Size() == previous.Size()+int64(f.previousWriteSize)
	if !isUnchanged {
		_ = f.Close() // The descriptor is released even after an error.
	}
	if err != nil {
		return 0
	}
	return info.Size()
}

func truncateTornLine(path string) error {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	tail := make([]byte, min(info.Size(), maxLineSize))
	offset := info.Size() - int64(len(tail))
	if _, err := file.ReadAt(tail, offset); err != nil {
		return err
	}
	if completeSize := bytes.LastIndexByte(tail, '\n') + 1; completeSize < len(tail) {
		return os.Truncate(path, offset+int64(completeSize))
	}
	return nil
}
