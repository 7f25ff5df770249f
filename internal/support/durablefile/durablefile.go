// Package durablefile writes files that are complete or absent after a crash or a power loss.
package durablefile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// PartialSuffix ends the name of a file that is being written.
const PartialSuffix = ".partial"

// Replace creates or replaces the file at path with the output of write. If it returns nil, the content
// and the directory entry are synced. If write fails, path is unchanged.
func Replace(path string, mode fs.FileMode, write func(io.Writer) error) error {
	partial, err := os.OpenFile(path+PartialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	if err = write(partial); err == nil {
		err = partial.Sync()
	}
	if err = errors.Join(err, partial.Close()); err == nil {
		err = os.Rename(partial.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(partial.Name()))
	}
	return Sync(filepath.Dir(path))
}

// Sync flushes the file or the directory at path to its disk.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
