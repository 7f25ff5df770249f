package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"mirova.example/viewsync/internal/support/durablefile"
)

// writeNewFile creates path only once write has succeeded, so that a partial report is never mistaken
// for a complete one and does not stand in the way of the next run. It does not call write if path exists or
// another command is writing it.
func writeNewFile(path string, write func(io.Writer) error) error {
	const mode = 0o666
	partial, err := os.OpenFile(path+durablefile.PartialSuffix, os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	defer partial.Close()
	if err := lockPartialFile(partial); err != nil {
		return fmt.Errorf("another command may be writing %s: %w; nothing was sent", path, err)
	}
	if _, err := os.Lstat(path); err == nil {
		return errors.Join(fmt.Errorf("%s exists and is not overwritten; nothing was sent", path), os.Remove(partial.Name()))
	}
	// The lock is mandatory on SMB, where a write through another descriptor fails.
	if err := partial.Truncate(0); err != nil {
		return err
	}
	return durablefile.WriteAndRename(partial, path, write)
}

// lockPartialFile fails if the lock of file is held, or if its previous holder has renamed or removed file.
func lockPartialFile(file *os.File) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	locked, lockedError := file.Stat()
	named, namedError := os.Stat(file.Name())
	if err := errors.Join(lockedError, namedError); err != nil || os.SameFile(locked, named) {
		return err
	}
	return fmt.Errorf("%s was replaced", file.Name())
}
