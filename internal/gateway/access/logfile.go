package access

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"

	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	maxFileSizeMiB = 64
	// maxLineSize exceeds five texts of maxTextSize in which every byte is escaped.
	maxLineSize = 16 << 10
)

// logFile removes the incomplete last line of an earlier process before its first write.
type logFile struct {
	lumberjack.Logger
	isTailChecked bool
}

// OpenLogFile returns a file that rotates by size, and keeps fileCount compressed predecessors.
func OpenLogFile(path string, fileCount int) io.WriteCloser {
	return &logFile{Logger: lumberjack.Logger{Filename: path, MaxSize: maxFileSizeMiB, MaxBackups: fileCount, Compress: true}}
}

func (f *logFile) Write(lines []byte) (int, error) {
	if !f.isTailChecked {
		// A file that may only be appended to, or that another user owns, must not stop the log.
		if err := truncateTornLine(f.Filename); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return 0, err
		}
		f.isTailChecked = true
	}
	return f.Logger.Write(lines)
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
