package setup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/durablefile"
)

// The join token proves that a directory's keys have had no log yet. It holds the inode number and status change time
// (ctime) of the descriptor. No program can set a ctime, so the token is invalid in a copy. The join removes the token
// and replaces the descriptor, so it is also invalid if a backup restores it.
const joinTokenFileName = "first-join"

func computeJoinToken(path string) (string, error) {
	var stat unix.Stat_t
	descriptorPath := filepath.Join(path, config.DescriptorFileName)
	if err := unix.Stat(descriptorPath, &stat); err != nil {
		return "", &fs.PathError{Op: "stat", Path: descriptorPath, Err: err}
	}
	return fmt.Sprintln(stat.Ino, stat.Ctim.Nano()), nil
}

func writeJoinToken(path string) error {
	token, err := computeJoinToken(path)
	if err != nil {
		return err
	}
	return durablefile.Replace(filepath.Join(path, joinTokenFileName), 0o600, func(writer io.Writer) error {
		_, err := io.WriteString(writer, token)
		return err
	})
}

func hasValidJoinToken(path string) (bool, error) {
	stored, err := os.ReadFile(filepath.Join(path, joinTokenFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	expected, statErr := computeJoinToken(path)
	return string(stored) == expected, errors.Join(err, statErr)
}

func removeJoinToken(path string) error {
	if err := os.Remove(filepath.Join(path, joinTokenFileName)); err != nil {
		return err
	}
	return durablefile.Sync(path)
}
