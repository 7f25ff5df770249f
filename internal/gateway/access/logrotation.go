package access

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// rotatedTimeLayout is that of the names by which lumberjack finds, compresses and deletes rotated files.
const rotatedTimeLayout = "2006-01-02T15-04-05.000"

// rotateFile renames the file at path, which info describes, and creates an empty one with its mode and owner.
func rotateFile(path string, info fs.FileInfo) error {
	rotatedPath, err := getNextRotatedPath(path)
	if err != nil {
		return err
	}
	if err := os.Rename(path, rotatedPath); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, info.Mode())
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), file.Close())
}

// getNextRotatedPath returns a name with the current time or, after a step of the clock, one that follows the latest name.
// The files with the earliest names are deleted first.
func getNextRotatedPath(path string) (string, error) {
	directory, name := filepath.Split(path)
	files, err := os.ReadDir(directory)
	if err != nil {
		return "", err
	}
	extension := filepath.Ext(name)
	prefix := strings.TrimSuffix(name, extension) + "-"
	nameTime := time.Now().UTC()
	for _, file := range files {
		fileTime, err := time.Parse(rotatedTimeLayout, strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(file.Name(), prefix), ".gz"), extension))
		if next := fileTime.Add(time.Millisecond); err == nil && next.After(nameTime) {
			nameTime = next
		}
	}
	return filepath.Join(directory, prefix+nameTime.Format(rotatedTimeLayout)+extension), nil
}
