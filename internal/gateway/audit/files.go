package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/support/durablefile"
)

const (
	directoryMode = 0o750
	fileMode      = 0o640
)

const (
	// openSuffix precedes the extension of a file that may still grow.
	openSuffix     = ".open"
	nameTimeLayout = "20060102T150405Z"
)

// namePattern matches a file of the log, and captures its number, its time and any openSuffix. The number orders the files whatever
// the clock does. The time keeps a gateway that has lost its disk from reusing the name of a file that has been copied elsewhere.
// A gateway of v0.5.0 continues the numbers of the names without openSuffix.
var namePattern = regexp.MustCompile(`^(\d{10})-(\d{8}T\d{6}Z)(\.open)?\.jsonl$`)

// fileName is a name that matches namePattern.
type fileName struct {
	number uint64
	time   time.Time
	isOpen bool
}

func parseFileName(path string) fileName {
	match := namePattern.FindStringSubmatch(filepath.Base(path))
	number, _ := strconv.ParseUint(match[1], 10, 64)    // It has ten digits.
	nameTime, _ := time.Parse(nameTimeLayout, match[2]) // An invalid time precedes every write.
	return fileName{number: number, time: nameTime, isOpen: match[3] != ""}
}

func (n fileName) String() string {
	suffix := ""
	if n.isOpen {
		suffix = openSuffix
	}
	return fmt.Sprintf("%010d-%s%s.jsonl", n.number, n.time.UTC().Format(nameTimeLayout), suffix)
}

// getFinishedPath returns the name of the file at path once it has ended at endTime, which it rounds up. No other content ever has that
// name, so a program that has copied a part of the file can neither delete nor overwrite the whole. See journal/bugs/l3107-audit-lines-lost.md.
func getFinishedPath(path string, endTime time.Time) string {
	// v0.5.0 reuses the number of an open file, so another file may have that number and time.
	for finished := (fileName{number: parseFileName(path).number, time: endTime}); ; {
		finished.time = finished.time.Add(time.Second)
		finishedPath := filepath.Join(filepath.Dir(path), finished.String())
		if _, err := os.Lstat(finishedPath); err != nil {
			return finishedPath
		}
	}
}

// listFiles returns the files of the log in directory, the oldest first.
func listFiles(directory string) ([]fs.DirEntry, error) {
	files, err := os.ReadDir(directory)
	return slices.DeleteFunc(files, func(file fs.DirEntry) bool { return !namePattern.MatchString(file.Name()) }), err
}

// logFile is appended to by one process, and has openSuffix until finish.
type logFile struct {
	*os.File
	number uint64
	size   int64
}

// createFile returns a file whose number exceeds lastNumber and those in directory.
func createFile(directory string, lastNumber uint64, isSynchronous bool) (*logFile, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	files, err := listFiles(directory)
	if err != nil {
		return nil, err
	}
	if len(files) > 0 {
		lastNumber = max(lastNumber, parseFileName(files[len(files)-1].Name()).number)
	}
	for _, path := range listLinkedPaths(directory) {
		lastNumber = max(lastNumber, parseFileName(path).number)
	}
	// finish may read the file.
	flags := os.O_RDWR | os.O_CREATE | os.O_EXCL | os.O_APPEND
	if isSynchronous {
		flags |= os.O_SYNC
	}
	name := fileName{number: lastNumber + 1, time: time.Now(), isOpen: true}.String()
	file, err := os.OpenFile(filepath.Join(directory, name), flags, fileMode)
	if err != nil {
		return nil, err
	}
	_ = os.Link(file.Name(), getLinkPath(file.Name())) // The log also works on a file system without hard links.
	if isSynchronous {
		err = syncDirectories(directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logFile{File: file, number: lastNumber + 1}, nil
}

func syncDirectories(directory string) error {
	return errors.Join(durablefile.Sync(directory), durablefile.Sync(filepath.Dir(directory)))
}

// isIntact reports whether the path of the file still names it, and no other program has changed its size.
func (f *logFile) isIntact() bool {
	opened, openedError := f.Stat()
	named, namedError := os.Stat(f.Name())
	return openedError == nil && namedError == nil && os.SameFile(opened, named) && opened.Size() == f.size
}

// deleteOldFiles keeps the newest file, and as many of its predecessors as have at most maxSize bytes together.
func deleteOldFiles(directory string, maxSize int64) error {
	// blockSize is charged for each file, which also bounds their number.
	const blockSize = 4096
	files, failure := listFiles(directory)
	var totalSize int64
	for index := len(files) - 2; index >= 0; index-- {
		info, err := files[index].Info()
		if err == nil {
			totalSize += info.Size() + blockSize
		}
		if err == nil && totalSize > maxSize {
			err = os.Remove(filepath.Join(directory, info.Name()))
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
}
