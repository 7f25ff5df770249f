// Package durablefile writes files that are complete or absent after a crash or a power loss.
package durablefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// PartialSuffix ends the name of a file that is being written.
const PartialSuffix = ".partial"

// ResolveLink returns the regular file to which the symbolic link at path leads, or path if that is no link. A link without
// a target is an error, because its volume may be unmounted.
func ResolveLink(path string) (string, error) {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return path, nil
	case err != nil:
		return "", err
	case info.Mode()&fs.ModeSymlink == 0:
		return path, nil
	}
	info, err = os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("%s is a link that cannot be followed: %w", path, err)
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is a link to a file of mode %v, expected a regular file", path, info.Mode())
	}
	return filepath.EvalSymlinks(path)
}

// Replace creates or replaces the file at path with the output of write. If it returns nil, the content
// and the directory entry are synced. If write fails, path is unchanged. If path is a symbolic link, the link
// stays and its target is replaced, so that the content is stored nowhere else.
func Replace(path string, mode fs.FileMode, write func(io.Writer) error) error {
	path, err := ResolveLink(path)
	if err != nil {
		return err
	}
	partial, err := os.OpenFile(path+PartialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	return errors.Join(WriteAndRename(partial, path, write), partial.Close())
}

// WriteAndRename lets write fill the empty file partial, and durably renames that to path. It removes partial after a
// failure, and does not close it.
func WriteAndRename(partial *os.File, path string, write func(io.Writer) error) error {
	err := write(partial)
	if err == nil {
		err = partial.Sync()
	}
	if err == nil {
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
