package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"mirova.example/viewsync/internal/support/durablefile"
)

// finish syncs the file, gives it its finished name and closes it. The caller must then sync the directory.
func (f *logFile) finish() (err error) {
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := f.Sync(); err != nil {
		return err
	}
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(f.Name())
	if err == nil && os.SameFile(opened, named) {
		err = os.Rename(f.Name(), getFinishedPath(f.Name(), time.Now()))
	}
	// restoreIfDeleted handles a missing file, and the operator may have made the directory append-only.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return errors.Join(err, removeLink(f.Name()), f.restoreIfDeleted())
}

// restoreIfDeleted writes the file again if another program has deleted it while it was open. That program may
// have copied it before its last lines were written.
func (f *logFile) restoreIfDeleted() error {
	info, err := f.Stat()
	switch {
	case err != nil:
		return err
	case info.Size() < f.size:
		return fmt.Errorf("another program has truncated %s from %d to %d bytes", f.Name(), f.size, info.Size())
	case countLinks(info) > 0 || f.size == 0:
		return nil
	}
	err = os.MkdirAll(filepath.Dir(f.Name()), directoryMode)
	if err == nil {
		err = durablefile.Replace(getFinishedPath(f.Name(), time.Now()), fileMode, func(restored io.Writer) error {
			_, err := io.Copy(restored, io.NewSectionReader(f, 0, f.size))
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("another program has deleted %s while it was written, so a copy may lack its last lines: %w", f.Name(), err)
	}
	return nil
}

// finishEarlierFile gives the file at path, whose process has ended, a finished name unless it has one. v0.5.0 names a file
// by its start, and its newest one may be a part of a file that has been moved under the same name.
func finishEarlierFile(path string, isNewest bool) error {
	name := parseFileName(path)
	info, err := os.Stat(path)
	if err != nil || !name.isOpen && (!isNewest || info.ModTime().Before(name.time)) {
		return err
	}
	if err := durablefile.Sync(path); err != nil {
		return err
	}
	// The file may be a snapshot of one that its process has finished in this same second.
	if err := os.Rename(path, getFinishedPath(path, time.Now().Add(time.Second))); err != nil {
		return err
	}
	return durablefile.Sync(filepath.Dir(path))
}

// repairLastLine replaces an incomplete last line, as a power loss leaves it, by an entry that has its text without NUL bytes.
func repairLastLine(path string) error {
	isComplete, err := endsWithLineBreak(path)
	if isComplete || err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	completeSize := bytes.LastIndexByte(content, '\n') + 1
	var line []byte
	if text := bytes.Trim(content[completeSize:], "\x00"); len(text) > 0 {
		line = encodeEntries([]Entry{{Action: actionIncompleteLine, Value: string(text)}})
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(line, int64(completeSize))
	if err == nil {
		err = file.Truncate(int64(completeSize + len(line)))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// endsWithLineBreak is also true for an empty file.
func endsWithLineBreak(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err == nil, err
	}
	last := make([]byte, 1)
	_, err = file.ReadAt(last, info.Size()-1)
	return last[0] == '\n', err
}
